package com.vadelma.vault.storage.arrays;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.protocol.TrafficClass;

/**
 * The time after which a get to one provider is late: three times the median latency, within fixed
 * bounds. A mean would follow the pauses that the hedges are for.
 */
final class HedgeDelay {
  private static final int LATENCY_MULTIPLE = 3;

  /** The median moves by this fraction towards each sample, once it has as many samples. */
  private static final int SMOOTHING = 64;

  private final long minNanos;
  private final long maxNanos;
  private double medianNanos;
  private int sampleCount = 1;

  HedgeDelay(TrafficClass trafficClass) {
    // Nobody waits for a bulk get, so it outlasts a pause of 200 ms rather than read five times.
    boolean isInteractive = trafficClass == TrafficClass.INTERACTIVE;
    minNanos = MILLISECONDS.toNanos(isInteractive ? 3 : 300);
    maxNanos = MILLISECONDS.toNanos(isInteractive ? 200 : 2000);
    medianNanos = (double) minNanos;
  }

  void recordLatency(long latencyNanos) {
    sampleCount = Math.min(sampleCount + 1, SMOOTHING);
    double factor = 1 + 1.0 / sampleCount;
    medianNanos =
        Math.clamp(
            (double) latencyNanos > medianNanos ? medianNanos * factor : medianNanos / factor,
            (double) minNanos / LATENCY_MULTIPLE,
            (double) maxNanos / LATENCY_MULTIPLE);
  }

  long getNanos() {
    return (long) (medianNanos * LATENCY_MULTIPLE);
  }
}
