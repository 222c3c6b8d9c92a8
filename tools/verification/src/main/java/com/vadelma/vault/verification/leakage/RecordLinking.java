package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.Candidates.combineFeatures;
import static com.vadelma.vault.verification.leakage.Candidates.computeBucket;
import static com.vadelma.vault.verification.leakage.Observation.MAX_QUERY_COUNT;
import static java.util.Objects.requireNonNull;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.verification.leakage.GroundTruth.Access;
import com.vadelma.vault.verification.leakage.ProviderView.Item;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Tests in which one provider names a label of a given record. */
final class RecordLinking {
  private static final int QUINTILE_COUNT = 5;
  private static final int SIMILAR_AGE_ROUNDS = 32;

  private RecordLinking() {}

  /** Finds labels of the most stored record by request count, age at read and age at deletion. */
  static Score measurePopularity(Observation run) {
    return guessLabelsOf(run, run.listItems(), Set.of(run.truth().rankRecords().getFirst()));
  }

  /** The same for any of the most stored 1% of the records, which are also fetched most. */
  static Score measurePopularRecords(Observation run) {
    return guessLabelsOf(run, run.listItems(), findPopularRecords(run));
  }

  /** The same, with folds that are random halves, so that both have items of every age. */
  static Score measurePopularRecordsShuffled(Observation run) {
    var items = new ArrayList<>(run.listItems());
    Collections.shuffle(items, run.random());
    return guessLabelsOf(run, items, findPopularRecords(run));
  }

  /**
   * The same among the labels that were read. The others include unused pads, which hold no record
   * and lower the chance rate.
   */
  static Score measurePopularRecordsAmongRead(Observation run) {
    var items = new ArrayList<>(run.listItems());
    items.removeIf(item -> item.reads.isEmpty());
    Collections.shuffle(items, run.random());
    return guessLabelsOf(run, items, findPopularRecords(run));
  }

  private static Set<Long> findPopularRecords(Observation run) {
    List<Long> records = run.truth().rankRecords();
    return Set.copyOf(records.subList(0, records.size() / 100));
  }

  private static Score guessLabelsOf(Observation run, List<Item> items, Set<Long> records) {
    var candidates = new Candidates(run.random());
    for (Item item : items) {
      candidates.addCandidate(0, holdsAnyRecord(item, records), run.view().computeLifetime(item));
    }
    return candidates.scoreTopGuesses(candidates.computeBaseRate());
  }

  /** Finds labels behind the sweep cursor whose records were overwritten before any read. */
  static Score measureOverwrittenPages(Observation run) {
    int lastRound = run.truth().getRoundCount() - 1;
    int cursorRound = run.truth().cursorRounds.getInt(lastRound);
    List<Item> items = new ArrayList<>(run.view().items);
    items.removeIf(item -> item.putRound >= cursorRound);
    Collections.shuffle(items, run.random());
    var candidates = new Candidates(run.random());
    for (Item item : items) {
      int endRound = item.getEndRound() == GroundTruth.NONE ? lastRound : item.getEndRound();
      long lifetime = run.view().computeLifetime(item);
      candidates.addCandidate(
          0,
          item.page != null && run.truth().isOverwritten(item.page, endRound),
          lifetime,
          combineFeatures(item.reads.size(), computeBucket(cursorRound - item.putRound, 4)));
    }
    return candidates.scoreTopGuesses(candidates.computeBaseRate());
  }

  /**
   * Knows the round of one store and the put with its log page's share, and uses the later history
   * of the labels of that put and of the round's flushes.
   */
  static Score measureStoreTime(Observation run) {
    return guessStores(run, item -> new long[] {run.view().computeLifetime(item)});
  }

  /**
   * Knows the put request that a store waited for, as a provider does that delays its puts and
   * times clients, and uses the later history of that request's labels. Chance is a uniform guess
   * within the request.
   */
  static Score measureDelayedStores(Observation run) {
    var candidates = new Candidates(run.random());
    List<Access> stores =
        run.listAccesses(access -> access.isStore() && isClosedAt(run.view(), access));
    int query = 0;
    for (Access store : run.sampleValues(stores, MAX_QUERY_COUNT)) {
      for (Item item : run.view().getBatchOf(store.page().label)) {
        candidates.addCandidate(
            query, item.holdsRecord(store.record()), describeLogShare(run.view(), item));
      }
      query++;
    }
    return candidates.scoreQueries();
  }

