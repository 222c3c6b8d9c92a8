package com.vadelma.vault.migration.reader;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.migration.directory.Command;
import com.vadelma.vault.migration.directory.Extent;
import com.vadelma.vault.migration.directory.Slots;
import com.vadelma.vault.protocol.Label;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Locates one provider's shares in their stripes. The shares of a batch fill its rows in the order
 * of their labels, which the directory does not store. Not thread-safe.
 */
final class StripeTable {
  private final PagedKeys keys;
  private final int provider;
  private final Long2ObjectMap<byte[]> columnsByExtent = new Long2ObjectOpenHashMap<>();

  /** One row of {@code batch}, and the slots of its shares by column. */
  record Stripe(StripedBatch batch, int row, long[] slots) {}

  private record LabeledSlot(Label label, long slot) {}

  StripeTable(PagedKeys keys, int provider) {
    this.keys = keys;
    this.provider = provider;
  }

  int getWidth(Extent extent) {
    return extent.getFormat().stripeWidths().get(provider);
  }

  int findColumn(Extent extent, long slot) {
    byte[] columns = columnsByExtent.get(extent.getNumber());
    if (columns == null) {
      columns = new byte[extent.getCapacity()];
      for (Command.AddBatch batch : extent.getBatches().listBatches()) {
        List<LabeledSlot> shares = sortShares(extent, batch);
        for (int rank = 0; rank < shares.size(); rank++) {
          columns[Slots.getOffset(shares.get(rank).slot())] = (byte) (rank % getWidth(extent));
        }
      }
      columnsByExtent.put(extent.getNumber(), columns);
    }
    return columns[Slots.getOffset(slot)];
  }

  Stripe findStripe(Extent extent, long slot) {
    Command.AddBatch batch = extent.getBatches().getBatchOf(slot);
    List<LabeledSlot> shares = sortShares(extent, batch);
    int width = getWidth(extent);
    List<Label> parityLabels =
        keys.computeLabels(
            provider,
            extent,
            ItemId.KIND_PARITY,
            StripeCode.PARITY_COUNT * batch.firstSlot(),
            StripeCode.PARITY_COUNT * Math.ceilDiv(shares.size(), width));
    Collections.sort(parityLabels);
    int row = shares.stream().map(LabeledSlot::slot).toList().indexOf(slot) / width;
    return new Stripe(
        new StripedBatch(width, shares.stream().map(LabeledSlot::label).toList(), parityLabels),
        row,
        shares.stream()
            .skip((long) row * width)
            .limit(width)
            .mapToLong(LabeledSlot::slot)
            .toArray());
  }

  private List<LabeledSlot> sortShares(Extent extent, Command.AddBatch batch) {
    List<Label> labels =
        keys.computeLabels(
            provider, extent, ItemId.KIND_DATA, batch.firstSlot(), batch.slotCount());
    return IntStream.range(0, labels.size())
        .mapToObj(index -> new LabeledSlot(labels.get(index), batch.firstSlot() + index))
        .sorted(Comparator.comparing(LabeledSlot::label))
        .toList();
  }
}
