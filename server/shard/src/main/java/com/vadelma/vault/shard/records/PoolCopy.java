package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live entries of retired pages that one replica has in memory, by page. On a leader they share
 * their bodies with the shuffle pool; a successor receives them from its leader. Each is removed
 * when the applied state no longer names it. Used on the shard thread only.
 *
 * <p>The pages that the current stream has not sent are at the head of each partition, so the
 * stream needs no buffer, and a new stream id marks all pages as unsent in constant time.
 */
public final class PoolCopy {
  /** Bounds the time in which one hash table grows. */
  private static final int PARTITION_COUNT = 64;

  private List<Long2ObjectLinkedOpenHashMap<Page>> partitions = createPartitions();
  private long coveredSlot = Slots.NONE;

  /** An entry that is live in the page {@code sourceSlot}. */
  public record Entry(RecordTag tag, PageEntry body, long sourceSlot) {
    public boolean isLive(RecordTable records) {
      return records.findEntrySlot(tag, body.version(), body.fragmentIndex()) == sourceSlot;
    }
  }

  private static final class Page {
    private final List<Entry> entries = new ArrayList<>(1);

    /** 0 until a stream has sent all of {@link #entries}. */
    private long sentStreamId;

    /** A version is unique within a page. */
    int findIndex(long version, int fragmentIndex) {
      for (int index = 0; index < entries.size(); index++) {
        PageEntry body = entries.get(index).body();
        if (body.version() == version && body.fragmentIndex() == fragmentIndex) {
          return index;
        }
      }
      return -1;
    }
  }

  private static List<Long2ObjectLinkedOpenHashMap<Page>> createPartitions() {
    return Stream.generate(Long2ObjectLinkedOpenHashMap<Page>::new).limit(PARTITION_COUNT).toList();
  }

  /** Scans the whole copy, for checkers. */
  public Stream<Entry> streamEntries() {
    return partitions.stream()
        .flatMap(partition -> partition.values().stream())
        .flatMap(page -> page.entries.stream());
  }

  /**
   * Returns the page of the window up to which no live entry is missing, or {@link Slots#NONE}. It
   * depends on which reads have ended, and not on which pages are live.
   */
  public long getCoveredSlot() {
    return coveredSlot;
  }

  void setCoveredSlot(long slot) {
    coveredSlot = slot;
  }

  /** Do not modify the list. */
  List<Entry> getEntries(long slot) {
    Page page = getPartition(slot).get(slot);
    return page == null ? List.of() : page.entries;
  }

  @Nullable PageEntry findEntry(long slot, RecordTag tag, long version, int fragmentIndex) {
    Page page = getPartition(slot).get(slot);
    int index = page == null ? -1 : page.findIndex(version, fragmentIndex);
    return page != null && index >= 0 && page.entries.get(index).tag().equals(tag)
        ? page.entries.get(index).body()
        : null;
  }

  /** Adds an entry that is live in the applied state, unless it is present. */
  void addEntry(Entry entry) {
    Long2ObjectLinkedOpenHashMap<Page> partition = getPartition(entry.sourceSlot());
    Page page = partition.computeIfAbsent(entry.sourceSlot(), _ -> new Page());
    if (page.findIndex(entry.body().version(), entry.body().fragmentIndex()) < 0) {
      page.entries.add(entry);
      page.sentStreamId = 0;
      partition.getAndMoveToFirst(entry.sourceSlot());
    }
  }

  @Nullable Entry removeEntry(long slot, long version, int fragmentIndex) {
    Page page = getPartition(slot).get(slot);
    int index = page == null ? -1 : page.findIndex(version, fragmentIndex);
    if (page == null || index < 0) {
      return null;
    }
    if (page.entries.size() == 1) {
      getPartition(slot).remove(slot);
    }
    return page.entries.remove(index);
  }

  /**
   * Adds the pages that {@code streamId} has not sent to {@code output}, until it has {@code
   * maxEntries} or {@code maxBytes}. Returns whether any are left.
   */
  boolean takeUnsentEntries(long streamId, int maxEntries, int maxBytes, List<Entry> output) {
    int byteCount = 0;
    for (Long2ObjectLinkedOpenHashMap<Page> partition : partitions) {
      while (!partition.isEmpty()
          && partition.get(partition.firstLongKey()).sentStreamId != streamId) {
        if (output.size() >= maxEntries || byteCount >= maxBytes) {
          return true;
        }
        Page page = partition.getAndMoveToLast(partition.firstLongKey());
        page.sentStreamId = streamId;
        for (Entry entry : page.entries) {
          output.add(entry);
          byteCount += entry.body().getEncodedSize();
        }
      }
    }
    return false;
  }

  /** Removes everything, in constant time. */
  void clear() {
    partitions = createPartitions();
    coveredSlot = Slots.NONE;
  }

  private Long2ObjectLinkedOpenHashMap<Page> getPartition(long slot) {
    return partitions.get(Math.floorMod(slot, PARTITION_COUNT));
  }
}
