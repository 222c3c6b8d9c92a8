package com.vadelma.vault.shard.records;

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
 *
 * <p>The entries of a key form a chain through {@link PooledEntry#nextInChain}, so a lookup visits
 * no other object. A large record has a key for every few fragments, which bounds the chains.
 */
final class EntryIndex {
  /** Each segment resizes by itself, so no insertion rehashes the whole index. */
  private static final int SEGMENT_COUNT = 256;

  private static final int FRAGMENTS_PER_CHAIN = 8;

  private final List<Long2ObjectMap<PooledEntry>> segments =
      Stream.<Long2ObjectMap<PooledEntry>>generate(Long2ObjectOpenHashMap::new)
          .limit(SEGMENT_COUNT)
          .toList();

  private final Long2ObjectMap<LaterChains> laterChainsByTag = new Long2ObjectOpenHashMap<>();
  private int size;

  /** Describes the chains of one record after its first. */
  private static final class LaterChains {
    int entryCount;
    int lastChain;
  }

  int size() {
    return size;
  }

  /** Returns a copy of the entries of all versions of {@code tag}. */
  List<PooledEntry> listEntries(RecordTag tag) {
    LaterChains later = laterChainsByTag.get(tag.high());
    var entries = new ArrayList<PooledEntry>();
    for (int chain = later == null ? 0 : later.lastChain; chain >= 0; chain--) {
      for (var pooled = findHead(tag, chain); pooled != null; pooled = pooled.nextInChain) {
        entries.add(pooled);
      }
    }
    return entries;
  }

  @Nullable PooledEntry findEntry(RecordTag tag, long version, int fragmentIndex) {
    PooledEntry pooled = findHead(tag, fragmentIndex / FRAGMENTS_PER_CHAIN);
    while (pooled != null && (pooled.version != version || pooled.fragmentIndex != fragmentIndex)) {
      pooled = pooled.nextInChain;
    }
    return pooled;
  }

  /** Returns false if an entry with the same tag, version and fragment index is present. */
  boolean tryAddEntry(PooledEntry pooled) {
    if (findEntry(pooled.tag, pooled.version, pooled.fragmentIndex) != null) {
      return false;
    }
    int chain = pooled.fragmentIndex / FRAGMENTS_PER_CHAIN;
    pooled.nextInChain = getSegment(pooled.tag).put(pooled.tag.high() + chain, pooled);
    if (chain > 0) {
      LaterChains later =
          laterChainsByTag.computeIfAbsent(pooled.tag.high(), _ -> new LaterChains());
      later.entryCount++;
      later.lastChain = Math.max(later.lastChain, chain);
    }
    size++;
    return true;
  }

  /** Removes {@code pooled}, which must be present. */
  void removeEntry(PooledEntry pooled) {
    int chain = pooled.fragmentIndex / FRAGMENTS_PER_CHAIN;
    PooledEntry previous = Objects.requireNonNull(findHead(pooled.tag, chain));
    if (!previous.equals(pooled)) {
      while (!pooled.equals(previous.nextInChain)) {
        previous = Objects.requireNonNull(previous.nextInChain);
      }
      previous.nextInChain = pooled.nextInChain;
    } else if (pooled.nextInChain != null) {
      getSegment(pooled.tag).put(pooled.tag.high() + chain, pooled.nextInChain);
    } else {
      getSegment(pooled.tag).remove(pooled.tag.high() + chain);
    }
    if (chain > 0
        && --Objects.requireNonNull(laterChainsByTag.get(pooled.tag.high())).entryCount == 0) {
      laterChainsByTag.remove(pooled.tag.high());
    }
    size--;
  }

  private @Nullable PooledEntry findHead(RecordTag tag, int chain) {
    return getSegment(tag).get(tag.high() + chain);
  }

  private Long2ObjectMap<PooledEntry> getSegment(RecordTag tag) {
    return segments.get(Math.floorMod(tag.low(), SEGMENT_COUNT));
  }
}
