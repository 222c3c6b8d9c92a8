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
  private static final int VOLUME_SMOOTHING = 4;

  private final LeaderContext context;
  private final RoundPlanner planner;
  private final ProviderHealth providers;
  private final WriteAheadLog log;
  private final OperationTracker tracker;
  private final StoreQueue stores;
  private final ShufflePool pool;
  private double meanRootPages;
  private int floorPages = RequestSizes.GROUP_PAGES;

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

  /** Sets the floor of the next batch from earlier rounds, so it shows nothing of that batch. */
  void updateFloor(double meanRecordsPerRound) {
    floorPages = planner.planLogFloor(meanRecordsPerRound, meanRootPages);
    log.setFloorPages(floorPages);
  }

  boolean canSendBatch() {
    return providers.isWritable()
        && log.findCapacity() > 0
        && pool.getCredit().countFreePages(Source.STORE) >= floorPages;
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
    return stores.estimatePages() >= floorPages;
  }

  void sendBatch() {
    int storePages = stores.estimatePages();
    // Skips repetitions, whose effect on the floor would show whether a failed batch held stores.
    if (!log.isRepeatDue()) {
      double rootPages = Math.sqrt(Math.min(storePages, RequestSizes.FULL_REQUEST_PAGES));
      meanRootPages += (rootPages - meanRootPages) / VOLUME_SMOOTHING;
    }
    LogPlan plan =
        planner.planLogBatch(
            new LogPlan.Inputs(
                log.findCapacity(),
                pool.getCredit().countFreePages(Source.STORE),
                storePages,
                floorPages));
    var packer = new StorePacker(context.pageCapacity, plan.maxPages());
    stores.fillPages(packer, plan.fragmentQuota());
    List<PageDraft> pages =
        packer.finishPages(plan.minPages(), count -> planner.planLogPages(plan, count));
    // A provider can make a batch fail, so only its repetition advances the pool's clock.
    log.writeBatch(pages, isDurable -> pool.onPagesRetired(isDurable ? pages.size() : 0));
  }
}
