package com.vadelma.vault.engine.workers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Scheduler;

/** Measures how long tasks wait for one thread, by sending it empty ones. Thread-safe. */
final class QueueDelay {
  private static final long SAMPLE_PERIOD_NANOS = MILLISECONDS.toNanos(40);

  // The mean falls over seconds. A slow host has no delay while it is idle, and would then get the
  // next jobs of all shards at once.
  private static final int RISING_SMOOTHING = 2;
  private static final int FALLING_SMOOTHING = 64;

  private final Scheduler scheduler;
  private boolean isSampling;
  private long sampleStartNanos;
  private long meanNanos;

  QueueDelay(Scheduler scheduler) {
    this.scheduler = scheduler;
    sampleStartNanos = scheduler.nanoTime();
  }

  /** Returns the mean of the recent samples, or the age of an unfinished one if that is more. */
  synchronized long measureNanos() {
    long ageNanos = scheduler.nanoTime() - sampleStartNanos;
    if (isSampling) {
      return Math.max(meanNanos, ageNanos);
    }
    if (ageNanos >= SAMPLE_PERIOD_NANOS) {
      isSampling = true;
      sampleStartNanos += ageNanos;
      scheduler.execute(this::finishSample);
    }
    return meanNanos;
  }

  private synchronized void finishSample() {
    isSampling = false;
    long excessNanos = scheduler.nanoTime() - sampleStartNanos - meanNanos;
    meanNanos += excessNanos / (excessNanos > 0 ? RISING_SMOOTHING : FALLING_SMOOTHING);
  }
}
