package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Coalesces requests to run a flush. The first request after an idle period runs as soon as the
 * thread's current task ends; under load the flush runs once per interval, so one system call or
 * thread wake-up serves many operations. Confined to the scheduler's thread.
 */
final class PacedTask {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final Runnable flush;
  private long lastRunNanos;
  private boolean scheduled;

  PacedTask(Scheduler scheduler, Runnable flush) {
    this.scheduler = scheduler;
    this.flush = flush;
    lastRunNanos = scheduler.nanoTime() - MIN_INTERVAL_NANOS;
  }

  void requestRun() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long delayNanos = lastRunNanos + MIN_INTERVAL_NANOS - scheduler.nanoTime();
    if (delayNanos > 0) {
      scheduler.schedule(delayNanos, this::runFlush);
    } else {
      scheduler.execute(this::runFlush);
    }
  }

  private void runFlush() {
    scheduled = false;
    lastRunNanos = scheduler.nanoTime();
    flush.run();
  }
}
