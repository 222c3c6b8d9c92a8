package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Performs a fixed number of tasks, each until it succeeds. Shared by all generator threads. */
final class BulkTraffic implements Traffic {
  private final int taskCount;
  private final BiFunction<Arrival, Integer, CompletableFuture<Boolean>> task;
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final Queue<Integer> failedTasks = new ConcurrentLinkedQueue<>();

  /** {@code task} receives the task's index and reports whether it succeeded. */
  BulkTraffic(int taskCount, BiFunction<Arrival, Integer, CompletableFuture<Boolean>> task) {
    this.taskCount = taskCount;
    this.task = task;
  }

  @Override
  public @Nullable CompletableFuture<?> sendOperation(Arrival arrival) {
    Integer failedIndex = failedTasks.poll();
    int taskIndex =
        failedIndex != null
            ? failedIndex
            : startedCount.getAndUpdate(count -> Math.min(count + 1, taskCount));
    if (taskIndex == taskCount) {
      return null;
    }
    return task.apply(arrival, taskIndex)
        .thenAccept(
            succeeded -> {
              if (succeeded) {
                finishedCount.incrementAndGet();
              } else {
                failedTasks.add(taskIndex);
              }
            });
  }

  int getRemainingCount() {
    return taskCount - finishedCount.get();
  }
}
