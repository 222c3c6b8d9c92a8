package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.Candidates.combineFeatures;
import static com.vadelma.vault.verification.leakage.Candidates.computeBucket;

import com.vadelma.vault.verification.leakage.GroundTruth.Access;
import com.vadelma.vault.verification.leakage.ProviderView.Item;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tests that tell the rounds with a store from those with a cache miss. */
final class TimingTests {
  private TimingTests() {}

  /**
   * Uses the sizes of the round's reads, log batch and flushes and of the next round, the ages of
   * its reads, and the time between its get and its log batch.
   */
  static Score measureRoundType(Observation run) {
    return guessStoreRounds(run, false);
  }

  /**
   * Also uses what follows from a sequential client's latency: the time until the next round, and
   * the size of the next backup request, which counts the rounds of its period.
   */
  static Score measureOperationType(Observation run) {
    return guessStoreRounds(run, true);
  }

  private static Score guessStoreRounds(Observation run, boolean usesLatency) {
    ProviderView view = run.view();
    var backupSizes = new TreeMap<Long, Integer>();
    view.backupPuts.values().forEach(put -> backupSizes.put(put.timeMicros(), put.labels().length));
    var candidates = new Candidates(run.random());
    for (Access access : run.listAccesses(_ -> true)) {
      int round = access.round();
      if (round + 1 == run.truth().getRoundCount()) {
        continue;
      }
      List<Item> puts = view.getLogPuts(round);
      List<Read> reads = view.getReads(round);
      long roundMicros = run.truth().getRoundMicros(round);
      Map.Entry<Long, Integer> backup = backupSizes.ceilingEntry(roundMicros);
      long shape = combineFeatures(puts.size(), reads.size());
      int innerGap =
          puts.isEmpty() || reads.isEmpty()
              ? 0
              : computeBucket(puts.getFirst().putTimeMicros - reads.getFirst().get.timeMicros(), 2);
      int nextGap =
          usesLatency ? computeBucket(run.truth().getRoundMicros(round + 1) - roundMicros, 3) : 0;
      int minAge = reads.stream().mapToInt(Read::getAge).min().orElse(0);
      candidates.addCandidate(
          0,
          access.isStore(),
          combineFeatures(shape, reads.isEmpty() ? 0 : view.computeCursorOffset(reads.getFirst())),
          combineFeatures(shape, computeBucket(minAge, 2)),
          combineFeatures(shape, reads.stream().map(read -> read.item.putBatch).distinct().count()),
          shape,
          combineFeatures(
              shape, view.getLogPuts(round + 1).size(), view.getReads(round + 1).size()),
          combineFeatures(shape, view.getPuts(round).size(), view.getPuts(round + 1).size()),
          innerGap,
          nextGap,
          combineFeatures(innerGap, nextGap),
          backup == null || !usesLatency ? 0 : backup.getValue());
    }
    return candidates.scoreTopGuesses(candidates.computeBaseRate());
  }
}
