package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.Candidates.combineFeatures;
import static com.vadelma.vault.verification.leakage.Candidates.computeBucket;
import static com.vadelma.vault.verification.leakage.GroundTruth.NONE;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.verification.leakage.GroundTruth.Entry;
import com.vadelma.vault.verification.leakage.GroundTruth.ReadKind;
import com.vadelma.vault.verification.leakage.ProviderView.Item;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;

/** Tests in which one provider names two of its items that belong to one record. */
final class PairLinking {
  private static final int CHANCE_SAMPLE_COUNT = 100_000;
  private static final int MAX_PAIR_COUNT = 2_000_000;
  private static final int MAX_SOURCE_COUNT = 20_000;
  private static final int MAX_FLUSH_LAG = 3;

  /** How two items can belong to one record. */
  private enum Relation {
    VERSIONS((first, second) -> first.version() != second.version()),
    RELOCATION(Entry::equals),
    FRAGMENTS((first, second) -> first.version() == second.version() && !first.equals(second));

    @SuppressWarnings("ImmutableEnumChecker") // The predicates are stateless.
    private final BiPredicate<Entry, Entry> predicate;

    Relation(BiPredicate<Entry, Entry> predicate) {
      this.predicate = predicate;
    }

    boolean holdsFor(Item first, Item second) {
      for (Entry entry : first.getEntries()) {
        for (Entry other : second.getEntries()) {
          if (entry.record() == other.record() && predicate.test(entry, other)) {
            return first.index != second.index;
          }
        }
      }
      return false;
    }
  }

  private record Pair(Item first, Item second, long... features) {}

  /** An item whose entries entered the shuffle pool in {@code round}. */
  private record Source(Item item, int round, long feature) {}

  private PairLinking() {}

