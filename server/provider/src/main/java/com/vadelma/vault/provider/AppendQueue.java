package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Passes the appends of one stream to its thread in groups: whatever arrives while one group is
 * written or deferred forms the next. Thread-safe.
 *
 * <pre>
 * idle, draining --only deferrable appends are queued--&gt; deferred
 * idle, deferred --another append, MAX_DEFERRED_BYTES or the timer--&gt; draining
 * draining --the queue is empty--&gt; idle
 * </pre>
 */
final class AppendQueue {
  /** A group of this size is not deferred, so that deferral never limits the throughput. */
  static final int MAX_DEFERRED_BYTES = 512 << 10;

  private enum State {
    IDLE,
    DEFERRED,
    /** {@link #drainQueue} is scheduled without a delay, or running. */
    DRAINING
  }

  private final Scheduler thread;
  private final int maxQueuedBytes;
  private final LongSupplier deferralNanos;
  private final Consumer<List<Append>> groupWriter;

  // Guarded by this.
  private final List<Append> appends = new ArrayList<>();
  private final List<Runnable> waiters = new ArrayList<>();
  private long queuedBytes;
  private boolean isGroupDue;
  private State state = State.IDLE;

  /** {@code deferralNanos} supplies the time from now until a deferred group is written. */
  AppendQueue(
      Scheduler thread,
      int maxQueuedBytes,
      LongSupplier deferralNanos,
      Consumer<List<Append>> groupWriter) {
    this.thread = thread;
    this.maxQueuedBytes = maxQueuedBytes;
    this.deferralNanos = deferralNanos;
    this.groupWriter = groupWriter;
  }

  /** Returns false if the queue is full. Otherwise the group writer releases the buffer. */
  boolean offerAppend(Append append, boolean isDeferrable) {
    long delayNanos;
    synchronized (this) {
      if (queuedBytes >= maxQueuedBytes) {
        return false;
      }
      append.put.items().retain();
      queuedBytes += append.getByteCount();
      appends.add(append);
      isGroupDue |= !isDeferrable || queuedBytes >= MAX_DEFERRED_BYTES;
      if (state == State.DRAINING || (state == State.DEFERRED && !isGroupDue)) {
        return true;
      }
      delayNanos = planDrain();
    }
    scheduleDrain(delayNanos);
    return true;
  }

  /** Runs {@code waiter} after all earlier appends and waiters: at once if there are none. */
  void runAfterAppends(Runnable waiter) {
    synchronized (this) {
      if (state != State.IDLE) {
        waiters.add(waiter);
        return;
      }
    }
    waiter.run();
  }

  /** Sets the state for the queued group, and returns its delay. The caller holds the lock. */
  private long planDrain() {
    long delayNanos = isGroupDue || appends.isEmpty() ? 0 : deferralNanos.getAsLong();
    state = delayNanos == 0 ? State.DRAINING : State.DEFERRED;
    return delayNanos;
  }

  private void scheduleDrain(long delayNanos) {
    if (delayNanos == 0) {
      thread.execute(this::drainQueue);
    } else {
      thread.schedule(delayNanos, this::drainIfDeferred);
    }
  }

  private void drainIfDeferred() {
    synchronized (this) {
      if (state != State.DEFERRED) {
        return;
      }
      state = State.DRAINING;
    }
    drainQueue();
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
      isGroupDue = false;
    }
    groupWriter.accept(group);
    groupWaiters.forEach(Runnable::run);
    long delayNanos;
    synchronized (this) {
      if (appends.isEmpty() && waiters.isEmpty()) {
        state = State.IDLE;
        return;
      }
      delayNanos = planDrain();
    }
    scheduleDrain(delayNanos);
  }
}
