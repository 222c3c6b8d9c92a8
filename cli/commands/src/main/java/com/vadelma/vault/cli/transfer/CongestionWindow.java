package com.vadelma.vault.cli.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the operations in flight, so that they wait here and not in a shard's queue, which refuses
 * them after 0.75 s. The limit doubles in each round trip until the first delay, and then follows
 * the latency. Thread-safe.
 */
final class CongestionWindow {
  private static final int MIN_SIZE = 32;
  private static final int INITIAL_SIZE = 128;
  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(300);
  private static final double DECREASE_FACTOR = 0.7;

  /** The growth for each timely answer after the first delay: a tenth for each round trip. */
  private static final double INCREASE = 0.1;

  private final LongSupplier clock;
  private final ArrayDeque<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private double size = INITIAL_SIZE;
  private int runningCount;
  private long minLatencyNanos = Long.MAX_VALUE;
  private boolean hasDecreased;
  private long decreaseNanos;
  private boolean isStarting;

  CongestionWindow(LongSupplier clock) {
    this.clock = clock;
  }

  /** Starts {@code operation} when the window has room, in order. Does not block. */
  <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
    var permit = new CompletableFuture<Boolean>();
    CompletableFuture<T> result =
        permit
            .thenApply(_ -> clock.getAsLong())
            .thenCompose(
                startNanos ->
                    permit
                        .thenCompose(_ -> operation.get())
                        .whenComplete(
                            (_, failure) -> finishOperation(startNanos, failure == null)));
    synchronized (this) {
      waiters.add(permit);
    }
    startOperations();
    return result;
  }

  private void finishOperation(long startNanos, boolean isSuccess) {
    recordLatency(startNanos, isSuccess);
    startOperations();
  }

  private synchronized void recordLatency(long startNanos, boolean isSuccess) {
    runningCount--;
    long now = clock.getAsLong();
    long latencyNanos = now - startNanos;
    if (isSuccess) {
      minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    }
    if (latencyNanos - minLatencyNanos <= TARGET_QUEUE_NANOS) {
      size += waiters.isEmpty() ? 0 : hasDecreased ? INCREASE : 1;
    } else if (!hasDecreased || startNanos - decreaseNanos > 0) {
      // An operation that began before the last decrease says nothing about the new size.
      size = Math.max(MIN_SIZE, DECREASE_FACTOR * size);
      hasDecreased = true;
      decreaseNanos = now;
    }
  }

  /** One thread at a time starts them, so that operations that fail at once nest no calls. */
  private void startOperations() {
    synchronized (this) {
      if (isStarting) {
        return;
      }
      isStarting = true;
    }
    for (var permits = takePermits(); !permits.isEmpty(); permits = takePermits()) {
      permits.forEach(permit -> permit.complete(true));
    }
  }

  private synchronized List<CompletableFuture<Boolean>> takePermits() {
    List<CompletableFuture<Boolean>> permits = new ArrayList<>();
    for (; runningCount < size && !waiters.isEmpty(); runningCount++) {
      permits.add(waiters.remove());
    }
    isStarting = !permits.isEmpty();
    return permits;
  }
}
