package com.vadelma.vault.shard.api;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a gateway's memory for caches among its leaders. Thread-safe.
 *
 * <p>A smaller cache shortens the eviction period, so the memory follows the size of each shard,
 * within a minimum and a maximum that the leaders share equally.
 */
public final class CacheMemory {
  /** Of the bytes of a shard's entries, which is 5% of its bodies at a mean of 2 KB. */
  private static final double LIVE_BYTES_FRACTION = 0.048;

  /** The rest of the heap holds directories, requests and the garbage collector's headroom. */
  private static final int HEAP_DIVISOR = 4;

  private final long minBytes;
  private final long maxBytes;
  private final AtomicInteger leaderCount = new AtomicInteger();

  /** Creates a memory of fixed size. */
  public CacheMemory(long capacityBytes) {
    this(capacityBytes, capacityBytes);
  }

  private CacheMemory(long minBytes, long maxBytes) {
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
  }

  /** Creates a memory that grows with the shards from {@code minBytes} to a quarter of the heap. */
  public static CacheMemory createGrowing(long minBytes, long heapBytes) {
    return new CacheMemory(minBytes, Math.max(minBytes, heapBytes / HEAP_DIVISOR));
  }

  /** Returns the memory that a shard of {@code liveBytes} gets by default. */
  static long computeNeededBytes(long liveBytes) {
    return (long) (LIVE_BYTES_FRACTION * liveBytes);
  }

  public void addLeader() {
    leaderCount.incrementAndGet();
  }

  public void removeLeader() {
    leaderCount.decrementAndGet();
  }

  /** Returns the bytes that the cache of a shard of {@code liveBytes} may hold. */
  public long getFairShareBytes(long liveBytes) {
    int count = Math.max(1, leaderCount.get());
    return Math.clamp(computeNeededBytes(liveBytes), minBytes / count, maxBytes / count);
  }
}
