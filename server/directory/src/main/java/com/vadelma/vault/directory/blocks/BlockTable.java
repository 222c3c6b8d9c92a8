package com.vadelma.vault.directory.blocks;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.PagedInts;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * The state and the addresses of every block.
 *
 * <pre>
 * free -> dirty              a store or an upload logs it
 * dirty -> in the window     its write-back
 * in the window -> stored    the window passes its step
 * stored -> in the window    a round reads it
 * any state -> free          its version is overwritten, deleted or aborted
 * </pre>
 *
 * <p>A checkpoint has only the links, which chain the blocks of each version, and the free blocks.
 * One job changes addresses all over the table, which would defeat copy-on-write. So a replica
 * derives states from the window and the log, and addresses from the arrays' owners.
 */
public final class BlockTable {
  /** The most blocks of one shard: 67 GB of ciphertext. The largest arrays then still fit. */
  public static final int MAX_BLOCK_COUNT = 1 << 26;

  /** The window is far shorter than 2^31 steps, so the low bits identify a step in it. */
  private static final int STEP_MASK = Integer.MAX_VALUE;

  private static final int STORED = -1;
  private static final int DIRTY = -2;
  private static final int FREE = -3;

  /** A row is the state and four addresses. A dirty block has its log sequence in the first. */
  private static final int ROW_INTS = 1 + Addresses.PROVIDER_COUNT;

  private static final int PAGE_SHIFT = 12;
  private static final int PAGE_ROWS = 1 << PAGE_SHIFT;

  /** The next block of a chain. The last block of a version has the complement of its length. */
  private final PagedInts links = new PagedInts();

  private int[][] pages = new int[1][];
  private int blockLimit;
  private int firstFreeBlock = NONE;
  private int blockCount;
  private int dirtyCount;

  /** Keeps the compiler from removing the load of {@link #prefetchBlock}. */
  int prefetchSum;

  public int getBlockCount() {
    return blockCount;
  }

  public int getDirtyCount() {
    return dirtyCount;
  }

  public int getBlockBytes(int block) {
    int link = links.get(block);
    return link < 0 ? ~link : StoredArray.SHARE_BYTES;
  }

  /** Returns the blocks of the chain that starts at {@code firstBlock} and has {@code count}. */
  public int[] listChain(int firstBlock, int count) {
    int[] chain = new int[count];
    for (int index = 0; index < count; index++) {
      chain[index] = index == 0 ? firstBlock : links.get(chain[index - 1]);
    }
    return chain;
  }

  /** Returns whether {@code block}, which may be any number, is stored and not in the window. */
  public boolean isReadable(int block) {
    return getCheckedState(block) == STORED;
  }

  public boolean isDirty(int block) {
    return getColumn(block, 0) == DIRTY;
  }

  public boolean isPinned(int block) {
    int state = getCheckedState(block);
    return state >= 0 || state == DIRTY;
  }

  /** Returns the block's step in the window, which ends at {@code stepCount}, or -1. */
  public long getStep(int block, long stepCount) {
    int state = getCheckedState(block);
    return state < 0 ? NONE : stepCount - ((stepCount - state) & STEP_MASK);
  }

  /** Returns whether {@code step}, which is in the window, still holds {@code block}. */
  public boolean isHeldByStep(int block, long step) {
    return getColumn(block, 0) == (step & STEP_MASK);
  }

  /** Loads the row of {@code block}, which may be any number, into the processor's cache. */
  public void prefetchBlock(int block) {
    prefetchSum += getCheckedState(block);
  }

  /** Returns the address of a share of a block that is neither dirty nor free, or NONE. */
  public int getAddress(int block, int shareIndex) {
    return getColumn(block, 1 + shareIndex);
  }

  public void setAddress(int block, int shareIndex, int address) {
    setColumn(block, 1 + shareIndex, address);
  }

  /** Moves a dirty or stored block into the window. It has no shares until its eviction. */
  public void assignStep(int block, long step) {
    dirtyCount -= getColumn(block, 0) == DIRTY ? 1 : 0;
    resetRow(block, (int) (step & STEP_MASK));
  }

