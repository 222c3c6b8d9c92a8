package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.ProviderHealth;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.records.OperationTracker;
import com.vadelma.vault.shard.records.PageDraft;
import com.vadelma.vault.shard.records.PoolCredit.Source;
import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.records.ShufflePool;
import com.vadelma.vault.shard.records.StorePacker;
import com.vadelma.vault.shard.records.StoreQueue;
import com.vadelma.vault.shard.store.pages.PageStore;
import com.vadelma.vault.shard.store.pages.WriteAheadLog;
import java.util.List;

/** Carries out the {@link LogPlan} of each log batch. */
final class LogBatches {
  private final LeaderContext context;
  private final RoundPlanner planner;
  private final ProviderHealth providers;
  private final WriteAheadLog log;
  private final OperationTracker tracker;
  private final StoreQueue stores;
  private final ShufflePool pool;

  LogBatches(LeaderContext context, RoundPlanner planner, PageStore store, RecordService records) {
    this.context = context;
    this.planner = planner;
    providers = store.getProviders();
    log = store.getLog();
    tracker = records.getTracker();
    stores = records.getStores();
    pool = records.getPool();
    pool.getCredit().setPagesInFlight(Source.STORE, log::getPagesInFlight);
  }

  boolean canSendBatch() {
    return providers.isWritable()
        && log.findCapacity() > 0
        && pool.getCredit().countFreePages(Source.STORE) >= RequestSizes.GROUP_PAGES;
  }

  /**
   * Returns whether a store waits, or a stalled or failed batch must be repeated. The repetition
   * does not depend on whether that batch held a store, so it does not reveal one.
   */
  boolean hasWork() {
    return stores.size() > 0 || (log.isRepeatDue() && tracker.hasRecentArrival());
  }

  boolean isFull() {
    return Math.min(stores.estimatePages(), pool.getCredit().countFreePages(Source.STORE))
        >= RequestSizes.FULL_REQUEST_PAGES;
  }

  /** Returns whether the waiting stores fill a batch's floor. */
  boolean needsNoCover() {
    return stores.estimatePages() >= RequestSizes.GROUP_PAGES;
  }

  void sendBatch() {
    LogPlan plan =
        planner.planLogBatch(
            new LogPlan.Inputs(
                log.findCapacity(),
                pool.getCredit().countFreePages(Source.STORE),
                stores.estimatePages()));
    var packer = new StorePacker(context.pageCapacity, plan.maxPages());
    stores.fillPages(packer, plan.fragmentQuota());
    List<PageDraft> pages = packer.finishPages(plan.minPages());
    // A provider can make a batch fail, so only its repetition advances the pool's clock.
    log.writeBatch(pages, isDurable -> pool.onPagesRetired(isDurable ? pages.size() : 0));
  }
}
