package com.vadelma.vault.storage.nodes;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides for how long new extents avoid a node that stores its puts much later than its peers.
 * Jobs finish in order, so one such node would set the rate of the whole shard. An avoided node
 * gets no puts that could show its recovery, so it is tried again after an exponential backoff.
 */
final class SlowWriteHistory {
  /** Longer than a pause, which makes all writes of that moment slow. */
  private static final long MIN_SLOW_NANOS = SECONDS.toNanos(1);

  private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(30);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(480);

  private boolean wasLastWriteSlow;
  private long slowSinceNanos;
  private long backoffNanos;
  private long backoffStartNanos;

  /**
   * Returns whether the write has started a backoff. One that the node was too slow to complete
   * suffices, since a saturated node keeps up with the small writes between the large ones.
   */
  boolean recordWrite(boolean isSlow, boolean isComplete, long nowNanos) {
    if (!wasLastWriteSlow) {
      slowSinceNanos = nowNanos;
    }
    wasLastWriteSlow = isSlow;
    boolean mayBePause = isComplete && nowNanos - slowSinceNanos < MIN_SLOW_NANOS;
    if (!isSlow || mayBePause || isAvoided(nowNanos)) {
      return false;
    }
    boolean isRecurrence = nowNanos - backoffStartNanos < 2 * backoffNanos;
    backoffNanos = isRecurrence ? Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS) : MIN_BACKOFF_NANOS;
    backoffStartNanos = nowNanos;
    return true;
  }

  boolean isAvoided(long nowNanos) {
    return backoffNanos > 0 && nowNanos - backoffStartNanos < backoffNanos;
  }
}
