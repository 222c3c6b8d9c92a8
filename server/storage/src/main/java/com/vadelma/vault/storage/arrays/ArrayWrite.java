package com.vadelma.vault.storage.arrays;

import static com.vadelma.vault.directory.extents.StoredArray.ITEM_SLOTS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.arrays.ArrayStore.ValueSource;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.StorageNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams one array to its nodes, in chunks of whole stripes with one put per column.
 *
 * <p>A column that alone delays the write is the <em>straggler</em>. The write waits for it, since
 * an incomplete column costs reconstructions for the array's whole life, but only for a bounded
 * total time.
 */
final class ArrayWrite implements ArrayStore.Transfer {
  private static final Logger LOG = LoggerFactory.getLogger(ArrayWrite.class);

  static final int MAX_PUT_BYTES = 512 << 10;
  static final int MAX_PUTS_IN_FLIGHT = 4;

  /** A paced chunk has the bytes of this time, since small syncs queue behind it on a disk. */
  private static final double CHUNK_SECONDS = 0.008;

  private static final int MIN_PUT_BYTES = 64 << 10;

  /** Outlasts three pauses of 200 ms. */
  static final long MAX_STRAGGLER_NANOS = MILLISECONDS.toNanos(750);

  /** The wait grows by this multiple of the other nodes' latency, since load slows all of them. */
  private static final int PEER_LATENCY_MULTIPLE = 4;

  /** Lets a node that has just returned complete its column. */
  private static final long MAX_UNREACHABLE_STRAGGLER_NANOS = MILLISECONDS.toNanos(20);

  /** Bounds the time of one task when the slots are small. */
  private static final int MAX_PUT_ITEMS = 128;

  private static final int NO_STRAGGLER = -1;

  private final StoreContext context;
  private final NodeTable table;
  private final StoredArray array;
  private final Layout layout;
  private final Request.Put.Stream stream;
  private final ValueSource source;
  private final Consumer<@Nullable WriteReceipt> onComplete;
  private final ColumnWrites columns;
  private final Pacer pacer;
  private final int itemBytes;
  private final int stripeCount;

  /** By column, for how long it has been the straggler. */
  private final long[] straggledNanos;

  private int nextStripe;
  private int straggler = NO_STRAGGLER;
  private long stragglerSinceNanos;
  private boolean isEnded;

  ArrayWrite(
      StoreContext context,
      StoredArray array,
      Request.Put.Stream stream,
      ValueSource source,
      Consumer<@Nullable WriteReceipt> onComplete) {
    if (array.slotCount() <= 0 || array.slotCount() % StoredArray.SLOT_COUNT_UNIT != 0) {
      throw new IllegalArgumentException(
          "slotCount is %d, and must be a positive multiple of %d"
              .formatted(array.slotCount(), StoredArray.SLOT_COUNT_UNIT));
    }
    this.context = context;
    this.array = array;
    this.stream = stream;
    this.source = source;
    this.onComplete = onComplete;
    table = context.table;
    layout = array.layout();
    columns = new ColumnWrites(table, array.provider(), layout, this::advance);
    pacer = new Pacer(table, this::sendChunk, this::advance);
    itemBytes = ITEM_SLOTS * (array.valueBytes() + SlotCipher.OVERHEAD_BYTES);
    stripeCount = array.slotCount() / (ITEM_SLOTS * layout.width());
    straggledNanos = new long[layout.nodeIds().size()];
    pacer.scheduleChunk();
  }

  @Override
  public void cancel() {
    isEnded = true;
    pacer.cancelChunk();
  }

  @Override
  public void setBytesPerSecond(double bytesPerSecond) {
    pacer.setBytesPerSecond(bytesPerSecond);
  }

  private void advance() {
    if (isEnded) {
      return;
    }
    boolean hasMoreStripes = nextStripe < stripeCount;
    int awaitedColumns = columns.findColumnsAbove(hasMoreStripes ? MAX_PUTS_IN_FLIGHT - 1 : 0);
    boolean hasStraggler =
        Integer.bitCount(awaitedColumns) == 1
            && Integer.bitCount(columns.getLiveColumns()) > columns.quorum;
    setStraggler(hasStraggler ? Integer.numberOfTrailingZeros(awaitedColumns) : NO_STRAGGLER);
    if (columns.hasLostQuorum()) {
      cancel();
      LOG.warn(
          "Shard {}: an array for provider {} missed its write quorum; the last failed put: {}",
          table.getEnvironment().shard(),
          array.provider(),
          columns.describeLastFailure());
      onComplete.accept(null);
    } else if (awaitedColumns == 0 && hasMoreStripes) {
      pacer.scheduleChunk();
    } else if (awaitedColumns == 0) {
      cancel();
      onComplete.accept(columns.createReceipt());
    }
  }