  private static boolean isClosedAt(ProviderView view, Access store) {
    return view.getLogPuts(store.round()).stream()
        .anyMatch(item -> item.label == store.page().label);
  }

  /** Names a label of each log batch that holds one of the most stored 1% of the records. */
  static Score measurePopularLogPages(Observation run) {
    Set<Long> records = findPopularRecords(run);
    var candidates = new Candidates(run.random());
    int query = 0;
    for (List<Item> batch : run.listBatches(Request.Put.Stream.LOG)) {
      for (Item item : batch) {
        candidates.addCandidate(
            query, holdsAnyRecord(item, records), describeLogShare(run.view(), item));
      }
      query++;
    }
    return candidates.scoreQueries();
  }

  private static boolean holdsAnyRecord(Item item, Set<Long> records) {
    return item.getEntries().stream().anyMatch(entry -> records.contains(entry.record()));
  }

  private static long[] describeLogShare(ProviderView view, Item item) {
    return new long[] {view.computeLifetime(item), item.putPosition};
  }

  /** Also uses each label's node and position in the request, and how often repair copied it. */
  static Score measureStoreDetails(Observation run) {
    return guessStores(
        run,
        item ->
            new long[] {
              item.putPosition,
              item.node,
              combineFeatures(item.node, item.putPosition),
              combineFeatures(item.repairCount, Math.min(item.putPosition, 2)),
              combineFeatures(run.view().computeLifetime(item), item.repairCount)
            });
  }

  /** Knows the round of one cache miss, and uses the ages of that round's labels. */
  static Score measureFetchTime(Observation run) {
    return guessMisses(run, read -> new long[] {describeAge(run.view(), read)});
  }

  /** Also uses the position in the request, the nodes, order and sizes of gets, and hedges. */
  static Score measureFetchDetails(Observation run) {
    return guessMisses(
        run,
        read -> {
          int hedged = run.view().isHedged(read) ? 1 : 0;
          long request = combineFeatures(read.getRank, read.get.labels().length, hedged);
          return new long[] {
            read.position,
            request,
            combineFeatures(read.position, read.getRank),
            combineFeatures(read.item.node, hedged),
            combineFeatures(
                read.item.putPosition, computeBucket(read.getAge() - findMinAge(run.view(), read))),
            combineFeatures(describeAge(run.view(), read), hedged, read.item.repairCount)
          };
        });
  }

  /** Knows the rounds of a cache miss and of the record's previous store or miss. */
  static Score measureTwoTimes(Observation run) {
    return collectTwoTimes(run, 0, false).scoreQueries();
  }

  /** The same knowledge, but guesses only for the 500 candidates that it is most confident of. */
  static Score measureTwoTimesSelectively(Observation run) {
    Candidates candidates = collectTwoTimes(run, 0, false);
    return candidates.scoreTopGuesses(candidates.computeBaseRate());
  }

  /** The 500 best guesses of the classifiers that also count flushes and use a label's node. */
  static Score measureTwoTimesByFlushes(Observation run) {
    Candidates candidates = collectTwoTimes(run, 0, true);
    return candidates.scoreTopGuesses(candidates.computeBaseRate());
  }

  /**
   * The same knowledge, for the quintile of intervals in which it succeeds most often. Further
   * classifiers have finer ages or count flushes, and count the labels of similar age or of one
   * flush, which could show a decoy.
   */
  static Score measureTwoTimesOfWorstInterval(Observation run) {
    return IntStream.range(0, QUINTILE_COUNT)
        .mapToObj(quintile -> collectTwoTimes(run, quintile, true).scoreQueries())
        .max(Comparator.comparingDouble(Score::success))
        .orElseThrow();
  }

