package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.longs.LongHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps labels to share locations without an object per share. Not thread-safe, even for lookups.
 *
 * <p>A key is 32 bits of the label's hash and a 32-bit reference, a chunk id and an index in the
 * chunk. Probing and rehashing need only the hash; the label that the chunk holds anyway settles a
 * match. A share costs 20 bytes in its chunk and 16 to 32 here. There are many tables so that a
 * rehash moves few labels at a time.
 */
final class LabelIndex {
  private static final int TABLE_BITS = 8;
  private static final int ABSENT = 0;

  /** The reference that stands for {@link #queriedLabel}. */
  private static final int QUERY = -1;

  private static final int MAX_CHUNK_ID = (QUERY >>> Chunk.INDEX_BITS) - 1;

  private final Long2IntMap[] tables = new Long2IntMap[1 << TABLE_BITS];
  private final List<@Nullable Chunk> chunksById = new ArrayList<>();
  private final IntArrayList freeChunkIds = new IntArrayList();
  private Label queriedLabel = new Label(0, 0);

  LabelIndex() {
    // Id 0 stays unused, so that no reference equals ABSENT.
    chunksById.add(null);
    var strategy = new LabelStrategy();
    Arrays.setAll(tables, _ -> new Long2IntOpenCustomHashMap(0, strategy));
  }

  void registerChunk(Chunk chunk) {
    if (freeChunkIds.isEmpty()) {
      freeChunkIds.add(Objects.checkIndex(chunksById.size(), MAX_CHUNK_ID));
      chunksById.add(null);
    }
    chunk.id = freeChunkIds.popInt();
    chunksById.set(chunk.id, chunk);
  }

  /** Frees the id of a chunk that no label refers to. */
  void unregisterChunk(Chunk chunk) {
    chunksById.set(chunk.id, null);
    freeChunkIds.add(chunk.id);
  }

  /** Returns the registered chunk with the least id above {@code chunkId}. */
  @Nullable Chunk findChunkAfter(int chunkId) {
    for (int id = chunkId + 1; id < chunksById.size(); id++) {
      if (chunksById.get(id) != null) {
        return chunksById.get(id);
      }
    }
    return null;
  }

  @Nullable ShareLocation find(Label label) {
    int reference = selectTable(label).get(createKey(label, QUERY));
    return reference == ABSENT ? null : resolveReference(reference);
  }

  /** Adds a share whose label is absent and whose chunk is registered. */
  void add(ShareLocation location) {
    int reference = (location.chunk().id << Chunk.INDEX_BITS) | location.index();
    selectTable(location.getLabel()).put(createKey(location.getLabel(), reference), reference);
  }

  void remove(Label label) {
    selectTable(label).remove(createKey(label, QUERY));
  }

  private static long createKey(Label label, int reference) {
    return computeHash(label) << Integer.SIZE | Integer.toUnsignedLong(reference);
  }

  private Long2IntMap selectTable(Label label) {
    queriedLabel = label;
    return tables[(int) (computeHash(label) >>> (Long.SIZE - TABLE_BITS))];
  }

  private static long computeHash(Label label) {
    return HashCommon.murmurHash3(31 * label.high() + label.low());
  }

  private ShareLocation resolveReference(int reference) {
    Chunk chunk = Objects.requireNonNull(chunksById.get(reference >>> Chunk.INDEX_BITS));
    return new ShareLocation(chunk, reference & (Chunk.MAX_SHARES - 1));
  }

  private final class LabelStrategy implements LongHash.Strategy {
    @Override
    public int hashCode(long key) {
      return (int) (key >>> Integer.SIZE);
    }

    @Override
    public boolean equals(long left, long right) {
      return left == right
          || (hashCode(left) == hashCode(right)
              && left != ABSENT
              && right != ABSENT
              && getLabel((int) left).equals(getLabel((int) right)));
    }

    private Label getLabel(int reference) {
      return reference == QUERY ? queriedLabel : resolveReference(reference).getLabel();
    }
  }
}
