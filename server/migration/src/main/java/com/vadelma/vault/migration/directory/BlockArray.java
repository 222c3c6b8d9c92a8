package com.vadelma.vault.migration.directory;

import java.util.Arrays;
import java.util.BitSet;

/** An array of longs in blocks of 4 KiB, which its copies share until they write to them. */
final class BlockArray {
  private static final int BLOCK_SHIFT = 9;
  private static final int BLOCK_LONGS = 1 << BLOCK_SHIFT;

  final int length;
  private final long[][] blocks;
  private final BitSet sharedBlocks = new BitSet();

  /** Creates an array of {@code length} zeros. */
  BlockArray(int length) {
    this.length = length;
    blocks = new long[Math.ceilDiv(length, BLOCK_LONGS)][];
    Arrays.setAll(blocks, block -> new long[Math.min(BLOCK_LONGS, length - block * BLOCK_LONGS)]);
  }

  /** Creates a copy of {@code frozen}, which must not change afterwards. */
  BlockArray(BlockArray frozen) {
    length = frozen.length;
    blocks = frozen.blocks.clone();
    sharedBlocks.set(0, blocks.length);
  }

  long get(int index) {
    return blocks[index >>> BLOCK_SHIFT][index & (BLOCK_LONGS - 1)];
  }

  void set(int index, long value) {
    int block = index >>> BLOCK_SHIFT;
    if (sharedBlocks.get(block)) {
      blocks[block] = blocks[block].clone();
      sharedBlocks.clear(block);
    }
    blocks[block][index & (BLOCK_LONGS - 1)] = value;
  }
}
