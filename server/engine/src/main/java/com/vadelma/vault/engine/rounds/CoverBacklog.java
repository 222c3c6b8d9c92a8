package com.vadelma.vault.engine.rounds;

import com.vadelma.vault.engine.log.WriteAheadLog;

/**
 * Bounds the blocks that would be dirty if every logged write had taken effect. A child takes
 * write-only steps for these while its parent copies to it. Otherwise the times of its jobs would
 * show which of its log batches were cover, and so which records move.
 */
final class CoverBacklog {
  private final WriteAheadLog log;
  private long steppedCount;

  CoverBacklog(WriteAheadLog log) {
    this.log = log;
  }

  int countBlocks() {
    return Math.clamp(log.getLoggedBlockBound() - steppedCount, 0, Integer.MAX_VALUE);
  }

  void onStepsProposed(int stepCount) {
    steppedCount += Math.min(stepCount, countBlocks());
  }
}
