package com.vadelma.vault.common;

import java.util.concurrent.Executor;

/** One thread and its monotonic clock. Tasks run one at a time; any thread may submit them. */
public interface Scheduler extends Executor {
  /** Returns monotonic nanoseconds from an arbitrary origin. */
  long nanoTime();

  /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
  void schedule(long delayNanos, Runnable task);
}
