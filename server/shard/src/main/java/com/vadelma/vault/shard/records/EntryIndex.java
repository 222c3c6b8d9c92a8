package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordTag;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds entries by tag, version and fragment index. No two records of a shard have one version, so
 * the high bits of a tag suffice as the key.
 */
final class EntryIndex {
  /** Each segment resizes by itself, so no insertion rehashes the whole index. */
  private static final int SEGMENT_COUNT = 256;

  /** The entries of each record, sorted by version and fragment index. */
  private final List<Long2ObjectMap<List<PooledEntry>>> segments =
      Stream.<Long2ObjectMap<List<PooledEntry>>>generate(Long2ObjectOpenHashMap::new)
          .limit(SEGMENT_COUNT)
          .toList();

  private int size;

  int size() {
    return size;
  }

  /** Returns a copy of the entries of all versions of {@code tag}. */
  List<PooledEntry> listEntries(RecordTag tag) {
    return List.copyOf(getSegment(tag).getOrDefault(tag.high(), List.of()));
  }

  @Nullable PooledEntry findEntry(RecordTag tag, long version, int fragmentIndex) {
    List<PooledEntry> entries = getSegment(tag).getOrDefault(tag.high(), List.of());
    int index = searchEntries(entries, version, fragmentIndex);
    return index < 0 ? null : entries.get(index);
  }

  /** Returns false if an entry with the same tag, version and fragment index is present. */
  boolean tryAddEntry(PooledEntry pooled) {
    List<PooledEntry> entries =
        getSegment(pooled.tag).computeIfAbsent(pooled.tag.high(), _ -> new ArrayList<>(1));
    int index = searchEntries(entries, pooled.entry.version(), pooled.entry.fragmentIndex());
    if (index >= 0) {
      return false;
    }
    entries.add(-index - 1, pooled);
    size++;
    return true;
  }

  /** Removes {@code pooled}, which must be present. */
  void removeEntry(PooledEntry pooled) {
    Long2ObjectMap<List<PooledEntry>> segment = getSegment(pooled.tag);
    List<PooledEntry> entries = Objects.requireNonNull(segment.get(pooled.tag.high()));
    entries.remove(searchEntries(entries, pooled.entry.version(), pooled.entry.fragmentIndex()));
    if (entries.isEmpty()) {
      segment.remove(pooled.tag.high());
    }
    size--;
  }

  private Long2ObjectMap<List<PooledEntry>> getSegment(RecordTag tag) {
    return segments.get(Math.floorMod(tag.low(), SEGMENT_COUNT));
  }

  /** Returns the entry's index, or -1 minus the index at which it would be inserted. */
  private int searchEntries(List<PooledEntry> entries, long version, int fragmentIndex) {
    int start = 0;
    int end = entries.size();
    while (start < end) {
      int middle = (start + end) >>> 1;
      PageEntry entry = entries.get(middle).entry;
      int order =
          entry.version() == version
              ? Integer.compare(entry.fragmentIndex(), fragmentIndex)
              : Long.compare(entry.version(), version);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return -start - 1;
  }
}
