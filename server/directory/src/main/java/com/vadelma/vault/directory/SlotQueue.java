package com.vadelma.vault.directory;

import com.vadelma.vault.directory.CompactTable.Row;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.AbstractLongList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A set of slots in insertion order. A change costs at most one block or one partition of the
 * index, and a snapshot copies one reference for 1,024 slots.
 *
 * <pre>
 * snapshot: count (4) | count x slot (8)
 * </pre>
 */
final class SlotQueue {
  private static final int BLOCK_SLOTS = 1024;

  /**
   * The slots by position, with {@link Slots#NONE} for removed ones. Snapshots share the blocks.
   */
  private final List<long[]> blocks = new ArrayList<>();

  /** Maps the bijective hash of a slot to its position, which is the second value of the row. */
  private final CompactTable positions = new CompactTable();

  private long startPosition;
  private long endPosition;

  int size() {
    return (int) positions.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  long getFirst() {
    return blocks.getFirst()[toOffset(startPosition)];
  }

  /** Appends {@code slot}, or returns false if it is present. */
  boolean add(long slot) {
    if (positions.get(HashCommon.murmurHash3(slot), 0) != null) {
      return false;
    }
    positions.put(new Row(HashCommon.murmurHash3(slot), 0, 0, 1, endPosition));
    if (toOffset(endPosition) == 0) {
      blocks.add(new long[BLOCK_SLOTS]);
    }
    blocks.getLast()[toOffset(endPosition++)] = slot;
    return true;
  }

  /** Removes {@code slot}, or returns false if it is absent. */
  boolean remove(long slot) {
    Row row = positions.remove(HashCommon.murmurHash3(slot), 0);
    if (row == null) {
      return false;
    }
    if (row.second() == startPosition) {
      do {
        if (toOffset(++startPosition) == 0) {
          blocks.removeFirst();
        }
      } while (startPosition < endPosition && getFirst() == Slots.NONE);
    } else {
      int blockIndex = (int) (row.second() / BLOCK_SLOTS - startPosition / BLOCK_SLOTS);
      blocks.set(blockIndex, blocks.get(blockIndex).clone());
      blocks.get(blockIndex)[toOffset(row.second())] = Slots.NONE;
    }
    return true;
  }

  /** Returns the first {@code count} slots, where {@code count} is at most the size. */
  long[] toArray(int count) {
    return copySlots(blocks, toOffset(startPosition), count);
  }

  /** Returns the present slots by position, with {@link Slots#NONE} for removed ones. */
  LongList createFrozenView() {
    List<long[]> frozenBlocks = List.copyOf(blocks);
    int startOffset = toOffset(startPosition);
    int positionCount = (int) (endPosition - startPosition);
    return new AbstractLongList() {
      @Override
      public long getLong(int index) {
        int offset = startOffset + Objects.checkIndex(index, positionCount);
        return frozenBlocks.get(offset / BLOCK_SLOTS)[offset % BLOCK_SLOTS];
      }

      @Override
      public int size() {
        return positionCount;
      }
    };
  }

  Snapshot createSnapshot() {
    List<long[]> frozenBlocks = List.copyOf(blocks);
    int startOffset = toOffset(startPosition);
    int count = size();
    return output -> writeSlots(output, copySlots(frozenBlocks, startOffset, count));
  }

  static void writeSlots(DataOutputStream output, long[] slots) throws IOException {
    output.writeInt(slots.length);
    for (long slot : slots) {
      output.writeLong(slot);
    }
  }

  static long[] readSlots(DataInputStream input) throws IOException {
    var slots = new LongArrayList();
    for (int count = input.readInt(); count > 0; count--) {
      slots.add(input.readLong());
    }
    return slots.toLongArray();
  }

  private static long[] copySlots(List<long[]> blocks, int startOffset, int count) {
    long[] slots = new long[count];
    int copiedCount = 0;
    for (int index = startOffset; copiedCount < count; index++) {
      long slot = blocks.get(index / BLOCK_SLOTS)[index % BLOCK_SLOTS];
      if (slot != Slots.NONE) {
        slots[copiedCount++] = slot;
      }
    }
    return slots;
  }

  private static int toOffset(long position) {
    return (int) (position % BLOCK_SLOTS);
  }
}
