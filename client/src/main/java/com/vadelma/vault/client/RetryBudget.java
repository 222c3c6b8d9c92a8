package com.vadelma.vault.client;

import java.util.concurrent.TimeUnit;

/** A token bucket for the retries that do not wait for {@code Retry-After}. Thread-safe. */
final class RetryBudget {
  static final int RETRIES_PER_SECOND = 100;
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time at which the bucket is full again. */
  private long fullNanos;

  RetryBudget(long nowNanos) {
    fullNanos = nowNanos;
  }

  synchronized boolean tryAcquire(long nowNanos) {
    long deficitNanos = Math.max(0, fullNanos - nowNanos) + BURST_NANOS / RETRIES_PER_SECOND;
    if (deficitNanos > BURST_NANOS) {
      return false;
    }
    fullNanos = nowNanos + deficitNanos;
    return true;
  }
}
