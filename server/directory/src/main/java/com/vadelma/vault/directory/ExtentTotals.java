package com.vadelma.vault.directory;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sums over all extents of a {@link PageTable}, which updates them with each change. */
public final class ExtentTotals {
  private final NavigableMap<Integer, Integer> extentCountsByKeyGeneration = new TreeMap<>();
  private long writtenSlotCount;
  private int oldFormatCount;
  private int stripedCount;

  ExtentTotals() {}

  /** Returns the committed slots of data and log extents. */
  public long getWrittenSlotCount() {
    return writtenSlotCount;
  }

  /** Returns the number of extents in the format of an earlier release. */
  public int getOldFormatCount() {
    return oldFormatCount;
  }

  /** Returns the number of extents with stripes at one or more providers. */
  public int getStripedCount() {
    return stripedCount;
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
    oldFormatCount += extent.getFormat().version() < ExtentFormat.CURRENT_VERSION ? change : 0;
    stripedCount += extent.getFormat().isStriped() ? change : 0;
    extentCountsByKeyGeneration.merge(extent.getKeyGeneration(), change, Integer::sum);
    extentCountsByKeyGeneration.remove(extent.getKeyGeneration(), 0);
  }

  void addWrittenSlots(int slotCount) {
    writtenSlotCount += slotCount;
  }

  /** Throws unless a scan of {@code extents} gives these totals. For checkers. */
  public void checkAgainst(Collection<Extent> extents) {
    var scanned = new ExtentTotals();
    extents.forEach(extent -> scanned.countExtent(extent, 1));
    if (!listValues().equals(scanned.listValues())) {
      throw new IllegalStateException(
          "the extent totals are %s, but a scan gives %s"
              .formatted(listValues(), scanned.listValues()));
    }
  }

  private List<Object> listValues() {
    return List.of(writtenSlotCount, oldFormatCount, stripedCount, extentCountsByKeyGeneration);
  }
}
