package com.vadelma.vault.engine.records;

/**
 * Decides which operations an overloaded queue drops at its head, as CoDel does. Without it, each
 * operation would start just before its timeout, and its blocks would be moved for nothing. A
 * backlog that drains within the interval, as after a stall, loses no operation.
 */
final class QueueDelayLimit {
  private static final long MAX_DELAY_NANOS = OperationTracker.TIMEOUT_NANOS / 2;
  private static final long INTERVAL_NANOS = OperationTracker.TIMEOUT_NANOS / 3;

  /**
   * A new leader gets the backlog of its election while it compiles its code. That delay passes
   * sooner than a refused client would retry; see journal/takeover.md.
   */
  private static final long TAKEOVER_NANOS = 2 * OperationTracker.TIMEOUT_NANOS;

  private final long leaderStartNanos;
  private boolean isCongested;
  private long congestedSinceNanos;
  private long lastBacklogNanos;

  QueueDelayLimit(long leaderStartNanos) {
    this.leaderStartNanos = leaderStartNanos;
  }

  /** Returns whether to drop an operation that has reached the head and has not started. */
  boolean shouldDrop(long arrivalNanos, long nowNanos) {
    long delayNanos = nowNanos - arrivalNanos;
    // Ends congestion only after a whole interval of short delays.
    isCongested &= nowNanos - lastBacklogNanos < INTERVAL_NANOS;
    if (delayNanos > MAX_DELAY_NANOS / 2) {
      lastBacklogNanos = nowNanos;
    }
    if (delayNanos < MAX_DELAY_NANOS || nowNanos - leaderStartNanos < TAKEOVER_NANOS) {
      return false;
    }
    if (!isCongested) {
      isCongested = true;
      congestedSinceNanos = nowNanos;
    }
    return nowNanos - congestedSinceNanos > INTERVAL_NANOS;
  }
}
