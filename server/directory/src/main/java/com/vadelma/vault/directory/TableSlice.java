package com.vadelma.vault.directory;

import java.util.Objects;

/**
 * Part {@code index} of {@code count} equal parts of the key space. A key's slice depends on no
 * table's size, so slices of two tables, or of one table at two times, hold the same keys.
 */
public record TableSlice(int index, int count) {
  private static final int TARGET_ROW_COUNT = 512;

  public TableSlice {
    Objects.checkIndex(index, count);
  }

  /** Returns the number of slices that bounds the work for each in a table of {@code rowCount}. */
  public static int computeCount(long rowCount) {
    return Math.toIntExact(rowCount / TARGET_ROW_COUNT + 1);
  }

  /** Returns the first of the slice's 32-bit positions. */
  public long getStartPosition() {
    return ((long) index << Integer.SIZE) / count;
  }

  public long getEndPosition() {
    return ((index + 1L) << Integer.SIZE) / count;
  }
}
