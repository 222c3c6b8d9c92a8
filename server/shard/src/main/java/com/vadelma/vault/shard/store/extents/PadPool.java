package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RoundSizes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders each provider's durable, unused pads. A pad is used after a uniformly random delay, so the
 * shares of a page have unrelated ages. The directory records which pads are unused; the order is
 * drawn anew by each leader.
 */
public class PadPool {

  /** The page table stores the distance to a pad in 31 bits, so older pads are left unused. */
  private static final long MAX_PAD_DISTANCE = 1L << 30;

  /** The pool is purged of such pads in steps of this many slots, which keeps within 31 bits. */
  private static final long PAD_EXPIRY_STEP = MAX_PAD_DISTANCE / 2;

  /** The age, in slots per pad of the pool, beyond which a new leader leaves a pad unused. */
  private static final int MAX_PAD_AGE_IN_POOLS = 3;

  private final LeaderContext context;
  private final Inventory inventory;
  private final List<PadQueue> pads = new ArrayList<>();

  /** The extents with unused pads whose fence is proposed and not yet applied. */
  private final LongSet extentsBeingFenced = new LongOpenHashSet();

  private long slotCount;
  private long oldestUsableSlot;
  private int targetSize;
  private boolean hasUnusablePads = true;

  public PadPool(LeaderContext context, Inventory inventory) {
    this.context = context;
    this.inventory = inventory;
    inventory.setDegradationListener(this::invalidatePads);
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
    long totalSlots =
        context.pages.getDataExtents().stream().mapToLong(Extent::getWrittenSlotCount).sum();
    long oldestSlotCount = totalSlots - (long) MAX_PAD_AGE_IN_POOLS * targetSize;
    for (Extent extent : context.pages.getDataExtents()) {
      boolean isRecent = slotCount + extent.getWrittenSlotCount() > oldestSlotCount;
      for (int offset = 0;
          isRecent && hasFullLengthPads(extent) && offset < extent.getCapacity();
          offset++) {
        addPads(extent, offset, slotCount + offset);
      }
      slotCount += extent.getWrittenSlotCount();
    }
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
    return Math.max(RoundSizes.BULK_FLOOR_PAGES * 2, context.settings.minPadPoolSize());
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
    // Log extents use up slot numbers even while no flush takes a pad.
    long oldestSlot = Slots.of(context.pages.getNextExtentNumber(), 0) - MAX_PAD_DISTANCE;
    if (oldestSlot - oldestUsableSlot >= PAD_EXPIRY_STEP) {
      oldestUsableSlot = oldestSlot;
      invalidatePads();
    }
    if (hasUnusablePads) {
      removeUnusablePads();
    }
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

  /** Adds the pads that the directory has just committed in {@code slot}. */
  public void onSlotCommitted(Extent extent, int offset) {
    addPads(extent, offset, slotCount++);
  }

  private void addPads(Extent extent, int offset, long earliestDue) {
    for (int provider = 0; provider < pads.size(); provider++) {
      PadQueue queue = pads.get(provider);
      if (extent.hasUnusedPad(offset, provider)
          && Slots.of(extent.getNumber(), offset) >= oldestUsableSlot
          && !inventory.isDegraded(extent.getNumber(), provider)
          && queue.size() < targetSize + targetSize / 2) {
        long due = earliestDue + context.random.nextLong(getMaxDelaySlots() + 1);
        queue.addPad(due, Slots.of(extent.getNumber(), offset));
      }
    }
  }

  /** Returns the slot of the pad to use at {@code provider} for the page at {@code pageSlot}. */
  public long takePad(int provider, long pageSlot) {
    long padSlot = pads.get(provider).removeFirst();
    Invariants.checkAtMost("the slot of a pad", padSlot, "the slot before its page", pageSlot - 1);
    return padSlot;
  }

  /**
   * Makes {@link #isUsable} false for the pads of {@code extent}. They leave the pool only when the
   * fence is applied, because the flush that is being built has already counted them.
   */
  public void onFenceProposed(Extent extent) {
    if (extent.getWrappedSeed() != null) {
      extentsBeingFenced.add(extent.getNumber());
    }
  }

  public void onFenceApplied(long extentNumber) {
    hasUnusablePads |= extentsBeingFenced.remove(extentNumber);
  }

  /** Returns whether the directory would accept a page with this pad if it were proposed now. */
  public boolean isUsable(long slot, int provider) {
    long extentNumber = Slots.getExtentNumber(slot);
    return context.pages.hasUnusedPad(slot, provider)
        && !extentsBeingFenced.contains(extentNumber)
        && !inventory.isDegraded(extentNumber, provider);
  }

  private void invalidatePads() {
    hasUnusablePads = true;
  }

  private void removeUnusablePads() {
    hasUnusablePads = false;
    for (int index = 0; index < pads.size(); index++) {
      int provider = index;
      pads.get(provider)
          .removeSlotsIf(slot -> slot < oldestUsableSlot || !isUsable(slot, provider));
    }
  }
}
