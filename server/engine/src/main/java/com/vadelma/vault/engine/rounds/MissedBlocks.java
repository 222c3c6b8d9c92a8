package com.vadelma.vault.engine.rounds;

/** The blocks that fetches need from the providers. */
public interface MissedBlocks {
  /** Returns the number of blocks that wait for a round. */
  int getWaitingCount();

  /** Returns the number of blocks that fetches have missed so far. */
  long getMissedCount();

  /** Returns whether bulk work competes with interactive fetches for steps. */
  boolean hasContendedBulkWork();

  /** Removes up to {@code maxCount} waiting blocks, and reserves memory for them in the cache. */
  int[] takeBlocks(int maxCount);
}
