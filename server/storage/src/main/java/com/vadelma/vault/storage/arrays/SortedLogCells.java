package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import java.util.Arrays;

/** The closing shares of all batches of a log extent. A cell is its own index and position. */
final class SortedLogCells implements SortedSlots {
  private final LogExtent extent;

  /** The first cell of each batch, and then the number of cells. */
  private final int[] batchStarts;

  SortedLogCells(LogExtent extent, int[] batchCellCounts) {
    this.extent = extent;
    batchStarts = new int[batchCellCounts.length + 1];
    for (int batch = 0; batch < batchCellCounts.length; batch++) {
      if (batchCellCounts[batch] < 1) {
        throw new IllegalArgumentException(
            "batch %d has %d cells".formatted(batch, batchCellCounts[batch]));
      }
      batchStarts[batch + 1] = batchStarts[batch] + batchCellCounts[batch];
    }
  }

  @Override
  public int size() {
    return batchStarts[batchStarts.length - 1];
  }

  @Override
  public int getPosition(int index) {
    return index;
  }

  @Override
  public int getCallerIndex(int index) {
    return index;
  }

  @Override
  public int getSlotBytes(int index) {
    return LogBatchWrite.CELL_BYTES;
  }

  @Override
  public ItemRead createItem(ExtentKeys keys, int startIndex, int endIndex) {
    int found = Arrays.binarySearch(batchStarts, startIndex);
    int batch = found >= 0 ? found : -found - 2;
    int provider = extent.closingProvider();
    var item =
        new ItemRead(
            extent.name(),
            extent.layouts().get(provider),
            keys.getCipher(provider, extent.name()),
            batchStarts[batch],
            startIndex,
            startIndex);
    int itemEnd = Math.min(startIndex + StoredArray.ITEM_SLOTS, batchStarts[batch + 1]);
    for (int cell = startIndex; cell < Math.min(itemEnd, endIndex); cell++) {
      item.addPosition(cell);
    }
    return item;
  }
}
