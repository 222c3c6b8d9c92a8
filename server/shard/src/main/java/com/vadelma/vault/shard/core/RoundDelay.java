package com.vadelma.vault.shard.core;

/**
 * The interval between rounds that are not full: the configured delay, or up to a third more while
 * rounds take long to commit. On a slow network or a busy machine, fewer rounds save their fixed
 * CPU time and cover traffic, and the longer wait is a small part of the latency.
 */
public final class RoundDelay {
  private static final double COMMIT_TIME_FRACTION = 0.75;
  private static final double MAX_MULTIPLE = 4.0 / 3;

  private final long minNanos;
  private final MovingAverage delay;

  RoundDelay(long minNanos) {
    this.minNanos = minNanos;
    delay = MovingAverage.createWithMean((double) minNanos);
  }

  /** Records the time from the departure of a log batch to the commit of its pages. */
  public void recordCommitTime(long nanos) {
    delay.addSample(
        Math.clamp(COMMIT_TIME_FRACTION * nanos, (double) minNanos, MAX_MULTIPLE * minNanos));
  }

  /** Returns the interval between log entries, probes, and log batches that need no cover. */
  public long getHalfNanos() {
    return getNanos() / 2;
  }

  public long getNanos() {
    return (long) delay.getMean();
  }
}
