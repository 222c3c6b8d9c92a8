package com.vadelma.vault.storage.arrays;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;

import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.nodes.StorageNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the closing shares of one log batch as one item, in whole copies. */
final class LogBatchWrite implements ArrayStore.BatchTransfer {
  static final int CELL_BYTES = SHARE_BYTES + SlotCipher.OVERHEAD_BYTES;

  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Relative to the first copy, so that a load which slows all nodes stalls no batch. */
  private static final int STALL_LATENCY_MULTIPLE = 6;

  private final StoreContext context;
  private final ExtentName name;
  private final int provider;
  private final Layout layout;
  private final Consumer<@Nullable WriteReceipt> onComplete;
  private final ColumnWrites columns;
  private long sentNanos;

  /** The latency of the first copy, or -1. */
  private long firstCopyNanos = -1;

  private boolean isEnded;

  LogBatchWrite(
      StoreContext context, LogExtent extent, Consumer<@Nullable WriteReceipt> onComplete) {
    this.context = context;
    this.onComplete = onComplete;
    name = extent.name();
    provider = extent.closingProvider();
    layout = extent.layouts().get(provider);
    columns = new ColumnWrites(context.table, provider, layout, this::checkQuorum);
  }

  void sendCells(int firstCell, int cellCount, byte[] shares) {
    if (layout.width() != 1
        || firstCell < 0
        || cellCount < 1
        || cellCount > Math.min(LogExtent.MAX_BATCH_CELLS, LogExtent.CELL_COUNT - firstCell)) {
      throw new IllegalArgumentException(
          "%d cells from cell %d at width %d are not a log batch"
              .formatted(cellCount, firstCell, layout.width()));
    }
    ByteBuf item = ByteBufAllocator.DEFAULT.directBuffer(cellCount * CELL_BYTES);
    try {
      sealCells(firstCell, cellCount, shares, item);
      List<Label> labels = context.keys.computeItemLabels(provider, name, layout, 0, firstCell, 1);
      BufferPut put = context.createPut(provider, name, labels, item, Request.Put.Stream.LOG);
      sentNanos = context.table.nanoTime();
      for (int column = 0; column < layout.nodeIds().size(); column++) {
        columns.sendPut(column, put);
      }
    } finally {
      item.release();
    }
    context.metrics.countSlotsWritten(cellCount);
    if (columns.hasLostQuorum()) {
      context.table.schedule(0, this::checkQuorum);
    }
  }

  private void sealCells(int firstCell, int cellCount, byte[] shares, ByteBuf item) {
    SlotCipher cipher = context.keys.getCipher(provider, name);
    for (int start = 0; start < cellCount; start += SlotCipher.MAX_BATCH_SIZE) {
      int count = Math.min(SlotCipher.MAX_BATCH_SIZE, cellCount - start);
      System.arraycopy(shares, start * SHARE_BYTES, context.sourceValues, 0, count * SHARE_BYTES);
      for (int index = 0; index < count; index++) {
        cipher.setSlotId(index, name.epoch(), name.counter(), firstCell + start + index);
      }
      cipher.sealSlots(count, context.sourceValues, SHARE_BYTES, context.sealedCells, 0);
      item.writeBytes(context.sealedCells, 0, count * CELL_BYTES);
    }
  }

  private void checkQuorum() {
    if (isEnded) {
      return;
    }
    if (firstCopyNanos < 0 && columns.getCompleteColumns() != 0) {
      firstCopyNanos = context.table.nanoTime() - sentNanos;
    }
    if (columns.hasLostQuorum()) {
      isEnded = true;
      onComplete.accept(null);
    } else if (countVerifiedCopies() >= columns.quorum || columns.findColumnsAbove(0) == 0) {
      isEnded = true;
      context.metrics.recordProviderLatency(provider, true, context.table.nanoTime() - sentNanos);
      onComplete.accept(columns.createReceipt());
    }
  }

  /** An unverified node's copy is not durable, so the write waits for the remaining node. */
  private int countVerifiedCopies() {
    int count = 0;
    for (int complete = columns.getCompleteColumns(); complete != 0; complete &= complete - 1) {
      StorageNode node = context.table.findNode(layout, Integer.numberOfTrailingZeros(complete));
      count += node != null && node.isVerified() ? 1 : 0;
    }
    return count;
  }

  @Override
  public boolean isStalled() {
    return !isEnded
        && firstCopyNanos >= 0
        && context.table.nanoTime() - sentNanos
            > Math.max(MIN_STALL_NANOS, STALL_LATENCY_MULTIPLE * firstCopyNanos);
  }

  @Override
  public void cancel() {
    isEnded = true;
  }

  @Override
  public void setBytesPerSecond(double bytesPerSecond) {
    // The only puts have been sent.
  }
}
