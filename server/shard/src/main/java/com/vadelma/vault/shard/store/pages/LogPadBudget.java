package com.vadelma.vault.shard.store.pages;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket that limits the log pads that a provider can waste by reporting them lost.
 *
 * <p>The unit is the pads of one log extent. Logged pages earn a multiple of the pads that they
 * use. Time earns a few extents per second, so stores resume as soon as the losses end.
 */
final class LogPadBudget {
  /** Replaces all ready extents 16 times. */
  private static final int CAPACITY_EXTENTS = 128;

  private static final int EARNED_SLOTS_PER_PAGE = 4;
  private static final long NANOS_PER_EARNED_EXTENT = TimeUnit.MILLISECONDS.toNanos(250);

  private double availableExtents = CAPACITY_EXTENTS;
  private long updateNanos;

  LogPadBudget(long nowNanos) {
    updateNanos = nowNanos;
  }

  void advanceTime(long nowNanos) {
    addCredit((double) (nowNanos - updateNanos) / NANOS_PER_EARNED_EXTENT);
    updateNanos = nowNanos;
  }

  boolean allowsExtent() {
    return availableExtents >= 1;
  }

  void onExtentOpened() {
    availableExtents--;
  }

  void onPagesLogged(int pageCount, int extentSlots) {
    addCredit((double) EARNED_SLOTS_PER_PAGE * pageCount / extentSlots);
  }

  private void addCredit(double extentCount) {
    availableExtents = Math.min(CAPACITY_EXTENTS, availableExtents + extentCount);
  }
}
