package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Scheduler;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A document of the cluster as one gateway knows it, which learns of each change late. */
final class DelayedView<T> implements Supplier<T> {
  private static final long MAX_POLL_NANOS = SECONDS.toNanos(1);

  private final Supplier<T> source;
  private final Scheduler process;
  private final RandomGenerator random;
  private T value;

  DelayedView(Supplier<T> source, Scheduler process, RandomGenerator random) {
    this.source = source;
    this.process = process;
    this.random = random;
    pollSource();
  }

  private void pollSource() {
    value = source.get();
    process.schedule(random.nextLong(MAX_POLL_NANOS), this::pollSource);
  }

  @Override
  public T get() {
    return value;
  }
}
