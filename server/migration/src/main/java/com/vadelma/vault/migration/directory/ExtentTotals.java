package com.vadelma.vault.migration.directory;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Sums over all extents of a {@link PageTable}, which updates them with each change. */
public final class ExtentTotals {
  private final NavigableMap<Integer, Integer> extentCountsByKeyGeneration = new TreeMap<>();
  private long writtenSlotCount;

  ExtentTotals() {}

  /** Returns the committed slots of data and log extents. */
  public long getWrittenSlotCount() {
    return writtenSlotCount;
  }

  /** Returns the oldest key generation of an extent, or {@link Integer#MAX_VALUE} without any. */
  public int getOldestKeyGeneration() {
    return extentCountsByKeyGeneration.isEmpty()
        ? Integer.MAX_VALUE
        : extentCountsByKeyGeneration.firstKey();
  }

  /** Adds {@code extent} if {@code change} is 1, and removes it if {@code change} is -1. */
  void countExtent(Extent extent, int change) {
    writtenSlotCount += (long) change * extent.getWrittenSlotCount();
    extentCountsByKeyGeneration.merge(extent.getKeyGeneration(), change, Integer::sum);
    extentCountsByKeyGeneration.remove(extent.getKeyGeneration(), 0);
  }

  void addWrittenSlots(int slotCount) {
    writtenSlotCount += slotCount;
  }
}
