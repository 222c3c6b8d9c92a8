package com.vadelma.vault.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Derives the delay before a hedge from the recent latency of one kind of request. */
final class HedgeDelay {
  static final long MAX_NANOS = MILLISECONDS.toNanos(200);
  private static final long MIN_NANOS = MILLISECONDS.toNanos(6);
  private static final int LATENCY_MULTIPLE = 3;
  private static final int LATENCY_SMOOTHING = 32;

  private long meanLatencyNanos;
  private int sampleCount;

  void recordLatency(long latencyNanos) {
    // A mean that rose from zero would make a new leader hedge all of its first requests.
    sampleCount = Math.min(sampleCount + 1, LATENCY_SMOOTHING);
    meanLatencyNanos += (latencyNanos - meanLatencyNanos) / sampleCount;
  }

  long getNanos() {
    return Math.clamp(meanLatencyNanos * LATENCY_MULTIPLE, MIN_NANOS, MAX_NANOS);
  }
}
