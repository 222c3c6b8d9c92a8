package com.vadelma.vault.provider;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The live shares whose last read failed with an I/O error. Such an error does not show that their
 * bytes are lost. Guarded by the lock of the {@link Catalog}.
 */
final class UnreadableShares {
  /** The least recently retried chunk first. */
  private final SequencedMap<Chunk, BitSet> indexesByChunk = new LinkedHashMap<>();

  boolean containsShare(ShareLocation location) {
    BitSet indexes = indexesByChunk.get(location.chunk());
    return indexes != null && indexes.get(location.index());
  }

  /** Returns whether {@code location} was absent. */
  boolean addShare(ShareLocation location) {
    if (containsShare(location)) {
      return false;
    }
    indexesByChunk.computeIfAbsent(location.chunk(), _ -> new BitSet()).set(location.index());
    location.chunk().segment.addUnreadableShares(1);
    return true;
  }

  /** Returns whether {@code location} was present. */
  boolean removeShare(ShareLocation location) {
    BitSet indexes = indexesByChunk.get(location.chunk());
    if (indexes == null || !indexes.get(location.index())) {
      return false;
    }
    indexes.clear(location.index());
    if (indexes.isEmpty()) {
      indexesByChunk.remove(location.chunk());
    }
    location.chunk().segment.addUnreadableShares(-1);
    return true;
  }

  /** Returns the shares of each chunk in turn, or an empty list if there are none. */
  List<ShareLocation> listSharesOfNextChunk() {
    Map.Entry<Chunk, BitSet> next = indexesByChunk.firstEntry();
    if (next == null) {
      return List.of();
    }
    indexesByChunk.putLast(next.getKey(), next.getValue());
    return listShares(next.getKey());
  }

  List<ShareLocation> listShares(Chunk chunk) {
    BitSet indexes = indexesByChunk.get(chunk);
    return indexes == null
        ? List.of()
        : indexes.stream().mapToObj(index -> new ShareLocation(chunk, index)).toList();
  }
}
