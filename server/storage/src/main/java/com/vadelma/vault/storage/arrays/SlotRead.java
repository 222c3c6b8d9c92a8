package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.storage.arrays.ArrayStore.ValueSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads {@link SortedSlots} in chunks: all at once for a client, or else a few at a time. */
final class SlotRead implements ArrayStore.Transfer {
  /** The most full-length slots that one get may select. */
  private static final int MAX_INTERACTIVE_CHUNK_SLOTS = 8192;

  /** Half a MiB from each of four data nodes. */
  static final int MAX_BULK_CHUNK_SLOTS = 2048;

  static final int MAX_BULK_CHUNKS_IN_FLIGHT = 4;

  final int provider;
  final TrafficClass trafficClass;

  private final StoreContext context;
  private final SortedSlots slots;
  private final ValueSink sink;
  private final Consumer<int[]> onComplete;
  private final Pacer pacer;
  private final IntArrayList badIndexes = new IntArrayList();
  private int nextIndex;
  private int openChunkCount;
  private boolean isEnded;

  SlotRead(
      StoreContext context,
      int provider,
      SortedSlots slots,
      TrafficClass trafficClass,
      ValueSink sink,
      Consumer<int[]> onComplete) {
    this.context = context;
    this.provider = provider;
    this.slots = slots;
    this.trafficClass = trafficClass;
    this.sink = sink;
    this.onComplete = onComplete;
    pacer = new Pacer(context.table, () -> startChunk(MAX_BULK_CHUNK_SLOTS), this::advance);
  }

  void start() {
    if (slots.size() == 0) {
      context.table.schedule(0, this::advance);
    } else if (trafficClass == TrafficClass.BULK) {
      pacer.scheduleChunk();
    } else {
      while (nextIndex < slots.size()) {
        startChunk(MAX_INTERACTIVE_CHUNK_SLOTS);
      }
    }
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

  /** A sink may stop the table in the middle of a reply. */
  boolean isEnded() {
    return isEnded || context.table.isStopped();
  }

  /** Returns the bytes of the chunk's slots. */
  private long startChunk(int maxSlotCount) {
    int startIndex = nextIndex;
    int endIndex = Math.min(slots.size(), startIndex + maxSlotCount);
    int slotBytes = slots.getSlotBytes(startIndex);
    List<ItemRead> items = new ArrayList<>();
    while (nextIndex < endIndex && slots.getSlotBytes(nextIndex) == slotBytes) {
      ItemRead item = slots.createItem(context.keys, nextIndex, endIndex);
      items.add(item);
      nextIndex = item.endIndex;
    }
    openChunkCount++;
    context.metrics.countSlotsRead(nextIndex - startIndex);
    new ChunkRead(context, this, items, slotBytes, slots instanceof SortedLogCells).start();
    return (long) (nextIndex - startIndex) * slotBytes;
  }

  void deliverValue(ItemRead item, int slot, byte[] values, int offset) {
    for (int index = item.startIndex; index < item.endIndex; index++) {
      if (slots.getPosition(index) == item.firstPosition + slot && !isEnded()) {
        sink.acceptValue(slots.getCallerIndex(index), values, offset);
      }
    }
  }

  void recordBadSlots(ItemRead item) {
    for (int index = item.startIndex; index < item.endIndex; index++) {
      if ((item.pendingSlots & 1 << (slots.getPosition(index) - item.firstPosition)) != 0) {
        badIndexes.add(slots.getCallerIndex(index));
      }
    }
  }

  void onChunkComplete() {
    openChunkCount--;
    advance();
  }

  private void advance() {
    if (isEnded()) {
      return;
    }
    if (nextIndex < slots.size()) {
      if (openChunkCount < MAX_BULK_CHUNKS_IN_FLIGHT) {
        pacer.scheduleChunk();
      }
    } else if (openChunkCount == 0) {
      isEnded = true;
      badIndexes.sort(null);
      onComplete.accept(badIndexes.toIntArray());
    }
  }
}
