package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.NodeSpace;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.store.nodes.StorageNodes;

/**
 * Decides how many slots may lie ahead of the sweep: the space factor times the live pages, or
 * fewer if the providers' disks would not hold them.
 *
 * <p>An extent stays until the sweep has passed the last page that uses its pads, up to the longest
 * pad delay later. A freshly loaded store has no such extents yet, so it grows even if it is only
 * read. The budget allows for that growth before it happens. Each shard may grow by the fraction by
 * which the fullest provider may, so shards need no coordination. A shard that a split created
 * applies that fraction to the size of the average shard, if it is smaller.
 */
final class SpaceBudget {
  /**
   * A shard may always keep this many pad pools. With fewer slots, the sweep would fence pads
   * before they are used.
   */
  private static final int MIN_PAD_POOLS_PER_SHARD = 4;

  /** Stores are refused if the disks cannot hold this space factor. Packing alone may need 1.7. */
  private static final double MIN_SPACE_FACTOR = 1.75;

  /**
   * The least space factor while stores are refused. Packing may not reach it, but the dead bytes
   * at the nodes can still outgrow their reserve, and a sweep that never ends is better than a full
   * disk.
   */
  private static final double EMERGENCY_SPACE_FACTOR = 1.25;

  /** How far the slots may grow beyond their number when space became low. */
  private static final double LOW_SPACE_GROWTH = 1.2;

  /** The sweep aims at this fraction of the budget, so that the nodes stay above their reserve. */
  private static final double TARGET_UTILIZATION = 0.96;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ProviderSpace providerSpace;
  private double diskSlotLimit = Double.POSITIVE_INFINITY;
  private double minSpareRatio;
  private long lowSpaceSlotLimit = Long.MAX_VALUE;

  SpaceBudget(LeaderContext context, StorageNodes nodes) {
    this.context = context;
    this.nodes = nodes;
    providerSpace = new ProviderSpace(context, nodes);
  }

  /** Returns whether stores must be refused, to leave the remaining space to relocation. */
  boolean isSpaceLow() {
    return nodes.isSpaceLow() || getMinSlots() > diskSlotLimit;
  }

  /** Returns the {@link NodeSpace#computeSpareRatio ratio} below which space is low. */
  double getMinSpareRatio() {
    return minSpareRatio;
  }

  long getAllowedSlots() {
    double targetSlots =
        Math.min(
            context.settings.spaceFactor() * context.estimateLivePages(),
            TARGET_UTILIZATION * diskSlotLimit);
    double emergencySlots =
        Math.min(getMinSlots(), EMERGENCY_SPACE_FACTOR * context.estimateLivePages());
    double slots =
        isSpaceLow()
            ? Math.clamp(targetSlots, emergencySlots, getMinSlots())
            : Math.max(getMinSlots(), targetSlots);
    return Math.max(
        Math.min(lowSpaceSlotLimit, (long) slots),
        (long) MIN_PAD_POOLS_PER_SHARD * context.settings.minPadPoolSize());
  }

  /**
   * Recomputes the limits from the space that the nodes report. {@code storedSlots} counts all
   * extents, and {@code slotsAhead} those that the sweep has not passed.
   */
  void updateLimits(long storedSlots, long slotsAhead, long maxPadDelaySlots) {
    long allowedSlots = Math.max(1, getAllowedSlots());
    // Estimates the slots behind the sweep that cannot be released yet: those of the longest pad
    // delay, those of the entries in the shuffle pool and its backlog, and one extent.
    double expectedSlotsBehind =
        maxPadDelaySlots
            + (double) context.computeMaxPoolDelay()
            + RequestSizes.MAX_BACKLOG_PAGES
            + (double) storedSlots / Math.max(1, context.pages.getExtents().size());
    double slotsBehind = Math.max(expectedSlotsBehind, (double) (storedSlots - slotsAhead));
    double storedPerAllowedSlot = 1 + slotsBehind / allowedSlots;
    // A child grows from nothing, into space that was checked when its split was accepted.
    double growthLimit =
        context.isReceivingHandover()
            ? Double.POSITIVE_INFINITY
            : providerSpace.computeSpareRatio();
    double currentSlots = Math.max(1, storedSlots);
    // An activated child is densely packed, whereas its parent still holds the moved records'
    // slots.
    double growthBaseSlots =
        context.isActivatedChild() && growthLimit > 0 && Double.isFinite(growthLimit)
            ? Math.max(currentSlots, providerSpace.computeSpareSlotsPerShard() / growthLimit)
            : currentSlots;
    diskSlotLimit = (currentSlots + growthBaseSlots * growthLimit) / storedPerAllowedSlot;
    minSpareRatio = (getMinSlots() * storedPerAllowedSlot - currentSlots) / growthBaseSlots;
    if (!isSpaceLow()) {
      lowSpaceSlotLimit = Long.MAX_VALUE;
    } else if (lowSpaceSlotLimit == Long.MAX_VALUE) {
      lowSpaceSlotLimit = (long) (LOW_SPACE_GROWTH * slotsAhead);
    }
  }

  private double getMinSlots() {
    return Math.min(context.settings.spaceFactor(), MIN_SPACE_FACTOR) * context.estimateLivePages();
  }
}
