package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.StripedBatch;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.QuorumWrite;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One provider's shares of consecutive slots of one extent, encoded for the extent's nodes. */
public final class ShareBatch {
  private final SlotRange range;
  private final int provider;

  /** The put for each index of the extent's nodes. */
  private final IntFunction<Request.Put> puts;

  private final byte[] digest;

  /** Null for whole copies. */
  private final StripeIndex.@Nullable BatchColumns columns;

  private record LabeledSlot(long slot, Label label) {}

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

  private ShareBatch(
      SlotRange range,
      int provider,
      IntFunction<Request.Put> puts,
      byte[] digest,
      StripeIndex.@Nullable BatchColumns columns) {
    this.range = range;
    this.provider = provider;
    this.puts = puts;
    this.digest = digest;
    this.columns = columns;
  }

  /**
   * Labels, orders, authenticates and stripes the shares of {@code range}. It reads only the
   * extent's immutable fields, so any thread may call it with {@code keys} of its own.
   *
   * @param labelOrder the order of whole copies; stripes always have the natural order
   */
  public static ShareBatch encode(
      ShardKeys keys,
      SlotRange range,
      int provider,
      int pageBytes,
      Comparator<Label> labelOrder,
      ShareSource source) {
    Extent extent = range.extent();
    ExtentLabeler labeler = keys.createLabeler(provider, extent);
    ShareAuthenticator authenticator = keys.getAuthenticator(provider, extent);
    ShareSource items =
        (slot, output, offset) -> {
          source.writeShare(slot, output, offset);
          authenticator.writeMac(slot, output, offset, pageBytes);
        };
    var emptyPut =
        new Request.Put(
            keys.getOwner(provider),
            keys.computeExtentLabel(provider, extent),
            List.of(),
            new byte[0],
            selectStream(extent.getFormat(), provider));
    int width = extent.getFormat().stripeWidths().get(provider);
    if (width == 1) {
      List<LabeledSlot> slots =
          IntStream.range(0, range.slotCount())
              .mapToLong(range::getSlot)
              .mapToObj(slot -> new LabeledSlot(slot, labeler.computeShareLabel(slot)))
              .sorted(Comparator.comparing(LabeledSlot::label, labelOrder))
              .toList();
      byte[] shares = new byte[slots.size() * pageBytes];
      for (int index = 0; index < slots.size(); index++) {
        items.writeShare(slots.get(index).slot(), shares, index * pageBytes);
      }
      Request.Put put =
          emptyPut.withShares(slots.stream().map(LabeledSlot::label).toList(), shares);
      return new ShareBatch(
          range, provider, _ -> put, StripedBatch.computeDigest(List.of(shares)), null);
    }
    Invariants.checkAtMost("the stripe width", width, "the batch's slots", range.slotCount());
    BatchLabels batch =
        BatchLabels.computeLabels(labeler, width, range.getSlot(0), range.slotCount());
    List<byte[]> shares = Arrays.asList(new byte[range.slotCount()][pageBytes]);
    for (int rank = 0; rank < shares.size(); rank++) {
      items.writeShare(batch.shares().getSequence(rank), shares.get(rank), 0);
    }
    StripedBatch labels = batch.toStripedBatch();
    byte[][] pieces = labels.encodeColumns(shares);
    List<Request.Put> puts =
        IntStream.range(0, pieces.length)
            .mapToObj(column -> emptyPut.withShares(labels.listLabels(column), pieces[column]))
            .toList();
    return new ShareBatch(
        range, provider, puts::get, StripedBatch.computeDigest(shares), batch.computeColumns());
  }

  private static Request.Put.Stream selectStream(ExtentFormat format, int provider) {
    if (!format.isLog()) {
      return Request.Put.Stream.DATA;
    }
    return provider == format.logProvider() ? Request.Put.Stream.LOG : Request.Put.Stream.LOG_PADS;
  }

  /**
   * Returns the commands that must precede those that commit the slots of {@code batches}, which
   * have one range.
   */
  public static List<Command> listCommands(List<ShareBatch> batches) {
    var commands = new ArrayList<Command>();
    var stripeDigests = new ByteArrayOutputStream();
    for (ShareBatch batch :
        batches.stream().sorted(Comparator.comparingInt(ShareBatch::getProvider)).toList()) {
      if (batch.columns == null) {
        commands.add(new Command.AddCopyDigest(batch.provider, batch.createAddBatch(batch.digest)));
      } else {
        stripeDigests.writeBytes(batch.digest);
      }
    }
    if (stripeDigests.size() > 0) {
      commands.add(batches.getFirst().createAddBatch(stripeDigests.toByteArray()));
    }
    return commands;
  }

  private Command.AddBatch createAddBatch(byte[] digests) {
    return new Command.AddBatch(range.getSlot(0), range.slotCount(), digests);
  }

  /** Adds the columns of this batch, which must be committed, to {@code index}. */
  public void addToIndex(StripeIndex index) {
    if (columns != null) {
      index.addBatch(range.extent(), provider, columns);
    }
  }

  public int getProvider() {
    return provider;
  }

  /** Sends the batch, and tells {@code onComplete} once whether it is durable. */
  public QuorumWrite send(StorageNodes nodes, Inventory inventory, BooleanConsumer onComplete) {
    Extent extent = range.extent();
    return QuorumWrite.sendPut(
        nodes,
        Layout.of(extent, provider),
        puts,
        onComplete,
        node -> inventory.markIncomplete(extent, node));
  }
}
