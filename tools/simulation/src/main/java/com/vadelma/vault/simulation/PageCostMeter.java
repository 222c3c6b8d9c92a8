package com.vadelma.vault.simulation;

import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Sums a shard's counters, and attributes each relocated byte to the read that retired it. */
final class PageCostMeter implements ShardMetrics, ShardObserver {
  /** What is counted in addition to {@link ShardMetrics.Counter}. */
  enum Quantity {
    OPERATIONS,
    FAILED_OPERATIONS,
    FAILED_PRECONDITIONS,
    /** The entries of all stores that clients sent, written or not. */
    SUBMITTED_BYTES,
    /** The entries that a fetch missed. */
    REQUESTED_BYTES,
    /** The other live entries in the pages of misses. */
    COLOCATED_BYTES,
    /** The live entries in cover reads, page groups included. */
    COVER_BYTES,
    SWEPT_BYTES,
    STORED_SLOTS,
    LIVE_BYTES
  }

  private record EntryKey(long version, int fragmentIndex) {}

  private record Relocation(Quantity cause, int byteCount) {}

  private final Map<EntryKey, Relocation> pooledEntries = new HashMap<>();
  private final Map<Enum<?>, Long> totals = new HashMap<>();
  private final Map<Long, List<EntryTruth>> unreadPages = new HashMap<>();
  private final Supplier<RecordTable> records;
  private final int fragmentCapacity;
  private final int entryOverheadBytes;

  PageCostMeter(Supplier<RecordTable> records, int pageBytes, int idLength) {
    this.records = records;
    fragmentCapacity = PageCodec.getFragmentCapacity(pageBytes, idLength);
    entryOverheadBytes = PageCodec.getCapacity(pageBytes) - fragmentCapacity;
  }

  /** Returns the totals since the last call. */
  Map<Enum<?>, Long> takeTotals() {
    Map<Enum<?>, Long> copy = Map.copyOf(totals);
    totals.clear();
    return copy;
  }

  @Override
  public void addCount(Counter counter, long amount) {
    totals.merge(counter, amount, Long::sum);
  }

  void addQuantity(Quantity quantity, long amount) {
    totals.merge(quantity, amount, Long::sum);
  }

  void onStoreSubmitted(int size) {
    long entryCount = Math.max(1, Math.ceilDiv(size, fragmentCapacity));
    addQuantity(Quantity.SUBMITTED_BYTES, size + entryCount * entryOverheadBytes);
  }

  @Override
  public void onPageWritten(int shard, PagePlacement page, List<EntryTruth> entries) {
    unreadPages.put(page.slot(), entries);
    for (EntryTruth entry : entries) {
      Relocation relocation = entry.relocated() ? pooledEntries.remove(toKey(entry)) : null;
      if (relocation != null) {
        addQuantity(relocation.cause(), relocation.byteCount());
      }
    }
  }

  @Override
  public void onPageRead(int shard, long slot, List<RecordTag> requestedTags, boolean swept) {
    Quantity unrequestedCause =
        swept
            ? Quantity.SWEPT_BYTES
            : requestedTags.isEmpty() ? Quantity.COVER_BYTES : Quantity.COLOCATED_BYTES;
    for (EntryTruth entry :
        Objects.requireNonNullElse(unreadPages.remove(slot), List.<EntryTruth>of())) {
      RecordLocation location = records.get().findRecord(entry.tag());
      if (location != null && location.version() == entry.version()) {
        Quantity cause =
            requestedTags.contains(entry.tag()) ? Quantity.REQUESTED_BYTES : unrequestedCause;
        int dataBytes =
            Math.min(fragmentCapacity, location.size() - entry.fragmentIndex() * fragmentCapacity);
        pooledEntries.put(toKey(entry), new Relocation(cause, entryOverheadBytes + dataBytes));
      }
    }
  }

  private static EntryKey toKey(EntryTruth entry) {
    return new EntryKey(entry.version(), entry.fragmentIndex());
  }
}