  /** Pairs items with equal histories, and items deleted and written in one round. */
  static Score measureVersions(Observation run) {
    ProviderView view = run.view();
    List<Item> items = run.sampleValues(run.listItems(), 200_000);
    List<Item> byLifetime =
        items.stream().sorted(Comparator.comparingLong(view::computeLifetime)).toList();
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i + 8 < byLifetime.size(); i++) {
      pairs.add(describeVersions(view, byLifetime.get(i), byLifetime.get(i + 8)));
    }
    List<Item> deleted = items.stream().filter(item -> item.deleteRound != NONE).toList();
    for (Item item : run.sampleValues(deleted, Observation.MAX_QUERY_COUNT)) {
      view.getPuts(item.deleteRound).forEach(put -> pairs.add(describeVersions(view, item, put)));
    }
    return scorePairs(run, Relation.VERSIONS, pairs);
  }

  /** Pairs a label that was read with a label of one of the next three flushes. */
  static Score measureRelocation(Observation run) {
    ProviderView view = run.view();
    List<Read> reads =
        run.listRequests(ReadKind.ROUND, ReadKind.SWEEP).stream()
            .flatMap(request -> view.getRequestReads(request).stream())
            .toList();
    return pairWithFlushes(
        run,
        run.sampleValues(reads, MAX_SOURCE_COUNT).stream()
            .map(
                read ->
                    new Source(
                        read.item,
                        read.round,
                        combineFeatures(
                            computeBucket(view.getRequestReads(read.request).size()),
                            Integer.signum(view.computeCursorOffset(read)))))
            .toList());
  }

  /** The same for the closing share of a log page. */
  static Score measureLogRelocation(Observation run) {
    return pairWithFlushes(
        run,
        run.listBatches(Request.Put.Stream.LOG).stream()
            .flatMap(
                batch ->
                    batch.stream()
                        .map(
                            item ->
                                new Source(item, item.putRound, computeBucket(batch.size(), 2))))
            .toList());
  }

  private static Score pairWithFlushes(Observation run, List<Source> sources) {
    ProviderView view = run.view();
    var flushRounds = new BitSet();
    view.items.forEach(item -> flushRounds.set(item.putRound));
    long sourceCount =
        (long) MAX_PAIR_COUNT * flushRounds.cardinality() / MAX_FLUSH_LAG / (1 + view.items.size());
    List<Pair> pairs = new ArrayList<>();
    for (Source source : run.sampleValues(sources, Math.min(MAX_SOURCE_COUNT, sourceCount))) {
      int round = flushRounds.nextSetBit(source.round);
      for (int lag = 0; lag < MAX_FLUSH_LAG && round >= 0; lag++) {
        for (Item written : view.getPuts(round)) {
          long feature =
              combineFeatures(
                  lag,
                  source.feature,
                  computeBucket(round - source.round),
                  written.reads.isEmpty()
                      ? 1
                      : Integer.signum(view.computeCursorOffset(written.reads.getFirst())));
          pairs.add(new Pair(source.item, written, feature));
        }
        round = flushRounds.nextSetBit(round + 1);
      }
    }
    return scorePairs(run, Relation.RELOCATION, pairs);
  }

  static Score measureLogVersions(Observation run) {
    return scorePairs(run, Relation.VERSIONS, pairLogShares(run));
  }

  static Score measureLogFragments(Observation run) {
    return scorePairs(run, Relation.FRAGMENTS, pairLogShares(run));
  }

  /** Pairs closing shares of one log batch or of consecutive ones, by sizes and time between. */
  private static List<Pair> pairLogShares(Observation run) {
    List<List<Item>> batches = run.listBatches(Request.Put.Stream.LOG);
    List<Pair> pairs = new ArrayList<>();
    for (int index = 1; index < batches.size() && pairs.size() < MAX_PAIR_COUNT; index++) {
      List<Item> batch = batches.get(index);
      for (List<Item> other : batches.subList(index - 1, index + 1)) {
        long gap =
            computeBucket(batch.getFirst().putTimeMicros - other.getFirst().putTimeMicros, 2);
        long[] features = {gap, combineFeatures(gap, batch.size(), other.size())};
        batch.forEach(
            first ->
                other.stream()
                    .filter(second -> second.index < first.index)
                    .forEach(second -> pairs.add(new Pair(first, second, features))));
      }
    }
    return pairs;
  }

  /**
   * Pairs labels read in the same or adjacent rounds or in one sweep request, by round size and
   * distance in write time.
   */
  static Score measureFragments(Observation run) {
    ProviderView view = run.view();
    List<Pair> pairs = new ArrayList<>();
    List<Integer> requests = new ArrayList<>(run.sampleRequests(MAX_PAIR_COUNT, ReadKind.ROUND));
    requests.addAll(run.sampleRequests(MAX_PAIR_COUNT / 8, ReadKind.SWEEP));
    for (int index : requests) {
      GroundTruth.ReadRequest request = run.truth().readRequests.get(index);
      List<Read> reads = new ArrayList<>(view.getRequestReads(index));
      int firstCount = reads.size();
      if (request.kind() == ReadKind.ROUND) {
        reads.addAll(view.getReads(request.round() + 1));
      }
      List<int[]> clusterSizes =
          reads.stream()
              .map(
                  read ->
                      new int[] {countCluster(view, read, 16, 8), countCluster(view, read, 256, 8)})
              .toList();
      for (int i = 0; i < firstCount; i++) {
        Read first = reads.get(i);
        long similarAges =
            combineFeatures(
                Math.min(4, countNear(reads, first, 0)),
                computeBucket(countNear(reads, first, 64)));
        for (int j = i + 1; j < reads.size(); j++) {
          Read second = reads.get(j);
          long common = describeDistance(view, first, second);
          int narrowCount = Math.min(clusterSizes.get(i)[0], clusterSizes.get(j)[0]);
          int wideCount = Math.min(clusterSizes.get(i)[1], clusterSizes.get(j)[1]);
          pairs.add(
              new Pair(
                  first.item,
                  second.item,
                  combineFeatures(common, similarAges),
                  combineFeatures(
                      common, bucketPutCount(view, first), bucketPutCount(view, second)),
                  combineFeatures(common, computeBucket(narrowCount, 2)),
                  combineFeatures(common, computeBucket(wideCount, 2))));
        }
      }
    }
    return scorePairs(run, Relation.FRAGMENTS, pairs);
  }

  /**
   * Pairs labels read up to 8 rounds apart that were written up to 32 rounds apart. This catches
   * fragments that are spread over rounds and close at the same provider in every fourth.
   */
  static Score measureSpreadFragments(Observation run) {
    ProviderView view = run.view();
    List<Read> reads =
        run.listReads().stream().filter(read -> view.computeCursorOffset(read) > 1).toList();
    List<Pair> pairs = new ArrayList<>();
    for (Read first : run.sampleValues(reads, 300_000)) {
      int clusterBucket = computeBucket(countCluster(view, first, 32, 16), 2);
      for (int lag = 0; lag <= 8; lag++) {
        for (Read second : view.getReads(first.round + lag)) {
          int writeLag = second.item.putRound - first.item.putRound;
          if (Math.abs(writeLag) <= 32
              && (lag > 0 || first.item.index < second.item.index)
              && pairs.size() < MAX_PAIR_COUNT) {
            long common = combineFeatures(lag, clusterBucket);
            pairs.add(
                new Pair(
                    first.item,
                    second.item,
                    combineFeatures(common, writeLag),
                    combineFeatures(
                        common, computeBucket(writeLag), computeBucket(first.getAge()))));
          }
        }
      }
    }
    return scorePairs(run, Relation.FRAGMENTS, pairs);
  }

  private static Pair describeVersions(ProviderView view, Item first, Item second) {
    long lifetime = view.computeLifetime(first);
    return new Pair(
        first,
        second,
        combineFeatures(
            lifetime,
            lifetime == view.computeLifetime(second) ? 1 : 0,
            first.deleteRound == second.putRound ? 1 : 0));
  }

  private static long describeDistance(ProviderView view, Read first, Read second) {
    return combineFeatures(
        second.round - first.round,
        computeBucket(view.getReads(first.round).size(), 2),
        computeBucket(Math.abs(first.item.putRound - second.item.putRound), 0.5),
        view.computeCursorOffset(first) <= 1 || view.computeCursorOffset(second) <= 1 ? 1 : 0);
  }

  private static int bucketPutCount(ProviderView view, Read read) {
    return computeBucket(view.getPuts(read.item.putRound).size(), 2);
  }

  private static long countNear(List<Read> reads, Read center, int maxWriteLag) {
    return reads.stream()
        .filter(read -> Math.abs(read.item.putRound - center.item.putRound) <= maxWriteLag)
        .count();
  }

  /**
   * Counts the labels of the same write interval that are read within {@code maxReadLag} rounds.
   */
  private static int countCluster(ProviderView view, Read center, int interval, int maxReadLag) {
    int count = 0;
    int start = center.item.putRound / interval * interval;
    for (int round = center.round - maxReadLag; round <= center.round + maxReadLag; round++) {
      for (Read read : view.getReads(round)) {
        count += read.item.putRound >= start && read.item.putRound < start + interval ? 1 : 0;
      }
    }
    return count;
  }

  /** Chance is the rate for two items drawn uniformly. */
  private static Score scorePairs(Observation run, Relation relation, List<Pair> pairs) {
    if (pairs.isEmpty()) {
      return Score.TOO_FEW_SAMPLES;
    }
    pairs.sort(Comparator.comparingInt(pair -> pair.first.putRound));
    var candidates = new Candidates(run.random());
    for (Pair pair : pairs) {
      candidates.addCandidate(0, relation.holdsFor(pair.first, pair.second), pair.features);
    }
    List<Item> items = run.listItems();
    int chanceCount = 0;
    for (int i = 0; i < CHANCE_SAMPLE_COUNT; i++) {
      Item first = items.get(run.random().nextInt(items.size()));
      Item second = items.get(run.random().nextInt(items.size()));
      chanceCount += relation.holdsFor(first, second) ? 1 : 0;
    }
    return candidates.scoreTopGuesses((double) chanceCount / CHANCE_SAMPLE_COUNT);
  }
}
