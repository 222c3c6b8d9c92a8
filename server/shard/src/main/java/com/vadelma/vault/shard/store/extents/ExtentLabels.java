package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Command.AddBatch;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request.DigestedBatch;
import com.vadelma.vault.protocol.StripedBatch;
import com.vadelma.vault.shard.store.nodes.Layout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The labels that the repair of one copy needs.
 *
 * @param batches the labels and the digest of each committed batch; empty for whole copies that
 *     lack a digest
 * @param copyLabels those of the committed pieces of the copy
 */
record ExtentLabels(List<DigestedBatch> batches, List<Label> copyLabels) {
  /**
   * Freezes {@code extent}, which must not be open, and returns a computation that any thread may
   * run.
   */
  static Supplier<ExtentLabels> prepareComputation(
      int shard, Keyring keyring, Extent extent, int provider, int column) {
    Supplier<ExtentLabeler> labelerFactory =
        () -> new ShardKeys(shard, () -> keyring).createLabeler(provider, extent);
    if (Layout.of(extent, provider).isStriped()) {
      List<AddBatch> committed = List.copyOf(extent.getBatches().listBatches());
      return () -> {
        List<DigestedBatch> batches =
            labelBatches(
                labelerFactory.get(), extent.getFormat().stripeWidths(), provider, committed);
        return new ExtentLabels(
            batches,
            batches.stream().flatMap(batch -> batch.labels().listLabels(column).stream()).toList());
      };
    }
    var offsets = new BitSet(extent.getCapacity());
    for (int offset = 0; offset < extent.getCapacity(); offset++) {
      offsets.set(offset, extent.hasShare(offset, provider));
    }
    List<AddBatch> digested = List.copyOf(extent.getCopyDigests().listBatches(provider));
    return () -> {
      ExtentLabeler labeler = labelerFactory.get();
      return new ExtentLabels(
          coversOffsets(digested, offsets) ? labelCopyBatches(labeler, digested) : List.of(),
          offsets.stream()
              .mapToLong(offset -> Slots.of(extent.getNumber(), offset))
              .mapToObj(labeler::computeShareLabel)
              .toList());
    };
  }

  private static boolean coversOffsets(List<AddBatch> batches, BitSet offsets) {
    var uncovered = (BitSet) offsets.clone();
    for (AddBatch batch : batches) {
      int firstOffset = Slots.getOffset(batch.firstSlot());
      uncovered.clear(firstOffset, firstOffset + batch.slotCount());
    }
    return uncovered.isEmpty();
  }

  private static List<DigestedBatch> labelCopyBatches(
      ExtentLabeler labeler, List<AddBatch> batches) {
    return batches.stream()
        .map(
            batch ->
                new DigestedBatch(
                    StripedBatch.ofCopies(
                        labeler.sortLabels(ItemId.KIND_DATA, batch.firstSlot(), batch.slotCount())),
                    batch.digests()))
        .toList();
  }

  private static List<DigestedBatch> labelBatches(
      ExtentLabeler labeler, List<Integer> widths, int provider, List<AddBatch> batches) {
    int digestOffset =
        StripedBatch.DIGEST_BYTES
            * (int) IntStream.range(0, provider).filter(other -> widths.get(other) > 1).count();
    return batches.stream()
        .map(
            batch ->
                new DigestedBatch(
                    BatchLabels.computeLabels(
                            labeler, widths.get(provider), batch.firstSlot(), batch.slotCount())
                        .toStripedBatch(),
                    Arrays.copyOfRange(
                        batch.digests(), digestOffset, digestOffset + StripedBatch.DIGEST_BYTES)))
        .toList();
  }
}
