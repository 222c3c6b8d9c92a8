package com.vadelma.vault.gateway.http;

import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.shard.api.Requester;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Bounds what one event loop spends on requests that it refuses. Confined to that loop. */
final class OverloadControl {
  static final int MAX_IMMEDIATE_REFUSALS = 50;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LARGE_STORE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Source(int shard, Requester requester) {}

  private final LongSupplier clock;
  private final Map<Source, Long> largeRefusalNanos = new HashMap<>();
  private long intervalStartNanos;
  private int refusalCount;

  OverloadControl(LongSupplier clock) {
    this.clock = clock;
    intervalStartNanos = clock.getAsLong();
  }

  /**
   * Counts a refusal and returns how long to withhold it. The request keeps its connection or
   * stream meanwhile, which slows down the clients that ignore {@code Retry-After}.
   */
  long computeRefusalDelayNanos() {
    long now = clock.getAsLong();
    if (now - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = now;
      refusalCount = 0;
    }
    return ++refusalCount <= MAX_IMMEDIATE_REFUSALS
        ? 0
        : ThreadLocalRandom.current()
            .nextLong(MAX_REFUSAL_DELAY_NANOS / 4, MAX_REFUSAL_DELAY_NANOS);
  }

  /** Notes that {@code shard} had no room for a request with {@code bodyBytes}. */
  void recordShardRefusal(int shard, Requester requester, int bodyBytes) {
    if (bodyBytes > MemoryBudget.MAX_SMALL_BYTES) {
      long now = clock.getAsLong();
      largeRefusalNanos.values().removeIf(nanos -> now - nanos >= LARGE_STORE_BACKOFF_NANOS);
      largeRefusalNanos.put(new Source(shard, requester), now);
    }
  }

  /** Returns false for a large body that {@code shard} would probably refuse after its upload. */
  boolean admitsBody(int shard, Requester requester, long bodyBytes) {
    Long refusalNanos =
        bodyBytes > MemoryBudget.MAX_SMALL_BYTES
            ? largeRefusalNanos.get(new Source(shard, requester))
            : null;
    return refusalNanos == null || clock.getAsLong() - refusalNanos >= LARGE_STORE_BACKOFF_NANOS;
  }
}
