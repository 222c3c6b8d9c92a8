package com.vadelma.vault.shard.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Derives the delay before a hedge from the recent latency of one kind of request. */
public final class LatencyThreshold {
  public static final long MAX_NANOS = MILLISECONDS.toNanos(200);
  private static final long MIN_NANOS = MILLISECONDS.toNanos(6);
  private static final int LATENCY_MULTIPLE = 3;

  private final MovingAverage latency = new MovingAverage();

  public void recordLatency(long latencyNanos) {
    latency.addSample((double) latencyNanos);
  }

  public long getNanos() {
    return Math.clamp((long) (latency.getMean() * LATENCY_MULTIPLE), MIN_NANOS, MAX_NANOS);
  }
}
