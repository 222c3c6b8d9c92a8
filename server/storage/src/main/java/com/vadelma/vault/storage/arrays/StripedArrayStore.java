package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request.Put.Stream;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.storage.nodes.NodeTable;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores arrays on the nodes of a {@link NodeTable}. Item j is in column j mod k of stripe j / k,
 * and each stripe has two items of parity. With a width of 1, each node holds every item.
 */
public final class StripedArrayStore implements ArrayStore {
  private final StoreContext context;

  public StripedArrayStore(NodeTable table, ExtentKeys keys) {
    context = new StoreContext(table, keys);
  }

  @Override
  public Transfer readSlots(
      int provider, SlotList slots, Priority priority, ValueSink sink, Consumer<int[]> onComplete) {
    TrafficClass trafficClass =
        priority == Priority.INTERACTIVE ? TrafficClass.INTERACTIVE : TrafficClass.BULK;
    return startRead(
        provider, new SortedArraySlots(provider, slots), trafficClass, sink, onComplete);
  }

  @Override
  public Transfer readLogBatches(
      LogExtent extent, int[] batchCellCounts, ValueSink sink, Consumer<int[]> onComplete) {
    var cells = new SortedLogCells(extent, batchCellCounts);
    return startRead(extent.closingProvider(), cells, TrafficClass.BULK, sink, onComplete);
  }

  private Transfer startRead(
      int provider,
      SortedSlots slots,
      TrafficClass trafficClass,
      ValueSink sink,
      Consumer<int[]> onComplete) {
    if (trafficClass == TrafficClass.BULK) {
      refreshConfiguration();
    }
    var read = new SlotRead(context, provider, slots, trafficClass, sink, onComplete);
    read.start();
    return read;
  }

  @Override
  public Transfer writeArray(
      StoredArray array,
      Lifetime lifetime,
      ValueSource source,
      Consumer<@Nullable WriteReceipt> onComplete) {
    refreshConfiguration();
    Stream stream =
        switch (lifetime) {
          case LOG -> Stream.LOG_PADS;
          case SHORT -> Stream.LOW_LEVELS;
          case MEDIUM -> Stream.DATA;
          case LONG -> Stream.PADS;
        };
    return new ArrayWrite(context, array, stream, source, onComplete);
  }

  @Override
  public BatchTransfer writeLogBatch(
      LogExtent extent,
      int firstCell,
      int cellCount,
      byte[] shares,
      Consumer<@Nullable WriteReceipt> onComplete) {
    var write = new LogBatchWrite(context, extent, onComplete);
    write.sendCells(firstCell, cellCount, shares);
    return write;
  }

  @Override
  public void eraseBuffers() {
    Arrays.fill(context.sourceValues, (byte) 0);
    context.opener.eraseValues();
  }

  /** A job's store has no timer, so each bulk transfer applies the changes since the last one. */
  private void refreshConfiguration() {
    context.table.refreshMembership();
    context.keys.forgetRetiredKeys();
  }

  @Override
  public void forgetRetiredKeys() {
    context.keys.forgetRetiredKeys();
  }
}
