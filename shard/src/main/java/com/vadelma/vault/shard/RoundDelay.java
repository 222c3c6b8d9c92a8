package com.vadelma.vault.shard;

/**
 * The interval between rounds that are not full: the configured delay, or up to twice that while
 * rounds take long to commit. On a slow network or a busy machine, fewer rounds save their fixed
 * CPU time and cover traffic, and the longer wait is a small part of the latency.
 */
final class RoundDelay {
  private static final double COMMIT_TIME_FRACTION = 0.75;
  private static final int MAX_MULTIPLE = 2;
  private static final int SMOOTHING = 32;

  private final long minNanos;
  private long delayNanos;

  RoundDelay(long minNanos) {
    this.minNanos = minNanos;
    delayNanos = minNanos;
  }

  /** Records the time from the departure of a round to the commit of its pages. */
  void recordCommitTime(long nanos) {
    long targetNanos =
        Math.clamp((long) (COMMIT_TIME_FRACTION * nanos), minNanos, MAX_MULTIPLE * minNanos);
    delayNanos += (targetNanos - delayNanos) / SMOOTHING;
  }

  long getNanos() {
    return delayNanos;
  }
}
