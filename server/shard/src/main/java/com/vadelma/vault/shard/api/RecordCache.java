package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.RecordTag;
import org.jspecify.annotations.Nullable;

/**
 * One shard's cache of records, which shares its memory with the shuffle pool. The shard compares
 * each hit's version with the directory.
 */
public interface RecordCache {
  /** The part of the cache's memory that one shuffle pool uses. */
  interface Reservation {
    /** Returns the bytes that the cache and the pool may hold together. */
    long getFairShareBytes();

    /** Sets the size of the shard's live entries, which the fair share may follow. */
    void setLiveBytes(long byteCount);

    /** Shrinks or grows the cache, so that it leaves {@code byteCount} bytes to the pool. */
    void setUsedBytes(long byteCount);

    void cancel();
  }

  Reservation createReservation();

  Outcome.@Nullable Found get(RecordTag tag);

  /** Starts to load what {@link #get} reads into the processor's cache. */
  default void prefetch(RecordTag tag) {}

  void put(RecordTag tag, Outcome.Found record);

  void remove(RecordTag tag);

  /** Removes all records, in constant time. */
  void clear();
}