  void unpinBlock(int block) {
    setColumn(block, 0, STORED);
  }

  /** Returns whether {@code block} is dirty, and was logged with {@code logSequence}. */
  boolean isDirtySince(int block, int logSequence) {
    return getColumn(block, 0) == DIRTY && getColumn(block, 1) == logSequence;
  }

  /** Adds a dirty block to the end of the chain that ends at {@code previousBlock}, or NONE. */
  int allocateBlock(int previousBlock, int byteCount, int logSequence) {
    int block = firstFreeBlock;
    if (block == NONE) {
      block = addRow();
    } else {
      firstFreeBlock = links.get(block);
    }
    if (previousBlock != NONE) {
      links.set(previousBlock, block);
    }
    links.set(block, ~byteCount);
    blockCount++;
    markDirty(block, logSequence);
    return block;
  }

  /** Frees a whole chain. Its slots stay unread, and become dead. */
  public void removeChain(int[] chain, ArrayTable arrays) {
    if (chain.length == 0) {
      return;
    }
    for (int block : chain) {
      if (getColumn(block, 0) == DIRTY) {
        dirtyCount--;
      } else {
        for (int shareIndex = 0; shareIndex < Addresses.PROVIDER_COUNT; shareIndex++) {
          int address = getAddress(block, shareIndex);
          if (address != NONE) {
            arrays.getArrayOf(address).addDeadRank(Addresses.getRank(address));
          }
        }
      }
      setColumn(block, 0, FREE);
    }
    links.set(chain[chain.length - 1], firstFreeBlock);
    firstFreeBlock = chain[0];
    blockCount -= chain.length;
  }

  /** Repeats a step of the window while a checkpoint is read. Later steps must follow. */
  void restoreStep(int block, long step) {
    if (getColumn(block, 0) != FREE) {
      assignStep(block, step);
    }
  }

  /** Repeats the logging of a block that no step has taken, after all steps were restored. */
  void restoreDirtyBlock(int block, int logSequence) {
    if (getColumn(block, 0) != FREE) {
      markDirty(block, logSequence);
    }
  }

  private void markDirty(int block, int logSequence) {
    setColumn(block, 0, DIRTY);
    setColumn(block, 1, logSequence);
    dirtyCount++;
  }

  private int addRow() {
    int page = blockLimit >>> PAGE_SHIFT;
    if (blockLimit % PAGE_ROWS == 0) {
      if (page == pages.length) {
        pages = Arrays.copyOf(pages, 2 * page);
      }
      pages[page] = new int[PAGE_ROWS * ROW_INTS];
    }
    return blockLimit++;
  }

  private void resetRow(int block, int state) {
    int[] page = pages[block >>> PAGE_SHIFT];
    int offset = (block & (PAGE_ROWS - 1)) * ROW_INTS;
    page[offset] = state;
    for (int column = 1; column < ROW_INTS; column++) {
      page[offset + column] = NONE;
    }
  }

  private int getCheckedState(int block) {
    return block >= 0 && block < blockLimit ? getColumn(block, 0) : FREE;
  }

  private int getColumn(int block, int column) {
    return pages[block >>> PAGE_SHIFT][(block & (PAGE_ROWS - 1)) * ROW_INTS + column];
  }

  private void setColumn(int block, int column, int value) {
    pages[block >>> PAGE_SHIFT][(block & (PAGE_ROWS - 1)) * ROW_INTS + column] = value;
  }

  public Snapshot createSnapshot() {
    int[] header = {blockLimit, firstFreeBlock};
    return Streams.concatenate(
        List.of(output -> Streams.writeInts(output, header), links.createSnapshot()));
  }

  /** Reads a snapshot. Every block that is not free is then stored, without addresses. */
  public void readSnapshot(DataInputStream input) throws IOException {
    int[] header = Streams.readInts(input);
    links.readSnapshot(input);
    while (blockLimit < header[0]) {
      resetRow(addRow(), STORED);
    }
    firstFreeBlock = header[1];
    blockCount = blockLimit;
    for (int block = firstFreeBlock; block != NONE; block = links.get(block)) {
      setColumn(block, 0, FREE);
      blockCount--;
    }
  }
}
