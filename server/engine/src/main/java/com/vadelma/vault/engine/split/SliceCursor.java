package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.TableSlice;
import java.util.random.RandomGenerator;

/** Visits each slice of a table once, starting at a random one. */
final class SliceCursor {
  private final int sliceCount;
  private final int firstIndex;
  private int visitedCount;

  SliceCursor(long rowCount, RandomGenerator random) {
    sliceCount = TableSlice.computeCount(rowCount);
    firstIndex = random.nextInt(sliceCount);
  }

  boolean isFinished() {
    return visitedCount == sliceCount;
  }

  TableSlice getSlice() {
    return new TableSlice((firstIndex + visitedCount) % sliceCount, sliceCount);
  }

  void advanceSlice() {
    visitedCount++;
  }

  int getVisitedPercent() {
    return (int) (100L * visitedCount / sliceCount);
  }
}
