package com.vadelma.vault.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Collects a {@link History}. Thread-safe. */
public final class HistoryRecorder {
  private final long seed;
  private final LongSupplier clock;
  private final long originNanos;
  private final List<History.Event> events = new ArrayList<>();
  private final List<History.Outage> outages = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();

  /** Takes times from {@code clock}, in monotonic nanoseconds. */
  public HistoryRecorder(long seed, LongSupplier clock) {
    this.seed = seed;
    this.clock = clock;
    originNanos = clock.getAsLong();
  }

  public long getElapsedNanos() {
    return clock.getAsLong() - originNanos;
  }

  /** Records a call that ends now. */
  public synchronized void recordCall(long startNanos, Invocation invocation, Answer answer) {
    calls.add(new Call(startNanos, getElapsedNanos(), invocation, answer));
  }

  public synchronized void recordEvent(String description) {
    events.add(new History.Event(getElapsedNanos(), description));
  }

  /** Records an outage that ends now. Call it before the provider can receive requests again. */
  public synchronized void recordOutage(long startNanos) {
    outages.add(new History.Outage(startNanos, getElapsedNanos()));
  }

  public synchronized History getHistory() {
    return new History(
        History.FORMAT_VERSION,
        seed,
        List.copyOf(events),
        List.copyOf(outages),
        List.copyOf(calls));
  }
}
