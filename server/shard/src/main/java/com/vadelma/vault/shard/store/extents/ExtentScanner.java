package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentList;
import com.vadelma.vault.shard.core.LeaderContext;
import java.util.function.Consumer;

/**
 * Visits a list of extents in order and in slices, so that no task of the shard thread grows with
 * the list. Extents may be added and released between two slices.
 */
public final class ExtentScanner {
  static final int EXTENTS_PER_SLICE = 128;

  private final LeaderContext context;
  private final ExtentList extents;
  private boolean isScanning;

  public ExtentScanner(LeaderContext context, ExtentList extents) {
    this.context = context;
    this.extents = extents;
  }

  public boolean isScanning() {
    return isScanning;
  }

  /** Visits the first slice now, and each further one in its own task. Ignored during a scan. */
  public void startScan(Consumer<Extent> visitor, Runnable onFinished) {
    if (!isScanning) {
      isScanning = true;
      visitSlice(0, visitor, onFinished);
    }
  }

  private void visitSlice(long firstNumber, Consumer<Extent> visitor, Runnable onFinished) {
    int startIndex = extents.findIndexFrom(firstNumber);
    int endIndex = Math.min(extents.size(), startIndex + EXTENTS_PER_SLICE);
    extents.subList(startIndex, endIndex).forEach(visitor);
    if (endIndex < extents.size()) {
      long nextNumber = extents.get(endIndex).getNumber();
      context.execute(() -> visitSlice(nextNumber, visitor, onFinished));
    } else {
      isScanning = false;
      onFinished.run();
    }
  }
}
