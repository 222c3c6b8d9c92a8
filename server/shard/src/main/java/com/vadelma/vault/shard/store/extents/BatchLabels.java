package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.protocol.StripedBatch;
import com.vadelma.vault.shard.store.nodes.StripeRead;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The positions of one provider's shares in the stripes of a batch.
 *
 * @param slots the slot of each of the share labels of {@code labels}
 */
record BatchLabels(StripedBatch labels, long[] slots) {
  /** Computes the labels of one extent at one provider. */
  interface Labeler {
    Label computeLabel(int kind, long sequence);
  }

  /** A share's slot and label. */
  record LabeledSlot(long slot, Label label) {}

  static List<LabeledSlot> sortSlots(
      Labeler labeler, long firstSlot, int slotCount, Comparator<Label> order) {
    return LongStream.range(firstSlot, firstSlot + slotCount)
        .mapToObj(slot -> new LabeledSlot(slot, labeler.computeLabel(ItemId.KIND_DATA, slot)))
        .sorted(Comparator.comparing(LabeledSlot::label, order))
        .toList();
  }

  /** A batch has at most as many rows as slots, so no two batches share a parity label. */
  static BatchLabels computeLabels(Labeler labeler, int width, long firstSlot, int slotCount) {
    List<LabeledSlot> sorted = sortSlots(labeler, firstSlot, slotCount, Comparator.naturalOrder());
    List<Label> parityLabels =
        IntStream.range(0, StripeCode.PARITY_COUNT * Math.ceilDiv(slotCount, width))
            .mapToObj(
                index ->
                    labeler.computeLabel(
                        ItemId.KIND_PARITY, StripeCode.PARITY_COUNT * firstSlot + index))
            .sorted()
            .toList();
    return new BatchLabels(
        new StripedBatch(width, sorted.stream().map(LabeledSlot::label).toList(), parityLabels),
        sorted.stream().mapToLong(LabeledSlot::slot).toArray());
  }

  StripeRead.Stripe getStripeOf(long slot) {
    int width = labels.width();
    int row = LongArrayList.wrap(slots).indexOf(slot) / width;
    return new StripeRead.Stripe(
        labels,
        row,
        Arrays.copyOfRange(slots, row * width, Math.min(slots.length, (row + 1) * width)));
  }
}
