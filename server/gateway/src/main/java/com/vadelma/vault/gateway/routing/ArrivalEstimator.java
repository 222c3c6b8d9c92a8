package com.vadelma.vault.gateway.routing;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time at which a request that an event loop reads may have reached its socket. It
 * counts the loop's ticks, so after a pause it reports a time from before the pause until the loop
 * has read its sockets. Confined to that loop.
 */
final class ArrivalEstimator {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  static final int SAMPLE_COUNT = 5;

  private final ClusterClock clock;
  private final ArrayDeque<ClusterTime> samples = new ArrayDeque<>();

  ArrivalEstimator(ClusterClock clock) {
    this.clock = clock;
  }

  void recordTick() {
    if (clock.isStarted()) {
      if (samples.size() == SAMPLE_COUNT) {
        samples.remove();
      }
      samples.add(clock.getTime());
    }
  }

  ClusterTime getEarliestArrival() {
    ClusterTime now = clock.getTime();
    for (ClusterTime sample : samples) {
      if (sample.clockId() == now.clockId()) {
        return sample;
      }
    }
    return now;
  }
}
