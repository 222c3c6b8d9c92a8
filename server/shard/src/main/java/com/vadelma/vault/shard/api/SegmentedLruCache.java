package com.vadelma.vault.shard.api;

import com.vadelma.vault.common.LinearHashTable;
import com.vadelma.vault.directory.RecordTag;
import java.util.Objects;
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
  private LinearHashTable<CachedRecord> records = new LinearHashTable<>();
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
    CachedRecord cached = findRecord(tag);
    if (cached == null) {
      return null;
    }
    moveRecord(cached, protectedSegment);
    return cached.record;
  }

  @Override
  public void prefetch(RecordTag tag) {
    records.prefetchKey(tag.high());
  }

  @Override
  public void put(RecordTag tag, Outcome.Found record) {
    Segment segment = tryRemoveRecord(tag) ? protectedSegment : probationary;
    var cached = new CachedRecord(tag, record, segment);
    if (cached.weight <= memory.getFairShareBytes(liveBytes) / MAX_RECORD_DIVISOR) {
      records.addNode(cached);
      segment.appendRecord(cached);
      evictRecords();
    }
  }

  @Override
  public void remove(RecordTag tag) {
    tryRemoveRecord(tag);
  }

  @Override
  public void clear() {
    records = new LinearHashTable<>();
    probationary = new Segment();
    protectedSegment = new Segment();
  }

  private @Nullable CachedRecord findRecord(RecordTag tag) {
    CachedRecord cached = records.findFirst(tag.high());
    while (cached != null && cached.tagLow != tag.low()) {
      cached = records.findNext(cached);
    }
    return cached;
  }

  private boolean tryRemoveRecord(RecordTag tag) {
    CachedRecord cached = findRecord(tag);
    if (cached != null) {
      removeRecord(cached);
    }
    return cached != null;
  }

  private void removeRecord(CachedRecord cached) {
    records.removeNode(cached);
    cached.segment.unlinkRecord(cached);
  }

  private static void moveRecord(CachedRecord cached, Segment target) {
    cached.segment.unlinkRecord(cached);
    cached.segment = target;
    target.appendRecord(cached);
  }

  private void evictRecords() {
    long capacityBytes = Math.max(0, memory.getFairShareBytes(liveBytes) - poolBytes);
    for (int count = 0; count < MAX_EVICTIONS_PER_CALL; count++) {
      if (protectedSegment.weight > PROTECTED_FRACTION * capacityBytes) {
        moveRecord(protectedSegment.getOldest(), probationary);
      } else if (probationary.weight + protectedSegment.weight > capacityBytes) {
        removeRecord(probationary.getOldest());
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

  private static final class CachedRecord extends LinearHashTable.Node<CachedRecord> {
    private final int tagLow;
    private final int weight;
    private final Outcome.Found record;
    private Segment segment;
    private @Nullable CachedRecord older;
    private @Nullable CachedRecord newer;

    CachedRecord(RecordTag tag, Outcome.Found record, Segment segment) {
      super(tag.high());
      tagLow = tag.low();
      weight = computeWeight(record);
      this.record = record;
      this.segment = segment;
    }
  }

  /** Records in the order of their last use. */
  private static final class Segment {
    private @Nullable CachedRecord oldest;
    private @Nullable CachedRecord newest;
    private long weight;

    CachedRecord getOldest() {
      return Objects.requireNonNull(oldest, "oldest record");
    }

    void appendRecord(CachedRecord cached) {
      linkRecords(newest, cached);
      linkRecords(cached, null);
      weight += cached.weight;
    }

    void unlinkRecord(CachedRecord cached) {
      linkRecords(cached.older, cached.newer);
      weight -= cached.weight;
    }

    /** Makes two records adjacent. Null stands for an end of the list. */
    private void linkRecords(@Nullable CachedRecord older, @Nullable CachedRecord newer) {
      if (older == null) {
        oldest = newer;
      } else {
        older.newer = newer;
      }
      if (newer == null) {
        newest = older;
      } else {
        newer.older = older;
      }
    }
  }
}
