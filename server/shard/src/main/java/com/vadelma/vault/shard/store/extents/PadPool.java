package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;

/**
 * Orders each provider's durable, unused pads. A pad is used after a uniformly random delay, so the
 * shares of a page have unrelated ages. The directory records which pads are unused; the order is
 * drawn anew by each leader.
 *
 * <p>A page must survive the loss of one more node, so its pads need a readable write quorum. When
 * a pad without one is due, the pads of its extent are <em>suspended</em>: they do not count, so
 * flushes replace them, and they return with their nodes or after a repair.
 */
public class PadPool {

  /** The page table stores the distance to a pad in 31 bits, so older pads are left unused. */
  private static final long MAX_PAD_DISTANCE = 1L << 30;

  /** The suspended extents per provider that one call of {@link #resumePads} tests. */
  private static final int MAX_RESUME_CHECKS = 64;

  /** After this many, the rest of a flush holds only pads, which replace the suspended ones. */
  private static final int MAX_SUSPENSIONS_PER_FLUSH = 128;

  /** The age, in slots per pad of the pool, beyond which a new leader leaves a pad unused. */
  private static final int MAX_PAD_AGE_IN_POOLS = 3;

  private final LeaderContext context;
  private final Inventory inventory;
  private final List<PadQueue> pads = new ArrayList<>();

  /** By extent number, the pads that flushes have taken and not yet proposed or given up. */
  private final Long2IntOpenHashMap padCountsInFlight = new Long2IntOpenHashMap();

  private final ExtentScanner loader;
  private long slotCount;
  private int targetSize;
  private int flushSuspensionCount;
  private boolean isFlushOnHealthyExtents;

  /** The pads that fences have removed from the pool, and that no flush has replaced yet. */
  private int fencedPadCount;

  /** How often the pads of an extent were dropped while a flush had one of them. */
  private long dropCountInFlight;

