package com.vadelma.vault.bench;

/** Finds the highest rate that passes, with short trials and then a run of full length. */
final class RateSearch {
  private static final double GROWTH_FACTOR = 1.5;
  private static final double PRECISION = 0.05;
  private static final double BACKOFF_FACTOR = 0.9;
  private static final int MAX_TRIALS = 16;
  private static final int MAX_FULL_RUNS = 4;

  /** Runs the workload at a rate. */
  interface RateTest {
    boolean isWithinLimit(int rate) throws InterruptedException;
  }

  private RateSearch() {}

  /** Returns the rate that passed {@code fullRun}, or 0 if none did. */
  static int findHighestRate(int startRate, RateTest trial, RateTest fullRun)
      throws InterruptedException {
    int passedRate = 0;
    int failedRate = 0;
    int rate = startRate;
    for (int count = 0; count < MAX_TRIALS && rate > 0; count++) {
      if (trial.isWithinLimit(rate)) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      if (failedRate > 0 && failedRate - passedRate <= Math.max(1, PRECISION * passedRate)) {
        break;
      }
      rate =
          failedRate == 0 ? (int) Math.ceil(rate * GROWTH_FACTOR) : (passedRate + failedRate) / 2;
    }
    for (int count = 0; count < MAX_FULL_RUNS && passedRate > 0; count++) {
      if (fullRun.isWithinLimit(passedRate)) {
        return passedRate;
      }
      passedRate = (int) (passedRate * BACKOFF_FACTOR);
    }
    return 0;
  }
}
