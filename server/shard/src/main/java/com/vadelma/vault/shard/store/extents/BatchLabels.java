package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.protocol.StripedBatch;
import com.vadelma.vault.shard.store.nodes.StripeRead;
import java.util.Arrays;

/** The positions of one provider's shares in the stripes of a batch. */
record BatchLabels(int width, SortedLabels shares, SortedLabels parity) {
  /** A batch has at most as many rows as slots, so no two batches share a parity label. */
  static BatchLabels computeLabels(
      ExtentLabeler labeler, int width, long firstSlot, int slotCount) {
    return new BatchLabels(
        width,
        labeler.sortLabels(ItemId.KIND_DATA, firstSlot, slotCount),
        labeler.sortLabels(
            ItemId.KIND_PARITY,
            StripeCode.PARITY_COUNT * firstSlot,
            StripeCode.PARITY_COUNT * Math.ceilDiv(slotCount, width)));
  }

  StripedBatch toStripedBatch() {
    return new StripedBatch(width, shares, parity);
  }

  StripeRead.Stripe getStripeOf(long slot) {
    int row = shares.findRank(slot) / width;
    long[] slots = new long[Math.min(width, shares.size() - row * width)];
    Arrays.setAll(slots, column -> shares.getSequence(row * width + column));
    return new StripeRead.Stripe(toStripedBatch(), row, slots);
  }

  /** Returns what {@link StripeIndex} keeps of this batch. */
  StripeIndex.BatchColumns computeColumns() {
    byte[] columns = new byte[shares.size()];
    long[] digests = new long[width + StripeCode.PARITY_COUNT];
    for (int rank = 0; rank < shares.size(); rank++) {
      columns[(int) (shares.getSequence(rank) - shares.getFirstSequence())] = (byte) (rank % width);
    }
    StripedBatch batch = toStripedBatch();
    for (int column = 0; column < digests.length; column++) {
      for (int row = StripedBatch.countPieces(width, shares.size(), column) - 1; row >= 0; row--) {
        digests[column] = batch.getLabel(row, column).toggleInDigest(digests[column]);
      }
    }
    return new StripeIndex.BatchColumns(shares.getFirstSequence(), columns, digests);
  }
}
