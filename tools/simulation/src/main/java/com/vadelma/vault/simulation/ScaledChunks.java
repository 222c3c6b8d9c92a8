package com.vadelma.vault.simulation;

import com.vadelma.vault.shard.Mechanisms;

/** The production mechanisms, with refill chunks so small that a short window has several. */
record ScaledChunks(int chunkPages) implements Mechanisms {
  @Override
  public int getRefillChunkPages() {
    return chunkPages;
  }
}
