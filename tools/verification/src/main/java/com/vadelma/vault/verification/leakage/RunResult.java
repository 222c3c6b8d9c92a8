package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.inspection.CheckResult;
import java.util.List;
import java.util.Map;

/** The scores, exact checks and costs of one run. */
record RunResult(Map<LinkingTest, Score> scores, List<CheckResult> checks, Cost cost) {
  Score getScore(LinkingTest test) {
    return scores.getOrDefault(test, Score.TOO_FEW_SAMPLES);
  }

  /**
   * What the measured operations cost.
   *
   * @param sharesFlushed per operation, at one provider; with pads and without parity
   * @param sweptFraction the fraction of reads that the sweep made
   * @param storedShares at one provider, at the end
   */
  record Cost(
      double operationsPerRound,
      double sharesFlushed,
      double sharesLogged,
      double sharesRead,
      double sweptFraction,
      double backupSharesWritten,
      long storedShares,
      double medianLatencyMillis) {}
}
