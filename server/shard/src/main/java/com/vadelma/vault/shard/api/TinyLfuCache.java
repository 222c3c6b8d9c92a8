package com.vadelma.vault.shard.api;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.vadelma.vault.directory.RecordTag;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A W-TinyLFU cache that the shards of one gateway share. Thread-safe. */
public final class TinyLfuCache implements RecordCache {
  /**
   * One record may take at most the capacity divided by this, so that it cannot evict all others.
   */
  private static final int MAX_RECORD_DIVISOR = 16;

  /**
   * A reservation changes in steps of the capacity divided by this, since a change takes a lock.
   */
  private static final int RESERVATION_STEPS = 64;

  private final Cache<RecordTag, Outcome.Found> cache;
  private final long maxRecordBytes;
  private final long capacityBytes;
  private final AtomicInteger reservationCount = new AtomicInteger();
  private long reservedBytes;

  /** Holds at most {@code capacityBytes} of ids, bodies and media types, less what is reserved. */
  public TinyLfuCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    maxRecordBytes = capacityBytes / MAX_RECORD_DIVISOR;
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .weigher((RecordTag _, Outcome.Found record) -> computeWeight(record))
            .build();
  }

  /**
   * Returns the record's size, but at least its bookkeeping's, which bounds the number of records.
   */
  private static int computeWeight(Outcome.Found record) {
    return Math.max(
        128, record.id().length + record.body().length + record.mediaType().getEncodedSize());
  }

  @Override
  public Outcome.@Nullable Found get(RecordTag tag) {
    return cache.getIfPresent(tag);
  }

  @Override
  public void put(RecordTag tag, Outcome.Found record) {
    if (computeWeight(record) <= maxRecordBytes) {
      cache.put(tag, record);
    } else {
      cache.invalidate(tag);
    }
  }

  @Override
  public void remove(RecordTag tag) {
    cache.invalidate(tag);
  }

  @Override
  public void removeIf(Predicate<RecordTag> filter) {
    cache.asMap().keySet().removeIf(filter);
  }

  @Override
  public Reservation createReservation() {
    reservationCount.incrementAndGet();
    return new PoolReservation();
  }

  private synchronized void addReservedBytes(long change) {
    reservedBytes += change;
    cache.policy().eviction().orElseThrow().setMaximum(Math.max(0, capacityBytes - reservedBytes));
  }

  private final class PoolReservation implements Reservation {
    private long byteLimit;

    @Override
    public long getFairShareBytes() {
      return capacityBytes / Math.max(1, reservationCount.get());
    }

    @Override
    public void setUsedBytes(long byteCount) {
      long stepBytes = capacityBytes / RESERVATION_STEPS;
      if (byteCount > byteLimit || byteCount < byteLimit - 2 * stepBytes) {
        addReservedBytes(byteCount + stepBytes - byteLimit);
        byteLimit = byteCount + stepBytes;
      }
    }

    @Override
    public void cancel() {
      reservationCount.decrementAndGet();
      addReservedBytes(-byteLimit);
      byteLimit = 0;
    }
  }
}
