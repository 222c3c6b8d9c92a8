package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Request.GetSlots} in progress. One thread at a time may use it.
 *
 * <p>It verifies no checksum, since that would need the whole item. So it cannot notice that
 * compaction or erasure has overwritten a chunk during the read, and instead checks afterwards that
 * each chunk is still live. journal/masked-gets.md compares the ways to read.
 */
final class SlotRead {
  /** Reading over a gap of this size costs less than another read. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  /** Keeps the copy from the read buffer into the reply within the processor's cache. */
  private static final int MAX_RANGE_BYTES = 256 << 10;

  private final Request.GetSlots get;
  private final Catalog catalog;
  private final @Nullable ShareLocation[] locations;
  private final int[] replyOffsets;
  private final ByteBuf slots;

  /** The indexes of the items that {@link #ranges} cover, in the order of those. */
  private final IntArrayList itemIndexes;

  private final List<Range> ranges = new ArrayList<>();
  private int finishedRangeCount;

  /** The items whose slots are in the reply. */
  private final BitSet foundItems = new BitSet();

  /** One read of a file, for the elements {@code first} to {@code last} of {@link #itemIndexes}. */
  private record Range(Disk.File file, int position, int byteCount, int first, int last) {}

  SlotRead(Request.GetSlots get, Catalog catalog) {
    this.get = get;
    this.catalog = catalog;
    locations = catalog.findItems(get);
    replyOffsets = new int[locations.length + 1];
    itemIndexes = new IntArrayList(locations.length);
    for (int index = 0; index < locations.length; index++) {
      replyOffsets[index + 1] =
          replyOffsets[index] + Integer.bitCount(get.getMask(index)) * get.slotBytes();
      if (locations[index] != null) {
        itemIndexes.add(index);
      }
    }
    planRanges();
    int replyBytes = replyOffsets[locations.length];
    slots = ByteBufAllocator.DEFAULT.directBuffer(replyBytes).writerIndex(replyBytes);
  }

  /** A round's slots are scattered, so only those of a bulk get are sorted and coalesced. */
  private void planRanges() {
    boolean isBulk = get.trafficClass() == TrafficClass.BULK;
    if (isBulk) {
      itemIndexes.unstableSort(this::compareLocations);
    }
    for (int first = 0; first < itemIndexes.size(); first = ranges.getLast().last() + 1) {
      Segment segment = getSegment(itemIndexes.getInt(first));
      int start = getStartPosition(itemIndexes.getInt(first));
      int end = getEndPosition(itemIndexes.getInt(first));
      int last = first;
      while (isBulk && last + 1 < itemIndexes.size()) {
        int next = itemIndexes.getInt(last + 1);
        if (!getSegment(next).equals(segment)
            || getStartPosition(next) - end > MAX_GAP_BYTES
            || getEndPosition(next) - start > MAX_RANGE_BYTES) {
          break;
        }
        end = getEndPosition(next);
        last++;
      }
      ranges.add(new Range(segment.file, start, end - start, first, last));
    }
  }

  /** Reads ranges up to the first that the page cache lacks, and returns whether none is left. */
  boolean readCachedRanges() {
    for (; finishedRangeCount < ranges.size(); finishedRangeCount++) {
      Range range = ranges.get(finishedRangeCount);
      ByteBuffer buffer = ReadBuffers.getBuffer(range.byteCount());
      if (!range.file().readIfCached(buffer, range.position())) {
        return false;
      }
      copyRange(range, buffer);
    }
    catalog.retainItemsOfLiveChunks(locations, foundItems);
    return foundItems.cardinality() == itemIndexes.size();
  }

  /** Blocks. Starts all remaining disk reads before it waits for the first. */
  void readRemainingRanges() {
    List<Range> remainingRanges = ranges.subList(finishedRangeCount, ranges.size());
    remainingRanges.forEach(range -> range.file().prefetch(range.position(), range.byteCount()));
    for (Range range : remainingRanges) {
      ByteBuffer buffer = ReadBuffers.getBuffer(range.byteCount());
      if (tryRead(range, buffer)) {
        copyRange(range, buffer);
      }
    }
    catalog.retainItemsOfLiveChunks(locations, foundItems);
    for (int element = 0; element < itemIndexes.size(); element++) {
      if (!foundItems.get(itemIndexes.getInt(element))) {
        readWholeItem(itemIndexes.getInt(element));
      }
    }
  }

  /** Lends the reply to {@code callback}, and releases its buffer. */
  void sendReply(Response.NodeState state, Consumer<Response.Reply> callback) {
    var missingItems = new BitSet(0);
    for (int index = foundItems.nextClearBit(0);
        index < locations.length;
        index = foundItems.nextClearBit(index + 1)) {
      missingItems.set(index);
      // A pooled buffer holds the bytes of earlier requests.
      slots.setZero(replyOffsets[index], replyOffsets[index + 1] - replyOffsets[index]);
    }
    try {
      callback.accept(new Response.Slots(state, missingItems, slots));
    } finally {
      slots.release();
    }
  }

  private static boolean tryRead(Range range, ByteBuffer buffer) {
    try {
      range.file().read(buffer, range.position());
      return !buffer.hasRemaining();
    } catch (IOException e) {
      // The reads of its single items record which of them are unreadable.
      return false;
    }
  }

  /** Follows an item that has moved, and has the catalog record damage. */
  private void readWholeItem(int index) {
    byte[] item = catalog.readShare(get.getLabel(index));
    if (item != null && item.length >= get.getMinItemBytes(index)) {
      copySlots(index, ByteBuffer.wrap(item), 0);
    }
  }

  private void copyRange(Range range, ByteBuffer buffer) {
    for (int element = range.first(); element <= range.last(); element++) {
      int index = itemIndexes.getInt(element);
      copySlots(index, buffer, getItemPosition(index) - range.position());
    }
  }

  /** {@code itemOffset} is that of the item's slot 0, which may precede {@code source}. */
  private void copySlots(int index, ByteBuffer source, int itemOffset) {
    int replyOffset = replyOffsets[index];
    for (int mask = get.getMask(index); mask != 0; ) {
      int firstSlot = Integer.numberOfTrailingZeros(mask);
      int slotCount = Integer.numberOfTrailingZeros(~(mask >>> firstSlot));
      int start = itemOffset + firstSlot * get.slotBytes();
      int byteCount = slotCount * get.slotBytes();
      slots.setBytes(replyOffset, source.limit(start + byteCount).position(start));
      replyOffset += byteCount;
      mask &= -1 << (firstSlot + slotCount);
    }
    foundItems.set(index);
  }

  private int compareLocations(int leftIndex, int rightIndex) {
    int order = Long.compare(getSegment(leftIndex).fileNumber, getSegment(rightIndex).fileNumber);
    return order != 0
        ? order
        : Integer.compare(getItemPosition(leftIndex), getItemPosition(rightIndex));
  }

  private Segment getSegment(int index) {
    return Objects.requireNonNull(locations[index]).chunk().segment;
  }

  private int getItemPosition(int index) {
    ShareLocation location = Objects.requireNonNull(locations[index]);
    return location.chunk().getSharePosition(location.index());
  }

  private int getStartPosition(int index) {
    return getItemPosition(index)
        + Integer.numberOfTrailingZeros(get.getMask(index)) * get.slotBytes();
  }

  private int getEndPosition(int index) {
    return getItemPosition(index) + get.getMinItemBytes(index);
  }
}
