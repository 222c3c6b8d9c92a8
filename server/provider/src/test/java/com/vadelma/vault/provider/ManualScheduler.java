package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/** Runs tasks in simulated time, when the test says so. */
final class ManualScheduler implements Scheduler {
  private final TreeMap<Long, Queue<Runnable>> tasks = new TreeMap<>();
  private long nowNanos;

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
    tasks.computeIfAbsent(nowNanos + delayNanos, _ -> new ArrayDeque<>()).add(task);
  }

  void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.firstKey() <= endNanos) {
      Map.Entry<Long, Queue<Runnable>> due = tasks.pollFirstEntry();
      nowNanos = due.getKey();
      due.getValue().forEach(Runnable::run);
    }
    nowNanos = endNanos;
  }
}
