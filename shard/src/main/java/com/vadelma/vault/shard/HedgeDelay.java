package com.vadelma.vault.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Derives the delay before a hedge from the recent latency of one kind of request. */
final class HedgeDelay {
  static final long MAX_NANOS = MILLISECONDS.toNanos(200);
  private static final long MIN_NANOS = MILLISECONDS.toNanos(6);
  private static final int LATENCY_MULTIPLE = 3;

  private final MovingAverage latency = new MovingAverage();

  void recordLatency(long latencyNanos) {
    latency.addSample((double) latencyNanos);
  }

  long getNanos() {
    return Math.clamp((long) (latency.getMean() * LATENCY_MULTIPLE), MIN_NANOS, MAX_NANOS);
  }
}
