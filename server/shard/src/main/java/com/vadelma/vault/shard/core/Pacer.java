package com.vadelma.vault.shard.core;

/**
 * Spaces one kind of event by an interval on average. The first event after a pause is due at once,
 * and so is the second.
 */
public final class Pacer {
  private final LeaderContext context;
  private long deadlineNanos;
  private long timerNanos;

  public Pacer(LeaderContext context) {
    this.context = context;
    deadlineNanos = context.nanoTime();
    timerNanos = deadlineNanos;
  }

  /** Returns whether an event is due. If not, the leader looks for work again when it is. */
  public boolean pollDue() {
    return pollDueWithin(0);
  }

  /** Like {@link #pollDue}, for an event that may come {@code earlyNanos} before its time. */
  public boolean pollDueWithin(long earlyNanos) {
    long now = context.nanoTime();
    long dueNanos = deadlineNanos - earlyNanos;
    if (dueNanos - now <= 0) {
      return true;
    }
    if (timerNanos - now <= 0 || dueNanos - timerNanos < 0) {
      timerNanos = dueNanos;
      context.schedule(dueNanos - now, () -> {});
    }
    return false;
  }

  /** Counts an event. The next is due at most one interval from now. */
  public void recordEvent(long intervalNanos) {
    advanceDeadline(intervalNanos, intervalNanos);
  }

  /** Counts an event that may have come early, and then postpones the next by as much. */
  public void recordEarlyEvent(long intervalNanos) {
    advanceDeadline(intervalNanos, 2 * intervalNanos);
  }

  private void advanceDeadline(long intervalNanos, long maxWaitNanos) {
    long now = context.nanoTime();
    deadlineNanos = now + Math.clamp(deadlineNanos + intervalNanos - now, 0, maxWaitNanos);
  }

  /** Counts an event that did not wait for this pacer. The next is due one interval from now. */
  public void restartInterval(long intervalNanos) {
    deadlineNanos = context.nanoTime() + intervalNanos;
  }
}
