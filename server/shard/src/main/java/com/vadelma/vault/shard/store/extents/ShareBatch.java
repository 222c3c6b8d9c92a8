package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.store.nodes.QuorumWrite;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** One provider's shares of consecutive slots of one extent, encoded for the extent's nodes. */
public final class ShareBatch {
  private final Extent extent;
  private final int provider;
  private final Request.Put put;

  /** Supplies the shares of a batch. */
  public interface ShareSource {
    /** Writes the share of {@code slot}, without its MAC, to {@code output} at {@code offset}. */
    void writeShare(long slot, byte[] output, int offset);
  }

  /** Consecutive slots of one extent. */
  public record SlotRange(Extent extent, int firstOffset, int slotCount) {
    public long getSlot(int index) {
      return Slots.of(extent.getNumber(), firstOffset + index);
    }
  }

  private ShareBatch(Extent extent, int provider, Request.Put put) {
    this.extent = extent;
    this.provider = provider;
    this.put = put;
  }

  /**
   * Labels, orders and authenticates the shares of {@code range}. It reads only the extent's
   * immutable fields, so any thread may call it with {@code keys} of its own.
   */
  public static ShareBatch encode(
      ShardKeys keys,
      SlotRange range,
      int provider,
      int pageBytes,
      Comparator<Label> labelOrder,
      ShareSource source) {
    Extent extent = range.extent();
    Label[] labels = new Label[range.slotCount()];
    Arrays.setAll(labels, index -> keys.computeShareLabel(provider, extent, range.getSlot(index)));
    List<Integer> order =
        IntStream.range(0, labels.length)
            .boxed()
            .sorted(Comparator.comparing(index -> labels[index], labelOrder))
            .toList();
    byte[] shares = new byte[labels.length * pageBytes];
    int offset = 0;
    for (int index : order) {
      source.writeShare(range.getSlot(index), shares, offset);
      keys.getAuthenticator(provider, extent)
          .writeMac(range.getSlot(index), shares, offset, pageBytes);
      offset += pageBytes;
    }
    return new ShareBatch(
        extent,
        provider,
        new Request.Put(
            keys.getOwner(provider),
            keys.computeExtentLabel(provider, extent),
            order.stream().map(index -> labels[index]).toList(),
            shares));
  }

  /** Returns the commands that must precede those that commit the slots of {@code batches}. */
  public static List<Command> listCommands(List<ShareBatch> batches) {
    return List.of();
  }

  public int getProvider() {
    return provider;
  }

  /** Sends the batch, and tells {@code onComplete} once whether it is durable. */
  public QuorumWrite send(StorageNodes nodes, Inventory inventory, BooleanConsumer onComplete) {
    return QuorumWrite.sendPut(
        nodes,
        extent.getReplicas(provider),
        put,
        onComplete,
        node -> inventory.markIncomplete(extent, node));
  }
}