  public PadPool(LeaderContext context, Inventory inventory) {
    this.context = context;
    this.inventory = inventory;
    loader = new ExtentScanner(context, context.pages.getDataExtents());
    inventory.setDegradationListener(this::dropPads);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      pads.add(new PadQueue());
    }
  }

  /**
   * Takes over the recent pads that earlier leaders wrote. An older one, which a failed flush or a
   * full pool has left unused, would keep its extent, and all after it, for another pass of the
   * sweep.
   */
  public void loadPads() {
    slotCount = context.pages.getDataExtents().getWrittenSlotCount();
    long minPosition = slotCount - (long) MAX_PAD_AGE_IN_POOLS * targetSize;
    var endPosition = new AtomicLong();
    loader.startScan(
        extent -> {
          long position = endPosition.getAndAdd(extent.getWrittenSlotCount());
          if (endPosition.get() > minPosition && hasFullLengthPads(extent)) {
            addPads(
                new SlotRange(extent, 0, extent.getCapacity()),
                position + extent.getWrittenSlotCount() / 2,
                extent::getUnusedPadCount);
          }
        },
        () -> {});
  }

  /**
   * Returns whether the inherited pads are still being loaded or checked. No flush may start
   * meanwhile.
   */
  public boolean isLoading() {
    return loader.isScanning() || inventory.hasPendingComparison();
  }

  private boolean hasFullLengthPads(Extent extent) {
    return extent.getWrappedSeed() != null
        && (extent.getFormat().version() > ExtentFormat.FIRST_VERSION
            || context.settings.padSeedBytes() == 0);
  }

  public void updateTargetSize(long allowedPages) {
    targetSize = (int) Math.max(getMinSize(), allowedPages * context.settings.padPoolFraction());
  }

  /** Returns the size below which the pool is replenished even without traffic. */
  public int getMinSize() {
    return Math.max(RequestSizes.BULK_FLOOR_PAGES * 2, context.settings.minPadPoolSize());
  }

  /** Returns the slots that this leader found in the directory or has committed since. */
  public long getCommittedSlotCount() {
    return slotCount;
  }

  public int getTargetSize() {
    return targetSize;
  }

  /**
   * Returns the longest delay of a pad, which is twice the mean. Three slots in four add a pad at a
   * provider, so the mean is 4/3 of the pool size.
   */
  public long getMaxDelaySlots() {
    return 8L * targetSize / 3;
  }

  /** Returns the pads of the provider that has fewest. */
  public int size() {
    int size = Integer.MAX_VALUE;
    for (PadQueue queue : pads) {
      size = Math.min(size, queue.size());
    }
    return size;
  }

  /**
   * Returns how many pages can take pads. A quarter of the minimum size is held back, because the
   * pads of a nearly empty pool could be linked to their pages by age.
   */
  public int getAvailablePages() {
    return size() - getMinSize() / 4;
  }

  /** Adds the pads that the directory has just committed in {@code range}. */
  public void onSlotsCommitted(SlotRange range) {
    addPads(
        range,
        slotCount + range.slotCount() / 2,
        provider ->
            BitSet.valueOf(
                    range
                        .extent()
                        .copyUnusedPadBits(provider, range.firstOffset(), range.slotCount()))
                .cardinality());
    slotCount += range.slotCount();
  }

  private void addPads(SlotRange range, long minDueTime, IntUnaryOperator padCounts) {
    for (int provider = 0; provider < pads.size(); provider++) {
      PadQueue queue = pads.get(provider);
      if (queue.size() < targetSize + targetSize / 2 && !hasLostPads(range.extent(), provider)) {
        queue.addGroup(
            new PadGroup(
                range,
                provider,
                padCounts.applyAsInt(provider),
                minDueTime,
                minDueTime + getMaxDelaySlots(),
                context.random));
      }
    }
  }

  private void dropPads(Extent extent, int provider) {
    pads.get(provider).removeExtent(extent);
    dropCountInFlight += padCountsInFlight.containsKey(extent.getNumber()) ? 1 : 0;
  }

  /**
   * Starts a flush. The result later tells whether all its pads are certainly still usable, which
   * spares a call of {@link #isUsable} for each.
   */
  public BooleanSupplier beginFlush() {
    flushSuspensionCount = 0;
    isFlushOnHealthyExtents = inventory.isEveryCopyInService();
    long initialDropCount = dropCountInFlight;
    return () -> dropCountInFlight == initialDropCount && inventory.isEveryCopyInService();
  }

  /** Skips the unusable pads that are due first, and returns whether one page can take pads. */
  public boolean preparePadsForPage() {
    for (int provider = 0; provider < pads.size(); provider++) {
      PadQueue queue = pads.get(provider);
      while (queue.size() > 0 && !isFirstPadUsable(queue, provider)) {
        if (++flushSuspensionCount > MAX_SUSPENSIONS_PER_FLUSH) {
          return false;
        }
        queue.suspendFirstExtent();
      }
    }
    return getAvailablePages() > 0;
  }

  private boolean isFirstPadUsable(PadQueue queue, int provider) {
    return isFlushOnHealthyExtents
        ? !isTooDistant(queue.getFirstExtentNumber())
        : hasUsablePads(queue.getFirstExtent(), provider);
  }

  private boolean isTooDistant(long extentNumber) {
    return Slots.of(context.pages.getNextExtentNumber() - extentNumber, 0) > MAX_PAD_DISTANCE;
  }

  /** Returns to the pool some of the suspended pads that have a quorum again. */
  public void resumePads() {
    for (int index = 0; index < pads.size(); index++) {
      int provider = index;
      pads.get(provider)
          .resumeExtents(MAX_RESUME_CHECKS, extent -> hasUsablePads(extent, provider));
    }
  }

  /**
   * Returns the slot of the pad to use at {@code provider} for the page at {@code pageSlot}. Call
   * {@link #preparePadsForPage} before each page.
   */
  public long takePad(int provider, long pageSlot) {
    long padSlot = pads.get(provider).takePad(context.random);
    Invariants.checkAtMost("the slot of a pad", padSlot, "the slot before its page", pageSlot - 1);
    padCountsInFlight.addTo(Slots.getExtentNumber(padSlot), 1);
    return padSlot;
  }

  /** Call once the page that took the pad of {@code slot} is proposed or has failed. */
  public void onPadSpent(long slot) {
    if (padCountsInFlight.addTo(Slots.getExtentNumber(slot), -1) == 1) {
      padCountsInFlight.remove(Slots.getExtentNumber(slot));
    }
  }

  /**
   * Removes the pads of {@code extent} from the pool, and returns whether its fence may be
   * proposed. That waits for the flushes that have one: their pages would fail, and the wasted
   * slots would make the sweep fence more extents.
   */
  public boolean prepareFence(Extent extent) {
    int initialSize = size();
    pads.forEach(queue -> queue.removeExtent(extent));
    fencedPadCount = Math.min(fencedPadCount + initialSize - size(), 2 * targetSize);
    return !isLoading() && !padCountsInFlight.containsKey(extent.getNumber());
  }

  /**
   * Returns how many of {@code padCount} new pads replace fenced ones, each of which counts once.
   */
  public int claimFencedPads(int padCount) {
    int claimedCount = Math.min(padCount, fencedPadCount);
    fencedPadCount -= claimedCount;
    return claimedCount;
  }

  /** Returns whether a page with this pad may be proposed now. */
  public boolean isUsable(long slot, int provider) {
    return context.pages.hasUnusedPad(slot, provider)
        && hasUsablePads(context.pages.getExtentOf(slot), provider);
  }

  private boolean hasUsablePads(Extent extent, int provider) {
    return !hasLostPads(extent, provider) && inventory.hasReadableQuorum(extent, provider);
  }

  /** Returns whether the pads of {@code extent} at {@code provider} will never be usable. */
  private boolean hasLostPads(Extent extent, int provider) {
    long number = extent.getNumber();
    return extent.getUnusedPadCount(provider) == 0
        || isTooDistant(number)
        || inventory.isDegraded(number, provider);
  }
}
