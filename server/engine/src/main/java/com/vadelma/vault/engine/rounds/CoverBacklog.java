package com.vadelma.vault.engine.rounds;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;

/**
 * Counts the blocks that would be dirty if every logged cell held one. A child takes write-only
 * steps for these while its parent copies to it. Otherwise the times of its jobs would show which
 * of its log batches were cover, and so which records move.
 */
final class CoverBacklog {
  private final ShardDirectory directory;

  /** The log offset up to which steps have been proposed. */
  private long steppedOffset;

  CoverBacklog(ShardDirectory directory) {
    this.directory = directory;
    steppedOffset = directory.getLogEndOffset();
  }

  int countCells() {
    return (int) ((directory.getLogEndOffset() - steppedOffset) / StoredArray.SHARE_BYTES);
  }

  void onStepsProposed(int stepCount) {
    steppedOffset += (long) Math.min(stepCount, countCells()) * StoredArray.SHARE_BYTES;
  }
}
