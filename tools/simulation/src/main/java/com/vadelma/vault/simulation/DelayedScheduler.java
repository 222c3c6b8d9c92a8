package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Scheduler;
import java.util.random.RandomGenerator;

/** A further thread of a process. It runs its tasks in order, each after a random delay. */
final class DelayedScheduler implements Scheduler {
  private final Scheduler process;
  private final RandomGenerator random;
  private final long maxDelayNanos;
  private long lastDueNanos;

  DelayedScheduler(Scheduler process, RandomGenerator random, long maxDelayNanos) {
    this.process = process;
    this.random = random;
    this.maxDelayNanos = maxDelayNanos;
    lastDueNanos = process.nanoTime();
  }

  @Override
  public long nanoTime() {
    return process.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    long delayNanos = Math.max(lastDueNanos - nanoTime(), random.nextLong(maxDelayNanos));
    lastDueNanos = nanoTime() + delayNanos;
    process.schedule(delayNanos, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    process.schedule(delayNanos, task);
  }
}
