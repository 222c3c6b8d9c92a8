package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Snapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Distinct slots in insertion order. A change costs at most one block, and a snapshot copies one
 * reference for 1,024 slots. It has no index, which would cost two cache misses for each slot: the
 * caller keeps the block id with which a slot can be removed early.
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

  private int size;
  private long startPosition;
  private long endPosition;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size() == 0;
  }

  long getFirst() {
    return blocks.getFirst()[toOffset(startPosition)];
  }

  /**
   * Appends {@code slot}, which must be absent, and returns the low 16 bits of its block number.
   */
  char add(long slot) {
    if (toOffset(endPosition) == 0) {
      blocks.add(new long[BLOCK_SLOTS]);
    }
    blocks.getLast()[toOffset(endPosition)] = slot;
    size++;
    return (char) (endPosition++ / BLOCK_SLOTS);
  }

  long removeFirst() {
    long slot = getFirst();
    size--;
    do {
      if (toOffset(++startPosition) == 0) {
        blocks.removeFirst();
      }
    } while (startPosition < endPosition && getFirst() == Slots.NONE);
    return slot;
  }

  /** Removes {@code slot}, for which {@link #add} returned {@code blockId}, if it is present. */
  boolean remove(long slot, char blockId) {
    if (!isEmpty() && getFirst() == slot) {
      removeFirst();
      return true;
    }
    long firstBlock = startPosition / BLOCK_SLOTS;
    for (int index = (char) (blockId - firstBlock);
        index < blocks.size();
        index += 1 << Character.SIZE) {
      long blockStart = (firstBlock + index) * BLOCK_SLOTS;
      long blockEnd = Math.min(endPosition, blockStart + BLOCK_SLOTS);
      for (long position = Math.max(startPosition, blockStart); position < blockEnd; position++) {
        if (blocks.get(index)[toOffset(position)] == slot) {
          blocks.set(index, blocks.get(index).clone());
          blocks.get(index)[toOffset(position)] = Slots.NONE;
          size--;
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the first {@code count} slots, where {@code count} is at most the size. */
  long[] toArray(int count) {
    return copySlots(blocks, toOffset(startPosition), count);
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
