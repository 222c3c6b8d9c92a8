package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Command.AddBatch;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.StripedBatch;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StripeRead;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.WeakHashMap;

/**
 * Derives which node holds which piece of a striped extent.
 *
 * <p>A share's column is its rank among the labels of its batch, which the directory does not
 * store. The worker thread computes the columns, when it seals a batch or for {@link
 * StripeIndexLoader}, and the index keeps them in 2 bytes per slot. Until then, each read counts
 * the labels below its share's.
 */
public final class StripeIndex {
  private static final int COLUMN_BITS = Character.SIZE / Slots.SHARE_COUNT;

  /** Reconstructions often need the same batch again, as when a new leader reads the log. */
  private static final int MAX_RECENT_BATCHES = 32;

  private final ShardKeys keys;

  /** An entry disappears with its extent. Extents are compared by identity. */
  private final Map<Extent, ExtentIndex> indexes = new WeakHashMap<>();

  private final Object2ObjectLinkedOpenHashMap<BatchId, BatchLabels> recentBatches =
      new Object2ObjectLinkedOpenHashMap<>();

  /** Keeps the compiler from removing the loads of {@link #prefetchShare}. */
  long prefetchSum;

  private record BatchId(long firstSlot, int provider) {}

  /** The column of each slot of one batch, and the label digest of each column. */
  record BatchColumns(long firstSlot, byte[] columns, long[] labelDigests) {}

  private static final class ExtentIndex {
    /** For each slot and provider, the share's column plus 1, or 0 until its batch is indexed. */
    final char[] columns;

    /** For each provider and column, the label digest of the indexed batches. */
    final long[][] labelDigests = new long[Slots.SHARE_COUNT][];

    final int[] indexedBatchCounts = new int[Slots.SHARE_COUNT];

    ExtentIndex(Extent extent) {
      columns = new char[extent.getCapacity()];
      Arrays.setAll(labelDigests, provider -> new long[extent.getReplicas(provider).length]);
    }

    /** Returns the column of the share, or -1 if its batch is not indexed. */
    int findColumn(long slot, int provider) {
      return ((columns[Slots.getOffset(slot)] >> (COLUMN_BITS * provider))
              & ((1 << COLUMN_BITS) - 1))
          - 1;
    }

    void addBatch(BatchColumns batch, int provider) {
      int firstOffset = Slots.getOffset(batch.firstSlot());
      for (int index = 0; index < batch.columns().length; index++) {
        columns[firstOffset + index] |=
            (char) ((batch.columns()[index] + 1) << (COLUMN_BITS * provider));
      }
      for (int column = 0; column < labelDigests[provider].length; column++) {
        labelDigests[provider][column] ^= batch.labelDigests()[column];
      }
      indexedBatchCounts[provider]++;
    }
  }

  StripeIndex(ShardKeys keys) {
    this.keys = keys;
  }

  /** Adds a committed batch, unless it is indexed already. */
  void addBatch(Extent extent, int provider, BatchColumns batch) {
    ExtentIndex index = getIndex(extent);
    if (index.findColumn(batch.firstSlot(), provider) < 0) {
      index.addBatch(batch, provider);
    }
  }

  /**
   * Loads what {@link #locateShare} reads into the processor's cache. The cache misses of
   * consecutive calls overlap.
   */
  public void prefetchShare(Extent extent, int provider, long slot) {
    ExtentIndex index = indexes.get(extent);
    prefetchSum +=
        extent.getReplicas(provider).length
            + (index == null ? 0 : index.findColumn(slot, provider));
  }

  /** Returns the position of the committed share of {@code slot} at {@code provider}. */
  public StripeRead.Position locateShare(Extent extent, int provider, long slot) {
    ExtentLabeler labeler = keys.createLabeler(provider, extent);
    Label label = labeler.computeShareLabel(slot);
    ExtentIndex index = indexes.get(extent);
    int column = index == null ? -1 : index.findColumn(slot, provider);
    if (column < 0) {
      AddBatch batch = extent.getBatches().getBatchOf(slot);
      column =
          labeler.computeRank(label, batch.firstSlot(), batch.slotCount())
              % Layout.of(extent, provider).stripeWidth();
    }
    return new StripeRead.Position(
        slot,
        label,
        column,
        () ->
            getLabels(labeler, extent, provider, extent.getBatches().getBatchOf(slot))
                .getStripeOf(slot));
  }

  /** Returns how many committed pieces of {@code extent} belong on {@code node}, in any layout. */
  static int countPieces(Extent extent, StorageNode node) {
    Layout layout = Layout.of(extent, node.getProvider());
    if (!layout.isStriped()) {
      return extent.getShareCount(node.getProvider());
    }
    int column = layout.findColumn(node);
    int pieceCount = 0;
    for (AddBatch batch : extent.getBatches().listBatches()) {
      pieceCount += StripedBatch.countPieces(layout.stripeWidth(), batch.slotCount(), column);
    }
    return pieceCount;
  }

  /** Returns the digest of the committed labels of {@code column}, if the extent is indexed. */
  OptionalLong findLabelDigest(Extent extent, int provider, int column) {
    return isIndexed(extent, provider)
        ? OptionalLong.of(getIndex(extent).labelDigests[provider][column])
        : OptionalLong.empty();
  }

  private boolean isIndexed(Extent extent, int provider) {
    return getIndex(extent).indexedBatchCounts[provider]
        == extent.getBatches().listBatches().size();
  }

  private ExtentIndex getIndex(Extent extent) {
    return indexes.computeIfAbsent(extent, ExtentIndex::new);
  }

  private BatchLabels getLabels(
      ExtentLabeler labeler, Extent extent, int provider, AddBatch batch) {
    var id = new BatchId(batch.firstSlot(), provider);
    BatchLabels labels = recentBatches.getAndMoveToLast(id);
    if (labels == null) {
      labels =
          BatchLabels.computeLabels(
              labeler,
              Layout.of(extent, provider).stripeWidth(),
              batch.firstSlot(),
              batch.slotCount());
      recentBatches.put(id, labels);
      if (recentBatches.size() > MAX_RECENT_BATCHES) {
        recentBatches.removeFirst();
      }
    }
    return labels;
  }
}
