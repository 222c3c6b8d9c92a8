package com.vadelma.vault.shard.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The latency above which one kind of request counts as slow: three times its recent mean, within
 * fixed bounds. A slow read is hedged, and a slow log batch or backup batch is late.
 */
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
