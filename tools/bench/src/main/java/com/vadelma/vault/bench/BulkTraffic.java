package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Performs a fixed number of tasks, each until it succeeds. Shared by all generator threads.
 *
 * <p>Failures lower the number of tasks in flight. Otherwise all clients end up retrying at the
 * slowest shard, whose network then carries little but refused requests.
 */
final class BulkTraffic implements Traffic {
  private static final int MIN_IN_FLIGHT = 16;
  private static final double LIMIT_INCREASE_PER_SUCCESS = 0.002;

  private final int taskCount;
  private final BiFunction<Arrival, Integer, CompletableFuture<Boolean>> task;
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final Queue<Integer> failedTasks = new ConcurrentLinkedQueue<>();

  // Guarded by this.
  private int inFlightCount;
  private double inFlightLimit = Double.MAX_VALUE;

  /** {@code task} receives the task's index and reports whether it succeeded. */
  BulkTraffic(int taskCount, BiFunction<Arrival, Integer, CompletableFuture<Boolean>> task) {
    this.taskCount = taskCount;
    this.task = task;
  }

  @Override
  public @Nullable CompletableFuture<?> sendOperation(Arrival arrival) {
    if (!tryAcquirePermit()) {
      return null;
    }
    Integer failedIndex = failedTasks.poll();
    int taskIndex =
        failedIndex != null
            ? failedIndex
            : startedCount.getAndUpdate(count -> Math.min(count + 1, taskCount));
    if (taskIndex == taskCount) {
      releasePermit(true);
      return null;
    }
    return task.apply(arrival, taskIndex)
        .thenAccept(
            succeeded -> {
              releasePermit(succeeded);
              if (succeeded) {
                finishedCount.incrementAndGet();
              } else {
                failedTasks.add(taskIndex);
              }
            });
  }

  private synchronized boolean tryAcquirePermit() {
    boolean acquired = inFlightCount < inFlightLimit;
    inFlightCount += acquired ? 1 : 0;
    return acquired;
  }

  private synchronized void releasePermit(boolean succeeded) {
    inFlightCount--;
    inFlightLimit =
        succeeded
            ? inFlightLimit + LIMIT_INCREASE_PER_SUCCESS
            : Math.max(MIN_IN_FLIGHT, inFlightCount);
  }

  int getRemainingCount() {
    return taskCount - finishedCount.get();
  }
}
