package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.records.FetchTable;
import com.vadelma.vault.shard.records.PoolCredit;
import com.vadelma.vault.shard.records.PoolCredit.Source;
import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.store.pages.PageStore;

/** Carries out the {@link ReadPlan} of each read round. */
final class RoundReads {
  private final LeaderContext context;
  private final RoundPlanner planner;
  private final PageStore store;
  private final RecordService records;
  private final FetchTable fetches;
  private final PoolCredit credit;
  private final DeferredShares deferredShares;

  RoundReads(
      LeaderContext context,
      RoundPlanner planner,
      PageStore store,
      RecordService records,
      DeferredShares deferredShares) {
    this.context = context;
    this.planner = planner;
    this.store = store;
    this.records = records;
    this.deferredShares = deferredShares;
    fetches = records.getFetches();
    credit = records.getPool().getCredit();
    credit.setPagesInFlight(
        Source.MISS,
        () ->
            store.getReader().getPagesInFlight()
                - records.getRetiredPages().countBackgroundReads());
  }

  boolean hasWork() {
    deferredShares.setPoolClock(records.getPool().getClock());
    return (fetches.size() > 0 && credit.countFreePages(Source.MISS) > 0)
        || deferredShares.needsFlush();
  }

  boolean isFull() {
    return Math.min(fetches.size(), credit.countFreePages(Source.MISS))
        >= RequestSizes.FULL_REQUEST_PAGES;
  }

  /** Returns whether a bulk transfer may send its next round without delay. */
  boolean hasRoomForBulk() {
    return store.getReader().getPagesInFlight() < 2 * RequestSizes.MAX_REQUEST_PAGES
        && credit.countFreePages(Source.MISS) > RequestSizes.MAX_REQUEST_PAGES;
  }

  void sendReads(RoundShape shape) {
    var selector =
        new ReadSelector(context, shape, store.getUnreadPages(), records.getWriteCauses());
    ReadPlan plan =
        planner.planReads(
            shape,
            new ReadPlan.Inputs(
                credit.countFreePages(Source.MISS), fetches.size(), deferredShares.needsFlush()));
    selector.addPlannedPages(plan, fetches);
    selector.sendBatch(
        plan.defersShares(), deferredShares, store.getReader(), records.getRetiredPages());
    records.getInheritance().onReadsStarted(selector.getSlots());
    selector.getRequestedTags().forEach(records.getRetiredPages()::onPageRequested);
    records.getPool().onPagesRetired(selector.getSlots().size());
  }
}
