package com.vadelma.vault.storage.memory;

import com.vadelma.vault.common.Scheduler;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Runs tasks in virtual time on the caller's thread, those of equal time in the order of their
 * submission. Not thread-safe.
 */
public final class VirtualScheduler implements Scheduler {
  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowNanos;
  private long taskCount;

  private record Task(long dueNanos, long sequence, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      int order = Long.compare(dueNanos, other.dueNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long dueNanos = nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE - nowNanos);
    tasks.add(new Task(dueNanos, taskCount++, task));
  }

  /** Runs the tasks that are due within {@code duration}, and moves the clock to its end. */
  public void advanceTime(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs tasks until {@code condition} holds or {@code timeout} has passed, and returns which. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long endNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Task next = tasks.peek();
      if (next == null || next.dueNanos > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      tasks.remove();
      nowNanos = next.dueNanos;
      next.action.run();
    }
    return true;
  }
}
