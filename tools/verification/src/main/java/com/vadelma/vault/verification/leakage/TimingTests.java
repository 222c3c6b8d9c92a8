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
   * Uses the size of the round and of the next, the ages of its reads, and the time between its get
   * and its put.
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
      List<Item> puts = view.getPuts(access.round());
      List<Read> reads = view.getReads(access.round());
      List<Item> nextPuts = view.getPuts(access.round() + 1);
      if (puts.isEmpty() || reads.isEmpty() || nextPuts.isEmpty()) {
        continue;
      }
      long putMicros = puts.getFirst().putTimeMicros;
      Map.Entry<Long, Integer> backup = backupSizes.ceilingEntry(putMicros);
      long shape = combineFeatures(puts.size(), reads.size());
      int innerGap = computeBucket(putMicros - reads.getFirst().timeMicros, 2);
      int nextGap =
          usesLatency ? computeBucket(nextPuts.getFirst().putTimeMicros - putMicros, 3) : 0;
      int minAge = reads.stream().mapToInt(Read::getAge).min().orElseThrow();
      candidates.addCandidate(
          0,
          access.isStore(),
          combineFeatures(shape, view.computeCursorOffset(reads.getFirst())),
          combineFeatures(shape, computeBucket(minAge, 2)),
          shape,
          combineFeatures(shape, nextPuts.size(), view.getReads(access.round() + 1).size()),
          innerGap,
          nextGap,
          combineFeatures(innerGap, nextGap),
          backup == null || !usesLatency ? 0 : backup.getValue());
    }
    return candidates.scoreTopGuesses(candidates.computeBaseRate());
  }
}
