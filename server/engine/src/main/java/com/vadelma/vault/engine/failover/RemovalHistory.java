package com.vadelma.vault.engine.failover;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/**
 * The blocks that a follower's last log entries of one epoch have removed. A block's number is used
 * again at once, so only this tells whether it still names the block of an earlier update.
 */
final class RemovalHistory {
  /** Several seconds of a busy shard, or four of the largest records. */
  static final int MAX_BLOCK_COUNT = 1 << 16;

  /** The sequence of the last log entry that removed each block, in ascending order. */
  private final Int2LongLinkedOpenHashMap sequencesByBlock = new Int2LongLinkedOpenHashMap();

  /** All removals by later log entries are known. */
  private long startSequence;

  /** Forgets everything, and begins after the log entry with {@code sequence}. */
  void restartAfter(long sequence) {
    sequencesByBlock.clear();
    startSequence = sequence;
  }

  void addRemoval(int block, long sequence) {
    sequencesByBlock.putAndMoveToLast(block, sequence);
    if (sequencesByBlock.size() > MAX_BLOCK_COUNT) {
      startSequence = sequencesByBlock.removeFirstLong();
    }
  }

  boolean isCompleteAfter(long sequence) {
    return sequence >= startSequence;
  }

  /** The history must be complete after {@code sequence}. */
  boolean wasRemovedAfter(int block, long sequence) {
    return sequencesByBlock.getOrDefault(block, sequence) > sequence;
  }
}
