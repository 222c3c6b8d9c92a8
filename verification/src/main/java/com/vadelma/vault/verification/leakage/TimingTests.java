package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.Candidates.combineFeatures;
import static com.vadelma.vault.verification.leakage.Candidates.computeBucket;

import com.vadelma.vault.verification.leakage.GroundTruth.Access;
import com.vadelma.vault.verification.leakage.ProviderView.Item;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tests on the arrival times of requests. */
final class TimingTests {
  private TimingTests() {}

  /**
   * Names the rounds that hold a store, by their size, the time between their get and their put,
   * the time until the next round, and the size of the next backup request.
   */
  static Score measureOperationType(Observation run) {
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
      int nextGap = computeBucket(nextPuts.getFirst().putTimeMicros - putMicros, 3);
      candidates.addCandidate(
          0,
          access.isStore(),
          combineFeatures(shape, view.computeCursorOffset(reads.getFirst())),
          innerGap,
          nextGap,
          combineFeatures(innerGap, nextGap),
          backup == null ? 0 : backup.getValue());
    }
    return candidates.scoreTopGuesses(candidates.computeBaseRate());
  }
}
