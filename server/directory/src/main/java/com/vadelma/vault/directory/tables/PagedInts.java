package com.vadelma.vault.directory.tables;

import com.vadelma.vault.directory.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** A growing array of ints. A snapshot shares its pages, and a later write copies one page. */
public final class PagedInts {
  private static final int PAGE_SHIFT = 11;
  private static final int PAGE_INTS = 1 << PAGE_SHIFT;

  private final BitSet sharedPages = new BitSet();
  private int[][] pages = new int[1][];
  private int pageCount;

  /** Returns the element at {@code index}, which must have been set. */
  public int get(int index) {
    return pages[index >>> PAGE_SHIFT][index & (PAGE_INTS - 1)];
  }

  public void set(int index, int value) {
    int page = index >>> PAGE_SHIFT;
    while (page >= pageCount) {
      addPage(new int[PAGE_INTS]);
    }
    if (sharedPages.get(page)) {
      pages[page] = pages[page].clone();
      sharedPages.clear(page);
    }
    pages[page][index & (PAGE_INTS - 1)] = value;
  }

  private void addPage(int[] page) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount++] = page;
  }

  public Snapshot createSnapshot() {
    int[][] frozenPages = Arrays.copyOf(pages, pageCount);
    sharedPages.set(0, pageCount);
    return output -> {
      output.writeInt(frozenPages.length);
      for (int[] page : frozenPages) {
        Streams.writeInts(output, page);
      }
    };
  }

  /** Reads a snapshot into this array, which must be empty. */
  public void readSnapshot(DataInputStream input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      addPage(Streams.readInts(input));
    }
  }
}
