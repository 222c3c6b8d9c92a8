package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes the appends of one stream to its thread in groups: whatever arrives while one group is
 * written forms the next. Thread-safe.
 */
final class AppendQueue {
  private final Scheduler thread;
  private final int maxQueuedBytes;
  private final Consumer<List<Append>> groupWriter;

  // Guarded by this.
  private final List<Append> appends = new ArrayList<>();
  private final List<Runnable> waiters = new ArrayList<>();
  private long queuedBytes;

  /** Whether {@link #drainQueue} is scheduled or running. */
  private boolean isBusy;

  AppendQueue(Scheduler thread, int maxQueuedBytes, Consumer<List<Append>> groupWriter) {
    this.thread = thread;
    this.maxQueuedBytes = maxQueuedBytes;
    this.groupWriter = groupWriter;
  }

  /** Returns false if the queue is full. */
  boolean offerAppend(Append append) {
    synchronized (this) {
      if (queuedBytes >= maxQueuedBytes) {
        return false;
      }
      queuedBytes += append.put.shares().length;
      appends.add(append);
      if (isBusy) {
        return true;
      }
      isBusy = true;
    }
    thread.execute(this::drainQueue);
    return true;
  }

  /** Runs {@code waiter} after all earlier appends and waiters: at once if there are none. */
  void runAfterAppends(Runnable waiter) {
    synchronized (this) {
      if (isBusy) {
        waiters.add(waiter);
        return;
      }
    }
    waiter.run();
  }

  private void drainQueue() {
    List<Append> group;
    List<Runnable> groupWaiters;
    synchronized (this) {
      group = List.copyOf(appends);
      groupWaiters = List.copyOf(waiters);
      appends.clear();
      waiters.clear();
      queuedBytes = 0;
    }
    groupWriter.accept(group);
    groupWaiters.forEach(Runnable::run);
    synchronized (this) {
      if (appends.isEmpty() && waiters.isEmpty()) {
        isBusy = false;
        return;
      }
    }
    thread.execute(this::drainQueue);
  }
}
