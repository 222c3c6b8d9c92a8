package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.Candidates.combineFeatures;
import static com.vadelma.vault.verification.leakage.Candidates.computeBucket;
import static com.vadelma.vault.verification.leakage.GroundTruth.NONE;

import com.vadelma.vault.verification.inspection.FileSearch;
import com.vadelma.vault.verification.leakage.GroundTruth.Page;
import com.vadelma.vault.verification.leakage.GroundTruth.ReadKind;
import com.vadelma.vault.verification.leakage.ProviderView.Item;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Tests that pair the labels of one page at two providers. */
final class ProviderLinking {
  private static final int SNAPSHOT_COUNT = 5;

  private static final int MIN_BACKUP_PAGE_COUNT = 200;

  /** A put, and its rank among those of its extent. */
  private record BackupRequest(int rank, int labelCount) {}

  private ProviderLinking() {}

  /** Pairs the n-th put of each round at one provider with the n-th at another. */
  static Score measureWriteOrder(Observation run) {
    var hits = new DoubleSummaryStatistics();
    run.scoredRounds().stream()
        .forEach(
            round -> pairByRank(run.view().getPuts(round), run.otherView().getPuts(round), hits));
    long storedCount = run.view().items.stream().filter(item -> item.deleteRound == NONE).count();
    return toScore(hits, 1.0 / storedCount);
  }

  /** The same, in the order in which each round's labels lie in the files of the nodes. */
  static Score measureDiskOrder(Observation run) {
    Long2IntMap ranks = FileSearch.rankLabels(run.dataDirectories(), run.view()::hasItem);
    Long2IntMap otherRanks =
        FileSearch.rankLabels(run.otherDataDirectories(), run.otherView()::hasItem);
    var hits = new DoubleSummaryStatistics();
    for (int round = 0; round < run.truth().getRoundCount(); round++) {
      pairByRank(
          sortByRank(run.view().getPuts(round), ranks),
          sortByRank(run.otherView().getPuts(round), otherRanks),
          hits);
    }
    return toScore(hits, 1.0 / otherRanks.size());
  }

  /**
   * Pairs a label of a backup extent's n-th request with a random one of request n + lag at the
   * other provider, for the lag that succeeds most often.
   */
  static Score measureBackupLabels(Observation run) {
    Map<Long, BackupRequest> requests = indexBackupRequests(run.view());
    Map<Long, BackupRequest> otherRequests = indexBackupRequests(run.otherView());
    var hitsByLag = new HashMap<Integer, Double>();
    int pairCount = 0;
    for (Long2LongMap.Entry pair : run.truth().backupLabelPairs.long2LongEntrySet()) {
      BackupRequest request = requests.get(pair.getLongKey());
      BackupRequest other = otherRequests.get(pair.getLongValue());
      if (request != null && other != null) {
        hitsByLag.merge(other.rank - request.rank, 1.0 / other.labelCount, Double::sum);
        pairCount++;
      }
    }
    return pairCount < MIN_BACKUP_PAGE_COUNT
        ? Score.TOO_FEW_SAMPLES
        : new Score(
            Collections.max(hitsByLag.values()) / pairCount, 1.0 / otherRequests.size(), pairCount);
  }

  private static Map<Long, BackupRequest> indexBackupRequests(ProviderView view) {
    var requestsByLabel = new HashMap<Long, BackupRequest>();
    var countsByExtent = new HashMap<Long, Integer>();
    for (Batch put : view.backupPuts.values()) {
      var request =
          new BackupRequest(
              countsByExtent.merge(put.extent(), 1, Integer::sum), put.labels().length);
      Arrays.stream(put.labels()).forEach(label -> requestsByLabel.put(label, request));
    }
    return requestsByLabel;
  }

  /** Pairs unread labels of one flush, in snapshots of two request logs. */
  static Score measureLiveLabels(Observation run) {
    int start = run.scoredRounds().nextSetBit(0);
    int span = run.scoredRounds().length() - start;
    var hits = new DoubleSummaryStatistics();
    for (int snapshot = 1; snapshot <= SNAPSHOT_COUNT; snapshot++) {
      int end = start + span * snapshot / SNAPSHOT_COUNT;
      for (int round = 0; round < end; round++) {
        List<Item> others = listUnread(run.otherView(), round, end);
        for (Item item : listUnread(run.view(), round, end)) {
          hits.accept(others.stream().anyMatch(item::isSamePage) ? 1.0 / others.size() : 0);
        }
      }
    }
    return toScore(hits, (double) SNAPSHOT_COUNT / hits.getCount());
  }

  /**
   * Pairs a label of a log page with a random one of the other provider's put for that page. The
   * providers are told which two puts those are, since the rotation of log extents shows it.
   */
  static Score measureLogLabels(Observation run) {
    Map<Page, Integer> otherBatchSizes = new HashMap<>();
    run.otherView()
        .itemsByBatch
        .values()
        .forEach(
            batch ->
                batch.stream()
                    .filter(item -> item.page != null && item.page.isLogPage)
                    .forEach(item -> otherBatchSizes.put(item.page, batch.size())));
    var hits = new DoubleSummaryStatistics();
    for (List<Item> batch : run.view().itemsByBatch.values()) {
      for (Item item : batch) {
        Integer otherSize = otherBatchSizes.get(item.page);
        if (otherSize != null && run.scoredRounds().get(item.putRound)) {
          // A pad can belong to any batch of its extent, so the larger put is the anonymity set.
          hits.accept(1.0 / Math.max(batch.size(), otherSize));
        }
      }
    }
    return toScore(hits, 1.0 / otherBatchSizes.size());
  }

