package com.vadelma.vault.storage.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces the repetitions of a write that a provider keeps failing or losing. They resume within a
 * minute of the fault's end while the shard is in use. Without requests they stop, until the
 * membership changes.
 */
final class Backoff {
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(32_000);

  /** These take about two minutes. */
  private static final int MAX_IDLE_FAILURES = 13;

  private final BackupContext context;
  private int failureCount;
  private long failureNanos;
  private long membershipVersion;

  Backoff(BackupContext context) {
    this.context = context;
  }

  void recordFailure() {
    failureCount = Math.min(failureCount + 1, MAX_IDLE_FAILURES);
    failureNanos = context.nanoTime();
    membershipVersion = context.table.getMembership().version();
  }

  void reset() {
    failureCount = 0;
  }

  boolean allowsAttempt() {
    if (failureCount == 0) {
      return true;
    }
    long delayNanos = Math.min(MAX_DELAY_NANOS, MIN_DELAY_NANOS << (failureCount - 1));
    return context.nanoTime() - failureNanos >= delayNanos
        && (failureCount < MAX_IDLE_FAILURES
            || context.isInUse()
            || membershipVersion != context.table.getMembership().version());
  }
}
