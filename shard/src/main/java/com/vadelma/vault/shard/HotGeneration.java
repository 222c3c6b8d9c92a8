package com.vadelma.vault.shard;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.shard.ExtentAllocator.OpenExtent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the stores of cached records to the odd-numbered extents, which have their own pad pool
 * and their own, faster sweep. The other extents then keep more of the space for relocated entries.
 */
final class HotGeneration {
  static final int COLD = 0;
  static final int HOT = 1;

  /** The percentage of the allowed pages that this generation gets. */
  static final int SPACE_PERCENT = Integer.getInteger("vadelma.hotSpacePercent", 12);

  final PadPool padPool;
  final ExtentAllocator allocator;
  final Sweeper sweeper;

  private final LeaderContext context;
  private final PageWriter writer;
  private List<PageDraft> pages = List.of();
  private @Nullable OpenExtent target;

  HotGeneration(LeaderContext context, LeaderParts parts, Consumer<Extent> onReleased) {
    this.context = context;
    padPool = new PadPool(context, parts.inventory, HOT);
    allocator = new ExtentAllocator(context, parts.nodes, parts.inventory, parts.proposer, HOT);
    writer =
        new PageWriter(context, parts.nodes, parts.keys, parts.inventory, padPool, parts.proposer);
    sweeper =
        new Sweeper(
            context, HOT, parts.nodes, parts.proposer, padPool, parts.retirement, onReleased);
  }

  void openExtents() {
    padPool.updateTargetSize(sweeper.getAllowedPages());
    allocator.openExtents(sweeper.getAllowedPages());
  }

  /** Returns the packer of this round's hot stores. Those that it cannot take go to cold pages. */
  StorePacker beginRound() {
    target = allocator.findExtent(RoundScheduler.GROUP_PAGES);
    pages = new ArrayList<>();
    int maxPages =
        target == null ? 0 : Math.clamp(padPool.getAvailablePages(), 0, target.getFreeSlots());
    return new StorePacker(pages, context.pageCapacity, maxPages, 0);
  }

  int getPageCount() {
    return pages.size();
  }

  void writeRound() {
    if (target == null) {
      return;
    }
    int padSlotCount =
        Math.clamp(
            (long) padPool.getTargetSize() - padPool.size() - writer.getSlotsInFlight(),
            0,
            Math.min(RoundScheduler.GROUP_PAGES, target.getFreeSlots() - pages.size()));
    Collections.shuffle(pages, context.random);
    if (pages.size() + padSlotCount > 0) {
      writer.writeRound(target, pages, padSlotCount);
    }
  }
}