  private void setStraggler(int column) {
    if (column == straggler) {
      return;
    }
    long nowNanos = table.nanoTime();
    if (straggler != NO_STRAGGLER) {
      straggledNanos[straggler] += nowNanos - stragglerSinceNanos;
    }
    if (straggler == NO_STRAGGLER || column == NO_STRAGGLER) {
      source.onStragglerChanged(column != NO_STRAGGLER);
    }
    straggler = column;
    stragglerSinceNanos = nowNanos;
    if (column != NO_STRAGGLER) {
      StorageNode node = table.findNode(layout, column);
      long maxNanos =
          MAX_STRAGGLER_NANOS + PEER_LATENCY_MULTIPLE * columns.getMedianLatencyNanos(column);
      long delayNanos = MAX_UNREACHABLE_STRAGGLER_NANOS - straggledNanos[column];
      if (node != null && !node.hasRecentlyLostRequest(nowNanos)) {
        // The silence is that of all writes, or each new one would wait for the same hung node.
        long waitedNanos = Math.max(straggledNanos[column], node.getPutSilenceNanos(nowNanos));
        delayNanos = Math.max(delayNanos, maxNanos - waitedNanos);
      }
      table.schedule(delayNanos, () -> abandonStraggler(column, nowNanos));
    }
  }

  private void abandonStraggler(int column, long sinceNanos) {
    if (straggler == column && stragglerSinceNanos == sinceNanos) {
      columns.abandonColumn(column);
      advance();
    }
  }

  private long sendChunk() {
    int maxItemCount = Math.min(MAX_PUT_ITEMS, MAX_PUT_BYTES / itemBytes);
    double pacedBytes = pacer.getBytesPerSecond() * CHUNK_SECONDS / layout.width();
    int pacedItemCount = (int) (Math.max(pacedBytes, MIN_PUT_BYTES) / itemBytes);
    int itemCount = Math.min(Math.min(maxItemCount, pacedItemCount), stripeCount - nextStripe);
    int putBytes = itemCount * itemBytes;
    int width = layout.width();
    byte[][] buffers = context.getColumnBuffers();
    sealStripes(itemCount, buffers);
    if (isEnded) {
      return 0;
    }
    if (width > 1) {
      StripeParity.encodeParity(buffers, width, putBytes);
      for (int column = 0; column < layout.nodeIds().size(); column++) {
        sendItems(1 << column, buffers[column], itemCount);
      }
    } else {
      sendItems(columns.getLiveColumns(), buffers[0], itemCount);
    }
    nextStripe += itemCount;
    context.metrics.countSlotsWritten(itemCount * width * ITEM_SLOTS);
    return (long) putBytes * width;
  }

  private void sealStripes(int count, byte[][] buffers) {
    ExtentName name = array.name();
    SlotCipher cipher = context.keys.getCipher(array.provider(), name);
    int position = nextStripe * layout.width() * ITEM_SLOTS;
    for (int stripe = 0; stripe < count; stripe++) {
      for (int column = 0; column < layout.width(); column++) {
        for (int slot = 0; slot < ITEM_SLOTS; slot++) {
          source.copyValue(position + slot, context.sourceValues, slot * array.valueBytes());
        }
        for (int slot = 0; slot < ITEM_SLOTS; slot++) {
          cipher.setSlotId(slot, name.epoch(), name.counter(), position++);
        }
        cipher.sealSlots(
            ITEM_SLOTS,
            context.sourceValues,
            array.valueBytes(),
            buffers[column],
            stripe * itemBytes);
      }
    }
  }

  /** Sends one put to those of {@code targetColumns} that are live. */
  private void sendItems(int targetColumns, byte[] items, int itemCount) {
    int remaining = targetColumns & columns.getLiveColumns();
    if (remaining == 0) {
      return;
    }
    int provider = array.provider();
    ExtentName name = array.name();
    List<Label> labels =
        context.keys.computeItemLabels(
            provider,
            name,
            layout,
            Integer.numberOfTrailingZeros(remaining),
            nextStripe,
            itemCount);
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(itemCount * itemBytes);
    try {
      buffer.writeBytes(items, 0, itemCount * itemBytes);
      BufferPut put = context.createPut(provider, name, labels, buffer, stream);
      for (; remaining != 0; remaining &= remaining - 1) {
        columns.sendPut(Integer.numberOfTrailingZeros(remaining), put);
      }
    } finally {
      buffer.release();
    }
  }
}
