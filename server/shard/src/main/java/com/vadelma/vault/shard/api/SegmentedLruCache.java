package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.RecordTag;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cache of one shard replica. Confined to the shard thread.
 *
 * <p>A record enters the probationary segment, and its second use moves it to the protected one. A
 * scan therefore replaces only the former. There is no admission filter, because one rejects a
 * working set that moves; see journal/record-cache.md.
 */
public final class SegmentedLruCache implements RecordCache {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentedLruCache.class);

  /** One record may take at most the memory divided by this, so that it cannot evict all others. */
  private static final int MAX_RECORD_DIVISOR = 16;

  private static final double PROTECTED_FRACTION = 0.5;

  /** The size of a record's bookkeeping. As a least weight, it bounds the number of records. */
  private static final int MIN_WEIGHT = 128;

  /**
   * A cache that has lost much memory demotes or evicts this many records per call until it fits.
   */
  private static final int MAX_EVICTIONS_PER_CALL = 2048;

  private final CacheMemory memory;
  private Segment probationary = new Segment();
  private Segment protectedSegment = new Segment();
  private long poolBytes;
  private long liveBytes;

  /** Holds ids, bodies and media types in what the shuffle pool leaves of {@code memory}. */
  public SegmentedLruCache(CacheMemory memory) {
    this.memory = memory;
  }

  /** Creates a cache that shares {@code capacityBytes} with no other shard. */
  public SegmentedLruCache(long capacityBytes) {
    this(new CacheMemory(capacityBytes));
  }

  private static int computeWeight(Outcome.Found record) {
    return Math.max(
        MIN_WEIGHT,
        record.id().length + record.body().length + record.mediaType().getEncodedSize());
  }

  @Override
  public Outcome.@Nullable Found get(RecordTag tag) {
    Outcome.Found record = takeRecord(tag);
    if (record != null) {
      protectedSegment.addRecord(tag, record);
    }
    return record;
  }

  @Override
  public void put(RecordTag tag, Outcome.Found record) {
    Segment segment = takeRecord(tag) == null ? probationary : protectedSegment;
    if (computeWeight(record) <= memory.getFairShareBytes(liveBytes) / MAX_RECORD_DIVISOR) {
      segment.addRecord(tag, record);
      evictRecords();
    }
  }

  @Override
  public void remove(RecordTag tag) {
    takeRecord(tag);
  }

  @Override
  public void clear() {
    probationary = new Segment();
    protectedSegment = new Segment();
  }

  private Outcome.@Nullable Found takeRecord(RecordTag tag) {
    Outcome.Found record = protectedSegment.removeRecord(tag);
    return record != null ? record : probationary.removeRecord(tag);
  }

  private void evictRecords() {
    long capacityBytes = Math.max(0, memory.getFairShareBytes(liveBytes) - poolBytes);
    for (int count = 0; count < MAX_EVICTIONS_PER_CALL; count++) {
      if (protectedSegment.weight > PROTECTED_FRACTION * capacityBytes) {
        var oldest = protectedSegment.removeOldest();
        probationary.addRecord(oldest.getKey(), oldest.getValue());
      } else if (probationary.weight + protectedSegment.weight > capacityBytes) {
        probationary.removeOldest();
      } else {
        return;
      }
    }
  }

  @Override
  public Reservation createReservation() {
    memory.addLeader();
    return new PoolReservation();
  }

  private final class PoolReservation implements Reservation {
    private boolean hasWarned;

    @Override
    public void setLiveBytes(long byteCount) {
      liveBytes = byteCount;
      long neededMib = CacheMemory.computeNeededBytes(liveBytes) >> 20;
      if (!hasWarned && getFairShareBytes() >> 20 < neededMib * 3 / 4) {
        hasWarned = true;
        LOG.warn(
            "A shard has {} MiB for its cache and shuffle pool and needs {} MiB, so providers can"
                + " confirm more fetches. Remove or raise cache_mib; without it, raise the heap.",
            getFairShareBytes() >> 20,
            neededMib);
      }
    }

    @Override
    public long getFairShareBytes() {
      return memory.getFairShareBytes(liveBytes);
    }

    @Override
    public void setUsedBytes(long byteCount) {
      poolBytes = byteCount;
      evictRecords();
    }

    @Override
    public void cancel() {
      memory.removeLeader();
      poolBytes = 0;
    }
  }

  /** Records in the order of their last use. */
  private static final class Segment {
    private final SequencedMap<RecordTag, Outcome.Found> records = new LinkedHashMap<>();
    private long weight;

    void addRecord(RecordTag tag, Outcome.Found record) {
      records.put(tag, record);
      weight += computeWeight(record);
    }

    Outcome.@Nullable Found removeRecord(RecordTag tag) {
      Outcome.Found record = records.remove(tag);
      weight -= record == null ? 0 : computeWeight(record);
      return record;
    }

    Map.Entry<RecordTag, Outcome.Found> removeOldest() {
      var oldest = records.pollFirstEntry();
      weight -= computeWeight(oldest.getValue());
      return oldest;
    }
  }
}
