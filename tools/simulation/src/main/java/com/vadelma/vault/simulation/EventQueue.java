package com.vadelma.vault.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The simulated clock and its pending events. Events of one instant run in submission order. */
public final class EventQueue {
  /** A run that needs more events has a livelock. */
  private final long maxEventCount;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long submittedCount;
  private long executedCount;

  private record Event(long dueNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(dueNanos, other.dueNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  public EventQueue(long maxEventCount) {
    this.maxEventCount = maxEventCount;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the number of the running event, which orders events that share an instant. */
  public long getEventNumber() {
    return executedCount;
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), submittedCount++, task));
  }

  /** Runs events until {@code condition} holds or the timeout passes; returns whether it holds. */
  public boolean runUntil(long timeoutNanos, BooleanSupplier condition) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().dueNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      Event event = events.remove();
      nowNanos = event.dueNanos();
      Invariant.MAKES_PROGRESS.check(++executedCount < maxEventCount, () -> "too many events");
      event.task().run();
    }
    return true;
  }

  public void runFor(long durationNanos) {
    runUntil(durationNanos, () -> false);
  }
}
