package com.vadelma.vault.simulation;

import com.vadelma.vault.shard.Mechanisms;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.random.RandomGenerator;

/**
 * The production mechanisms, with refill chunks so small that a short window has several.
 *
 * @param onChunkStarted runs once for each provider when a leader starts a chunk
 */
record ScaledChunks(int chunkPages, Runnable onChunkStarted) implements Mechanisms {
  ScaledChunks(int chunkPages) {
    this(chunkPages, () -> {});
  }

  @Override
  public void shuffleRefill(LongList slots, RandomGenerator random) {
    onChunkStarted.run();
    Mechanisms.super.shuffleRefill(slots, random);
  }

  @Override
  public int getRefillChunkPages() {
    return chunkPages;
  }
}
