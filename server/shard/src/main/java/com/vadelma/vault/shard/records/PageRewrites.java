package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RequestSizes;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Queues the retired pages whose entries must get a new durable copy in the write-ahead log. A
 * flush would do that too, but it ends their delay, and a provider can cause each reason for it.
 *
 * <p>Every page that is sent takes budget unless its extent is outdated, and only pages that the
 * leader retires for other reasons return it. So a provider can raise the writes by a bounded
 * factor, and an idle shard stops writing. Without budget, an extent at risk waits for repair.
 *
 * <p>The budget is small because a leader before release 0.4.0 does not mark rewritten pages. So a
 * new leader always {@linkplain #computeMinElapsedPages assumes} that the whole budget was spent.
 */
public final class PageRewrites {
  private static final int INITIAL_BUDGET_PAGES = 2048;
  private static final double BUDGET_PER_RETIRED_PAGE = 1.0 / 8;

  /** The most budget that accumulates, as a fraction of the longest delay. */
  private static final double MAX_BUDGET_FRACTION = 1.0 / 16;

  /** Bounds the work of one scan of the log. The next scan offers the other extents again. */
  private static final int MAX_QUEUED_PAGES = 8192;

  /** Building a batch visits all pooled entries of each of its extents. */
  private static final int MAX_EXTENTS_PER_BATCH = RequestSizes.GROUP_PAGES;

  private final LeaderContext context;
  private final LongLinkedOpenHashSet queue = new LongLinkedOpenHashSet();

  /** The pages of {@link #queue} that take no budget. */
  private final LongSet outdatedPages = new LongOpenHashSet();

  /** The pages that each log extent had when it was last queued. */
  private final Long2IntLinkedOpenHashMap queuedPageCounts = new Long2IntLinkedOpenHashMap();

  private double budgetPages = INITIAL_BUDGET_PAGES;

  PageRewrites(LeaderContext context) {
    this.context = context;
  }

  /**
   * Returns how many of {@code pageCount} consecutive pages of the window have certainly advanced
   * the pool's clock, apart from each leader's initial budget.
   */
  static double computeMinElapsedPages(int pageCount, int maxDelayPages) {
    return Math.max(0, pageCount - MAX_BUDGET_FRACTION * maxDelayPages)
        / (1 + BUDGET_PER_RETIRED_PAGE);
  }

  void onPagesRetired(int pageCount) {
    budgetPages =
        Math.min(
            budgetPages + BUDGET_PER_RETIRED_PAGE * pageCount,
            Math.max(INITIAL_BUDGET_PAGES, MAX_BUDGET_FRACTION * context.computeMaxPoolDelay()));
  }

  private boolean hasBudgetFor(int pageCount) {
    return queue.size() < MAX_QUEUED_PAGES
        && queue.size() - outdatedPages.size() + pageCount <= budgetPages;
  }

  /**
   * Queues every page of the log extent {@code extent}, once. If dead pages were omitted, the
   * number of pages would show the provider how many of the extent's entries have been flushed.
   */
  void queueExtent(Extent extent) {
    if (queuedPageCounts.get(extent.getNumber()) == extent.getPageCount()
        || !hasBudgetFor(extent.getPageCount())) {
      return;
    }
    queuedPageCounts.put(extent.getNumber(), extent.getPageCount());
    for (int offset = 0; offset < extent.getCapacity(); offset++) {
      if (extent.isPage(offset)) {
        queue.add(Slots.of(extent.getNumber(), offset));
      }
    }
    while (context.pages.findExtent(queuedPageCounts.firstLongKey()) == null) {
      queuedPageCounts.removeFirstInt();
    }
  }

  /** Queues one page, if the budget allows it. */
  public void queuePage(long slot) {
    if (hasBudgetFor(1)) {
      queue.add(slot);
    } else {
      markUnwritten(slot);
    }
  }

  /** Queues one page without charge, since no provider can make an extent outdated. */
  void queueOutdatedPage(long slot) {
    if (queue.size() < MAX_QUEUED_PAGES && queue.add(slot)) {
      outdatedPages.add(slot);
    }
  }

  /** Lets the extent of {@code slot} be queued again, because its last rewrite missed an entry. */
  void markUnwritten(long slot) {
    queuedPageCounts.remove(Slots.getExtentNumber(slot));
  }

  public boolean isEmpty() {
    return queue.isEmpty();
  }

  /**
   * Removes the pages of one log batch. Unless all are outdated, it charges the others and the
   * batch's floor to the budget.
   */
  public LongList takePages(int maxPages) {
    var slots = new LongArrayList();
    var extents = new LongArraySet();
    int outdatedCount = 0;
    while (slots.size() < maxPages && extents.size() < MAX_EXTENTS_PER_BATCH && !queue.isEmpty()) {
      extents.add(Slots.getExtentNumber(queue.firstLong()));
      outdatedCount += outdatedPages.remove(queue.firstLong()) ? 1 : 0;
      slots.add(queue.removeFirstLong());
    }
    if (outdatedCount < slots.size()) {
      budgetPages -= Math.max(RequestSizes.GROUP_PAGES, slots.size()) - outdatedCount;
    }
    return slots;
  }
}
