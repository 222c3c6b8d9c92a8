package com.vadelma.vault.storage.nodes;

import static java.util.concurrent.TimeUnit.SECONDS;

/** The longest recent round trip to one node, which decays exponentially. */
final class PeakLatency {
  /** Bounds the timeouts that follow from it, so that writes resume soon after a fault. */
  private static final long MAX_NANOS = SECONDS.toNanos(6);

  private static final long HALF_LIFE_NANOS = SECONDS.toNanos(8);

  private long peakNanos;
  private long recordedNanos;

  void recordLatency(long latencyNanos, long nowNanos) {
    if (latencyNanos >= getNanos(nowNanos)) {
      peakNanos = Math.min(latencyNanos, MAX_NANOS);
      recordedNanos = nowNanos;
    }
  }

  long getNanos(long nowNanos) {
    return peakNanos >> Math.clamp((nowNanos - recordedNanos) / HALF_LIFE_NANOS, 0, Long.SIZE - 1);
  }
}
