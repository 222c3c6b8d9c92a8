package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.records.OperationTracker;
import com.vadelma.vault.shard.records.PageDraft;
import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.records.RelocationPool;
import com.vadelma.vault.shard.records.StorePacker;
import com.vadelma.vault.shard.records.StoreQueue;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.pages.PageWriter;
import com.vadelma.vault.shard.store.pages.WriteCapacity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Carries out the {@link WritePlan} of each round: packs stores, relocated entries and cover. */
final class RoundWrites {
  private final LeaderContext context;
  private final RoundPlanner planner;
  private final PageWriter writer;
  private final OperationTracker tracker;
  private final StoreQueue stores;
  private final RelocationPool pool;
  private int lastWrittenPages;

  RoundWrites(
      LeaderContext context, RoundPlanner planner, PageWriter writer, RecordService records) {
    this.context = context;
    this.planner = planner;
    this.writer = writer;
    tracker = records.getTracker();
    stores = records.getStores();
    pool = records.getPool();
  }

  boolean hasWork() {
    return hasStores()
        || writer.needsPads()
        || pool.isFlushing()
        || pool.getExcessPages() >= RoundSizes.FULL_ROUND_PAGES;
  }

  /**
   * Returns whether a store waits, or a stalled or failed round must be repeated. The repetition
   * does not depend on whether that round held a store, so it does not reveal one.
   */
  boolean hasStores() {
    return stores.size() > 0 || (writer.isRepeatDue() && tracker.hasRecentArrival());
  }

  boolean isFull() {
    return stores.estimatePages() + pool.getExcessPages() >= RoundSizes.FULL_ROUND_PAGES;
  }

  int getMaxRemainingFragments() {
    return stores.getMaxRemainingFragments();
  }

  int getLastWrittenPages() {
    return lastWrittenPages;
  }

  /** Writes one round to {@code target}, and returns the number of stores that it served. */
  int sendWrites(RoundShape shape, OpenExtent target) {
    WriteCapacity capacity = writer.measureCapacity(target);
    var demand =
        new WritePlan.Demand(
            stores.estimatePages(),
            pool.getExcessPages(),
            pool.getEarlyPages(),
            context.roundDelay.isLengthened());
    WritePlan plan = planner.planWrites(shape, capacity, demand);
    var pages = new ArrayList<PageDraft>();
    var packer =
        new StorePacker(
            pages,
            context.pageCapacity,
            plan.maxPages() - plan.relocationPages(),
            plan.relocationPages());
    int recordCount = stores.fillPages(packer, plan.fragmentQuota());
    pages.forEach(pool::fillPage);
    int minPages =
        Math.max(shape.floorPages(), plan.pagesPerFragment() * stores.getMaxSuppliedFragments());
    while (pages.size() < plan.maxPages()
        && (pages.size() < minPages
            || pool.getExcessPages() > 0
            || (capacity.nextOffset() + pages.size()) % plan.alignmentPages() != 0)) {
      var page = new PageDraft(context.pageCapacity);
      pool.fillPage(page);
      pages.add(page);
    }
    writePages(target, pages, planner.planPadSlots(plan, capacity, pages.size()));
    return recordCount;
  }

  private void writePages(OpenExtent target, List<PageDraft> pages, int padSlotCount) {
    Collections.shuffle(pages, context.random);
    for (PageDraft page : pages) {
      page.setClosingProvider(planner.chooseClosingProvider(page.findFragment(), context.random));
      context.addCount(Counter.ENTRY_BYTES_WRITTEN, context.pageCapacity - page.getFreeBytes());
    }
    lastWrittenPages = pages.size();
    pool.onPagesWritten(pages.size());
    if (pages.size() + padSlotCount > 0) {
      writer.writeRound(target, pages, padSlotCount);
    }
  }
}
