package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.engine.jobs.JobAttempt.State;

/**
 * Limits the bytes of a refresh's unfinished jobs. One job at a time is too slow for the repair of
 * a large shard. But jobs finish in the order of their plans, so each further one delays the
 * scheduled jobs, and rounds stop when those have used their lag.
 *
 * <p>The limit is what the last job's throughput would finish within the allowed delay. It starts
 * at one job, and at most doubles with each finish. Its inputs are public: times and slot counts.
 */
final class RefreshWindow {
  private static final double MAX_GROWTH_FACTOR = 2;

  private double limitBytes;

  /** Returns the output bytes of the refresh jobs in {@code attempts} that are not finishing. */
  static long countPendingBytes(Iterable<JobAttempt> attempts) {
    long byteCount = 0;
    for (JobAttempt attempt : attempts) {
      if (attempt.job.isRefresh() && attempt.state != State.FINISHING) {
        byteCount += attempt.outputBytes;
      }
    }
    return byteCount;
  }

  /**
   * Call it when the finish of a refresh job is proposed.
   *
   * @param maxDelaySeconds how long a job may take from its plan to its finish
   * @param bytesPerSecond the rate that the refresh needs
   */
  void recordFinish(
      JobAttempt attempt, long nowNanos, double maxDelaySeconds, double bytesPerSecond) {
    double delaySeconds = Math.max(1, nowNanos - attempt.plannedNanos) / 1e9;
    limitBytes =
        Math.min(
            attempt.refreshBytesAtPlan
                * Math.min(MAX_GROWTH_FACTOR, maxDelaySeconds / delaySeconds),
            bytesPerSecond * maxDelaySeconds);
  }

  /** Returns whether another refresh job may follow {@code attempts}. */
  boolean admitsJob(Iterable<JobAttempt> attempts, boolean areScheduledJobsLate) {
    long pendingBytes = countPendingBytes(attempts);
    return pendingBytes == 0 || (!areScheduledJobsLate && pendingBytes < limitBytes);
  }
}
