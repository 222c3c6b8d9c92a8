package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.RecordTag;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of records, which shares its memory with the shuffle pools. The shard compares
 * each hit's version with the directory.
 */
public interface RecordCache {
  /** The part of the cache's memory that one shuffle pool uses. */
  interface Reservation {
    /** Returns the cache's capacity, divided by the number of reservations. */
    long getFairShareBytes();

    /** Shrinks or grows the cache, so that it leaves {@code byteCount} bytes to the pool. */
    void setUsedBytes(long byteCount);

    void cancel();
  }

  Reservation createReservation();

  Outcome.@Nullable Found get(RecordTag tag);

  void put(RecordTag tag, Outcome.Found record);

  void remove(RecordTag tag);

  /** Removes the records whose tag matches {@code filter}. Scans the whole cache. */
  void removeIf(Predicate<RecordTag> filter);
}
