package com.vadelma.vault.storage.nodes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.protocol.TrafficClass;

/**
 * The time after which a request to one provider is late: three times the median latency, within
 * fixed bounds. A mean would follow the pauses that the hedges are for.
 */
public final class HedgeDelay {
  private static final int LATENCY_MULTIPLE = 3;

  /** The median moves by this fraction towards each sample, once it has as many samples. */
  private static final int SMOOTHING = 64;

  private final long minNanos;
  private final long maxNanos;
  private double medianNanos;
  private int sampleCount = 1;

  private HedgeDelay(long minMillis, long maxMillis, double initialMedianMillis) {
    minNanos = MILLISECONDS.toNanos(minMillis);
    maxNanos = MILLISECONDS.toNanos(maxMillis);
    medianNanos = initialMedianMillis * 1e6;
  }

  public static HedgeDelay forGets(TrafficClass trafficClass) {
    // Nobody waits for a bulk get, so it outlasts a pause of 200 ms rather than read five times.
    return trafficClass == TrafficClass.INTERACTIVE
        ? new HedgeDelay(3, 200, 3)
        : new HedgeDelay(300, 2000, 300);
  }

  static HedgeDelay forProbes() {
    return new HedgeDelay(5, 100, 5.0 / LATENCY_MULTIPLE);
  }

  public void recordLatency(long latencyNanos) {
    sampleCount = Math.min(sampleCount + 1, SMOOTHING);
    double factor = 1 + 1.0 / sampleCount;
    medianNanos =
        Math.clamp(
            (double) latencyNanos > medianNanos ? medianNanos * factor : medianNanos / factor,
            (double) minNanos / LATENCY_MULTIPLE,
            (double) maxNanos / LATENCY_MULTIPLE);
  }

  public long getNanos() {
    return (long) (medianNanos * LATENCY_MULTIPLE);
  }
}
