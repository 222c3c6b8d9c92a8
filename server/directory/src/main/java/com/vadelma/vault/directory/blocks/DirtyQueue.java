package com.vadelma.vault.directory.blocks;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import java.util.ArrayDeque;

/** Dirty blocks in log order. After each command, the first of them is still dirty. */
final class DirtyQueue {
  private final BlockTable blocks;

  /** Those with blocks that no step has passed. */
  private final ArrayDeque<LoggedBlocks> lists = new ArrayDeque<>();

  private int nextSequence;

  DirtyQueue(BlockTable blocks, int queueIndex) {
    this.blocks = blocks;
    nextSequence = queueIndex;
  }

  /** Returns the log offset of the first block, or {@link Long#MAX_VALUE} without one. */
  long getOldestOffset() {
    LoggedBlocks list = lists.peek();
    return list == null
        ? Long.MAX_VALUE
        : list.segment.startOffset + list.extentOffsets.getInt(list.steps.size());
  }

  /** Returns a new dirty block in {@code list}, which must be that of the newest extent. */
  int addBlock(LoggedBlocks list, int previousBlock, int extentOffset, int byteCount) {
    if (list.blocks.isEmpty()) {
      list.firstSequence = nextSequence;
    }
    if (!list.hasUnpassedBlocks()) {
      lists.add(list);
    }
    int block = blocks.allocateBlock(previousBlock, byteCount, nextSequence);
    nextSequence += LogSegment.QUEUE_COUNT;
    list.blocks.add(block);
    list.extentOffsets.add(extentOffset);
    return block;
  }

  /** Returns the first block, which {@code step} must then take, or NONE. */
  int takeBlock(long step) {
    LoggedBlocks list = lists.peek();
    if (list == null) {
      return NONE;
    }
    int block = list.blocks.getInt(list.steps.size());
    list.steps.add(step);
    skipRemovedBlocks();
    return block;
  }

  void skipRemovedBlocks() {
    while (!lists.isEmpty()) {
      LoggedBlocks list = lists.getFirst();
      int index = list.steps.size();
      if (!list.hasUnpassedBlocks()) {
        lists.removeFirst();
      } else if (blocks.isDirtySince(list.blocks.getInt(index), list.getSequence(index))) {
        return;
      } else {
        list.steps.add(NONE);
      }
    }
  }

  /** Appends a list that a checkpoint has. Lists must come in log order. */
  void restoreList(LoggedBlocks list) {
    list.firstSequence = nextSequence;
    nextSequence = list.getSequence(list.blocks.size());
    if (list.hasUnpassedBlocks()) {
      lists.add(list);
    }
  }
}
