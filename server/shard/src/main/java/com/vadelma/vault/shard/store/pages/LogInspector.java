package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.ExtentScanner;
import com.vadelma.vault.shard.store.extents.Inventory;
import java.util.function.Consumer;

/** Finds the log extents of the window that should no longer hold entries of the shuffle pool. */
final class LogInspector {
  private final Inventory inventory;
  private final Sweeper sweeper;
  private final ExtentScanner scanner;
  private boolean hasVisitedOutdatedExtent;
  private boolean hasOutdatedExtent;

  LogInspector(LeaderContext context, Inventory inventory, Sweeper sweeper) {
    this.inventory = inventory;
    this.sweeper = sweeper;
    scanner = new ExtentScanner(context, context.pages.getLogExtents());
  }

  /** Returns the result of the last complete scan. */
  boolean hasOutdatedExtent() {
    return hasOutdatedExtent;
  }

  /**
   * Passes {@code onAtRisk} each extent that is beyond repair or would not survive another loss.
   */
  void startScan(Consumer<Extent> onAtRisk) {
    scanner.startScan(
        extent -> {
          if (extent.hasRecentlyRetiredPage()) {
            hasVisitedOutdatedExtent |= sweeper.isOutdated(extent);
            if (isAtRisk(extent)) {
              onAtRisk.accept(extent);
            }
          }
        },
        () -> {
          hasOutdatedExtent = hasVisitedOutdatedExtent;
          hasVisitedOutdatedExtent = false;
        });
  }

  private boolean isAtRisk(Extent extent) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      if (!inventory.hasReadableQuorum(extent, provider)) {
        return true;
      }
    }
    return sweeper.isBeyondRepair(extent);
  }
}
