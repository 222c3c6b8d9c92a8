package com.vadelma.vault.network;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Repeats tasks on an executor, which by itself would cancel one that throws and report nothing.
 */
public final class PeriodicTasks {
  private PeriodicTasks() {}

  /**
   * Runs {@code task} with {@code delayMillis} before each run, until {@code executor} shuts down.
   * Whatever a run throws goes to {@code failureHandler}, and the next run takes place.
   */
  public static void scheduleRepeating(
      ScheduledExecutorService executor,
      long delayMillis,
      Runnable task,
      Consumer<Throwable> failureHandler) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
          }
        };
    executor.scheduleWithFixedDelay(guardedTask, delayMillis, delayMillis, TimeUnit.MILLISECONDS);
  }
}
