package com.vadelma.vault.shard.api;

import java.util.concurrent.atomic.AtomicInteger;

/** Divides a gateway's memory for caches and shuffle pools among its leaders. Thread-safe. */
public final class CacheMemory {
  private final long capacityBytes;
  private final AtomicInteger leaderCount = new AtomicInteger();

  public CacheMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void addLeader() {
    leaderCount.incrementAndGet();
  }

  void removeLeader() {
    leaderCount.decrementAndGet();
  }

  /** Returns the bytes that one leader's cache and shuffle pool may hold together. */
  long getFairShareBytes() {
    return capacityBytes / Math.max(1, leaderCount.get());
  }
}
