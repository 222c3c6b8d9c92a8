package com.vadelma.vault.shard.records;

import com.vadelma.vault.common.LinearHashTable;
import com.vadelma.vault.directory.RecordTag;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds entries by tag, version and fragment index. No two records of a shard have one version, so
 * the high bits of a tag suffice as the key.
 *
 * <p>A large record has a key for every few fragments, which bounds the entries of one key.
 */
final class EntryIndex {
  private static final int FRAGMENTS_PER_KEY = 8;

  private final LinearHashTable<PooledEntry> entries = new LinearHashTable<>();
  private final Long2ObjectMap<LaterKeys> laterKeysByTag = new Long2ObjectOpenHashMap<>();

  /** Describes the keys of one record after its first. */
  private static final class LaterKeys {
    int entryCount;
    int lastFragmentIndex;
  }

  static long computeKey(RecordTag tag, int fragmentIndex) {
    return tag.high() + fragmentIndex / FRAGMENTS_PER_KEY;
  }

  int size() {
    return entries.size();
  }

  /** Returns a copy of the entries of all versions of {@code tag}. */
  List<PooledEntry> listEntries(RecordTag tag) {
    LaterKeys later = laterKeysByTag.get(tag.high());
    var found = new ArrayList<PooledEntry>();
    for (int index = later == null ? 0 : later.lastFragmentIndex;
        index >= 0;
        index -= FRAGMENTS_PER_KEY) {
      for (var pooled = entries.findFirst(computeKey(tag, index));
          pooled != null;
          pooled = entries.findNext(pooled)) {
        found.add(pooled);
      }
    }
    return found;
  }

  @Nullable PooledEntry findEntry(RecordTag tag, long version, int fragmentIndex) {
    PooledEntry pooled = entries.findFirst(computeKey(tag, fragmentIndex));
    while (pooled != null && (pooled.version != version || pooled.fragmentIndex != fragmentIndex)) {
      pooled = entries.findNext(pooled);
    }
    return pooled;
  }

  /** See {@link LinearHashTable#prefetchKey}. */
  void prefetchEntry(RecordTag tag, int fragmentIndex) {
    entries.prefetchKey(computeKey(tag, fragmentIndex));
  }

  /** Returns false if an entry with the same tag, version and fragment index is present. */
  boolean tryAddEntry(PooledEntry pooled) {
    if (findEntry(pooled.tag, pooled.version, pooled.fragmentIndex) != null) {
      return false;
    }
    entries.addNode(pooled);
    if (pooled.fragmentIndex >= FRAGMENTS_PER_KEY) {
      LaterKeys later = laterKeysByTag.computeIfAbsent(pooled.tag.high(), _ -> new LaterKeys());
      later.entryCount++;
      later.lastFragmentIndex = Math.max(later.lastFragmentIndex, pooled.fragmentIndex);
    }
    return true;
  }

  /** Removes {@code pooled}, which must be present. */
  void removeEntry(PooledEntry pooled) {
    entries.removeNode(pooled);
    if (pooled.fragmentIndex >= FRAGMENTS_PER_KEY
        && --Objects.requireNonNull(laterKeysByTag.get(pooled.tag.high())).entryCount == 0) {
      laterKeysByTag.remove(pooled.tag.high());
    }
  }
}
