package com.vadelma.vault.directory.extents;

import java.util.List;

/**
 * A part of the write-ahead log: one item per batch at {@code closingProvider}, and an array of
 * pads at each other provider.
 *
 * @param layouts by provider; that of {@code closingProvider} has whole copies
 * @param padBytes the value length of the pad arrays
 * @param cellCount the cells that have pads
 */
public record LogExtent(
    ExtentName name, int closingProvider, List<Layout> layouts, int padBytes, int cellCount) {
  /** The most cells of one extent, which most extents have. */
  public static final int CELL_COUNT = 4096;

  /** The most cells of one batch. */
  public static final int MAX_BATCH_CELLS = 512;

  public LogExtent {
    layouts = List.copyOf(layouts);
  }

  /** An extent holds the largest batch, and its pads fill whole stripes. */
  public static boolean isValidCellCount(int cellCount) {
    return cellCount >= MAX_BATCH_CELLS
        && cellCount <= CELL_COUNT
        && Integer.bitCount(cellCount) == 1;
  }

  /** Returns the pads at {@code provider}, which must not be the closing one. */
  public StoredArray getPadArray(int provider) {
    if (provider == closingProvider) {
      throw new IllegalArgumentException("provider " + provider + " holds the closing shares");
    }
    return new StoredArray(name, provider, layouts.get(provider), cellCount, padBytes);
  }
}
