package com.vadelma.vault.shard.store.oblivious;

import org.jspecify.annotations.Nullable;

/** One row of the position map. Confined to the shard thread. */
public final class Block {
  static final int NONE = -1;
  static final int PAD_COUNT = 3;

  final int[] padArrays = new int[PAD_COUNT];
  final int[] padIndexes = {NONE, NONE, NONE};
  int leaf;

  /** The array of the closing share, or {@link #NONE} while the block is in the stash. */
  int node = NONE;

  int index;

  /** In the stash: the closing share if the block has pads, and otherwise its plaintext. */
  @Nullable SlotValue stashedValue;

  Block() {}

  boolean hasPads() {
    return padIndexes[0] != NONE;
  }
}