  /** Pairs the labels of one read round or sweep request by rank of age. */
  static Score measureRetiredLabels(Observation run) {
    var hits = new DoubleSummaryStatistics();
    int requestCount = 0;
    for (int request : run.listRequests(ReadKind.ROUND, ReadKind.SWEEP)) {
      List<Item> items = sortByAge(run.view(), request);
      pairByRank(items, sortByAge(run.otherView(), request), hits);
      requestCount += items.isEmpty() ? 0 : 1;
    }
    return toScore(hits, (double) requestCount / hits.getCount());
  }

  /**
   * Pairs the labels of one batch of a new leader's refill, by the request that first read them, or
   * for log pages by the time of their put.
   */
  static Score measureRefilledLabels(Observation run) {
    var candidates = new Candidates(run.random());
    int query = 0;
    for (int request : run.sampleRequests(4_000_000, ReadKind.REREAD)) {
      for (Read read : run.view().getRequestReads(request)) {
        for (Read other : run.otherView().getRequestReads(request)) {
          long streams =
              combineFeatures(
                  read.item.putBatch.stream.name().hashCode(),
                  other.item.putBatch.stream.name().hashCode());
          long firstReads =
              combineFeatures(
                  streams,
                  computeBucket(
                      read.item.reads.getFirst().request - other.item.reads.getFirst().request));
          candidates.addCandidate(
              query,
              read.item.isSamePage(other.item),
              firstReads,
              combineFeatures(
                  firstReads, computeBucket(read.item.putRound - other.item.putRound, 2)));
        }
        query++;
      }
    }
    return candidates.scoreQueries();
  }

  /**
   * Pairs the labels of one read request with a trained classifier. Unlike ranks, it can learn that
   * a closing share at one provider pairs with an older pad at the other.
   */
  static Score measureRetiredLabelsTrained(Observation run) {
    return pairWithClassifier(run, _ -> true, ReadKind.ROUND, ReadKind.SWEEP);
  }

  /** The same, scored only on the labels of pages that a client waited for. */
  static Score measureRequestedLabels(Observation run) {
    return pairWithClassifier(
        run, item -> item.page != null && item.page.wasRequested, ReadKind.ROUND);
  }

  private static Score pairWithClassifier(
      Observation run, Predicate<Item> isScored, ReadKind... kinds) {
    var candidates = new Candidates(run.random());
    int query = 0;
    for (int request : run.sampleRequests(1_000_000, kinds)) {
      List<Read> reads = sortReadsByAge(run.view(), request);
      List<Read> otherReads = sortReadsByAge(run.otherView(), request);
      List<Item> items = sortByAge(run.view(), request);
      List<Item> others = sortByAge(run.otherView(), request);
      for (int i = 0; i < items.size(); i++, query++) {
        for (int j = 0; isScored.test(items.get(i)) && j < others.size(); j++) {
          long distance = computeBucket(items.get(i).putRound - others.get(j).putRound);
          candidates.addCandidate(
              query,
              items.get(i).isSamePage(others.get(j)),
              distance,
              combineFeatures(8 * i / items.size(), 8 * j / others.size()),
              combineFeatures(distance, computeBucket(i - j), computeBucket(items.size())),
              combineFeatures(
                  computeBucket(items.getLast().putRound - items.get(i).putRound),
                  computeBucket(others.getLast().putRound - others.get(j).putRound)),
              reads.get(i).position - otherReads.get(j).position,
              combineFeatures(describePosition(reads.get(i)), describePosition(otherReads.get(j))),
              combineFeatures(items.get(i).node, others.get(j).node),
              combineFeatures(
                  reads.get(i).getRank,
                  reads.get(i).position,
                  otherReads.get(j).getRank,
                  otherReads.get(j).position));
        }
      }
    }
    return candidates.scoreQueries();
  }

  private static List<Item> sortByRank(List<Item> items, Long2IntMap ranks) {
    return items.stream()
        .filter(item -> ranks.containsKey(item.label))
        .sorted(Comparator.comparingInt(item -> ranks.get(item.label)))
        .toList();
  }

  private static List<Read> sortReadsByAge(ProviderView view, int request) {
    return view.getRequestReads(request).stream()
        .sorted(Comparator.comparingInt(read -> read.item.index))
        .toList();
  }

  private static List<Item> sortByAge(ProviderView view, int request) {
    return sortReadsByAge(view, request).stream().map(read -> read.item).toList();
  }

  /** Returns the sixteenth of its node's get in which the middle of {@code read} lies. */
  private static int describePosition(Read read) {
    return (16 * read.position + 8) / read.get.labels().length;
  }

  private static List<Item> listUnread(ProviderView view, int round, int endRound) {
    return view.getPuts(round).stream()
        .filter(item -> item.reads.isEmpty() || item.reads.getFirst().round >= endRound)
        .filter(item -> item.deleteRound == NONE || item.deleteRound >= endRound)
        .toList();
  }

  private static void pairByRank(
      List<Item> items, List<Item> others, DoubleSummaryStatistics hits) {
    IntStream.range(0, Math.min(items.size(), others.size()))
        .forEach(i -> hits.accept(items.get(i).isSamePage(others.get(i)) ? 1 : 0));
  }

  private static Score toScore(DoubleSummaryStatistics hits, double chance) {
    return hits.getCount() < Candidates.TOP_GUESS_COUNT
        ? Score.TOO_FEW_SAMPLES
        : new Score(hits.getAverage(), chance, (int) hits.getCount());
  }
}
