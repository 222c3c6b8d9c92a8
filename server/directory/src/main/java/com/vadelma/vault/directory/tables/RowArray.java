package com.vadelma.vault.directory.tables;

import java.util.Arrays;
import java.util.BitSet;

/** A fixed count of rows of longs, in pages that its copies share until they write to them. */
final class RowArray {
  private static final int PAGE_SHIFT = 6;
  private static final int PAGE_ROWS = 1 << PAGE_SHIFT;

  final int capacity;
  private final int rowLongs;
  private final long[][] pages;
  private final BitSet sharedPages = new BitSet();

  /** Creates {@code capacity} rows of zeros. */
  RowArray(int capacity, int rowLongs) {
    this.capacity = capacity;
    this.rowLongs = rowLongs;
    pages = new long[Math.ceilDiv(capacity, PAGE_ROWS)][];
    Arrays.setAll(
        pages, page -> new long[rowLongs * Math.min(PAGE_ROWS, capacity - page * PAGE_ROWS)]);
  }

  /** Creates a copy of {@code frozen}, which must not change afterwards. */
  RowArray(RowArray frozen) {
    capacity = frozen.capacity;
    rowLongs = frozen.rowLongs;
    pages = frozen.pages.clone();
    sharedPages.set(0, pages.length);
  }

  long getValue(int index, int column) {
    return pages[index >>> PAGE_SHIFT][getOffset(index) + column];
  }

  long[] getRow(int index) {
    int offset = getOffset(index);
    return Arrays.copyOfRange(pages[index >>> PAGE_SHIFT], offset, offset + rowLongs);
  }

  void setRow(int index, long[] source, int sourceOffset) {
    int page = index >>> PAGE_SHIFT;
    if (sharedPages.get(page)) {
      pages[page] = pages[page].clone();
      sharedPages.clear(page);
    }
    System.arraycopy(source, sourceOffset, pages[page], getOffset(index), rowLongs);
  }

  void copyRow(int index, RowArray source, int sourceIndex) {
    setRow(index, source.pages[sourceIndex >>> PAGE_SHIFT], getOffset(sourceIndex));
  }

  void copyRowTo(int index, long[] target, int targetOffset) {
    System.arraycopy(pages[index >>> PAGE_SHIFT], getOffset(index), target, targetOffset, rowLongs);
  }

  private int getOffset(int index) {
    return (index & (PAGE_ROWS - 1)) * rowLongs;
  }
}
