package com.vadelma.vault.directory.records;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.extents.StoredArray;

/** The blocks of an unpublished version. All but the last are full. */
public record BlockChain(int firstBlock, int lastBlock, int byteCount) {
  public static final BlockChain EMPTY = new BlockChain(NONE, NONE, 0);

  public static int countBlocks(int byteCount) {
    return Math.ceilDiv(byteCount, StoredArray.SHARE_BYTES);
  }
}
