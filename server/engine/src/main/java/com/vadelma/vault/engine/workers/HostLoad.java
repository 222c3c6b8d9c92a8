package com.vadelma.vault.engine.workers;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.engine.jobs.DecayingRate;

/**
 * The load of one process, in slots of jobs per second. A job counts once at its leader, as an
 * estimate of the shard's other traffic, and once where it runs.
 *
 * <p>Providers see which process runs a job. CPU time would show them the rate of cache hits, so
 * the load counts only sizes that they see anyway. Thread-safe.
 */
public final class HostLoad {
  private static final long MEAN_NANOS = SECONDS.toNanos(5);

  private final DecayingRate slotRate;

  public HostLoad(long nowNanos) {
    slotRate = new DecayingRate(MEAN_NANOS, nowNanos);
  }

  synchronized void addSlots(long slotCount, long nowNanos) {
    slotRate.addAmount(slotCount, nowNanos);
  }

  synchronized double getSlotsPerSecond(long nowNanos) {
    return slotRate.getRatePerSecond(nowNanos);
  }
}