  /** Uses one quintile of the misses, by ascending interval since the previous request. */
  private static Candidates collectTwoTimes(Observation run, int quintile, boolean usesWriteLag) {
    List<Access> misses = run.listAccesses(miss -> !miss.isStore() && miss.previous() != null);
    List<Access> selected =
        misses.stream()
            .sorted(
                Comparator.comparingInt(
                    miss -> miss.round() - requireNonNull(miss.previous()).round()))
            .skip((long) quintile * misses.size() / QUINTILE_COUNT)
            .limit(misses.size() / QUINTILE_COUNT)
            .toList();
    var candidates = new Candidates(run.random());
    int query = 0;
    for (Access miss : run.sampleValues(selected, MAX_QUERY_COUNT)) {
      Access previous = requireNonNull(miss.previous());
      for (Read read : run.view().getReads(miss.round())) {
        boolean wasRead = read.item.reads.stream().anyMatch(old -> old.round == previous.round());
        long feature =
            combineFeatures(
                computeBucket(read.item.putRound - previous.round()),
                previous.isStore() ? 1 : 0,
                wasRead ? 1 : 0,
                run.view().computeCursorOffset(read) <= 0 ? 1 : 0);
        long[] features =
            usesWriteLag
                ? new long[] {
                  feature,
                  describeWriteLag(run.view(), read, previous),
                  describeFlushLag(run.view(), read, previous),
                  combineFeatures(feature, read.item.node)
                }
                : new long[] {feature};
        candidates.addCandidate(query, read.item.holdsRecord(miss.record()), features);
      }
      query++;
    }
    return candidates;
  }

  private static long describeWriteLag(ProviderView view, Read read, Access previous) {
    long similarCount =
        view.getReads(read.round).stream()
            .filter(other -> Math.abs(other.getAge() - read.getAge()) <= SIMILAR_AGE_ROUNDS)
            .count();
    return combineFeatures(
        computeBucket(read.item.putRound - previous.round(), 2),
        previous.isStore() ? 1 : 0,
        Math.min(2, similarCount));
  }

  /** Measures the lag in flushed shares, by which the shuffle pool's delays pass at any load. */
  private static long describeFlushLag(ProviderView view, Read read, Access previous) {
    long sameFlushCount =
        view.getReads(read.round).stream()
            .filter(other -> other.item.putBatch.equals(read.item.putBatch))
            .count();
    int lag =
        view.countSharesFlushedBefore(read.item.putRound)
            - view.countSharesFlushedBefore(previous.round());
    return combineFeatures(
        computeBucket(lag, 2), previous.isStore() ? 1 : 0, Math.min(3, sameFlushCount));
  }

  private static int findMinAge(ProviderView view, Read read) {
    return view.getReads(read.round).stream().mapToInt(Read::getAge).min().orElseThrow();
  }

  private static long describeAge(ProviderView view, Read read) {
    boolean isRepeat = read.item.reads.getFirst().round < read.round;
    return combineFeatures(
        computeBucket(read.getAge()), view.computeCursorOffset(read), isRepeat ? 1 : 0);
  }

  private static Score guessStores(Observation run, Function<Item, long[]> features) {
    var candidates = new Candidates(run.random());
    List<Access> stores = run.sampleValues(run.listAccesses(Access::isStore), MAX_QUERY_COUNT);
    double chanceSum = 0;
    for (int query = 0; query < stores.size(); query++) {
      Access store = stores.get(query);
      List<Item> puts = new ArrayList<>(run.view().getBatchOf(store.page().label));
      puts.addAll(run.view().getPuts(store.round()));
      chanceSum += 1.0 / Math.max(1, puts.size());
      for (Item item : puts) {
        int flushed = item.putBatch.stream == Request.Put.Stream.DATA ? 1 : 0;
        candidates.addCandidate(
            query,
            item.holdsRecord(store.record()),
            Arrays.stream(features.apply(item))
                .map(feature -> combineFeatures(feature, flushed))
                .toArray());
      }
    }
    Score score = candidates.scoreQueries();
    return new Score(score.success(), chanceSum / stores.size(), score.guessCount());
  }

  private static Score guessMisses(Observation run, Function<Read, long[]> features) {
    var candidates = new Candidates(run.random());
    int query = 0;
    for (Access miss :
        run.sampleValues(run.listAccesses(access -> !access.isStore()), MAX_QUERY_COUNT)) {
      List<Read> reads = run.view().getReads(miss.round());
      for (Read read : reads) {
        candidates.addCandidate(query, read.item.holdsRecord(miss.record()), features.apply(read));
      }
      query++;
    }
    return candidates.scoreQueries();
  }
}
