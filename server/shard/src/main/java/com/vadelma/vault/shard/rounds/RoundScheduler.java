package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Pacer;
import com.vadelma.vault.shard.core.ProviderHealth;
import com.vadelma.vault.shard.records.FetchTable;
import com.vadelma.vault.shard.records.OperationTracker;
import com.vadelma.vault.shard.records.PoolInheritance;
import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.records.ShufflePool;
import com.vadelma.vault.shard.records.StoreQueue;
import com.vadelma.vault.shard.store.pages.PageStore;

/**
 * Decides when log batches, read rounds and probes leave, each on its own schedule, and starts the
 * background work.
 *
 * <p>A batch or read round that is not full leaves at most once per round delay on average, which
 * bounds the cost of its floor. A batch that fills its floor may leave after half that time.
 */
public final class RoundScheduler {
  private static final int LOAD_SMOOTHING = 8;

  private final LeaderContext context;
  private final RoundPlanner planner;
  private final ProviderHealth providers;
  private final OperationTracker tracker;
  private final FetchTable fetches;
  private final StoreQueue stores;
  private final ShufflePool pool;
  private final PageStore store;
  private final PoolInheritance inheritance;
  private final DeferredShares deferredShares;
  private final RoundReads reads;
  private final LogBatches batches;
  private final RewriteBatches rewrites;
  private final Flushes flushes;
  private final BackgroundReads backgroundReads;
  private final Pacer readPacer;
  private final Pacer batchPacer;
  private final Pacer probePacer;
  private long roundCount;
  private boolean isTransferring;
  private double meanRecordsPerRound;

  public RoundScheduler(
      LeaderContext context,
      RoundPlanner planner,
      PageStore store,
      RecordService records,
      DeferredShares deferredShares) {
    this.context = context;
    this.planner = planner;
    this.deferredShares = deferredShares;
    this.store = store;
    inheritance = records.getInheritance();
    providers = store.getProviders();
    tracker = records.getTracker();
    fetches = records.getFetches();
    stores = records.getStores();
    pool = records.getPool();
    reads = new RoundReads(context, planner, store, records, deferredShares);
    batches = new LogBatches(context, planner, store, records);
    rewrites = new RewriteBatches(context, store.getLog(), pool, tracker);
    flushes = new Flushes(context, planner, store.getFlushWriter(), pool);
    backgroundReads = new BackgroundReads(context, store, records);
    readPacer = new Pacer(context);
    batchPacer = new Pacer(context);
    probePacer = new Pacer(context);
  }

  /** While the leadership is being handed over, defers no share, and starts no sweep or flush. */
  public void setTransferring(boolean transferring) {
    isTransferring = transferring;
    deferredShares.setDraining(transferring);
  }

  /** Sends every request that is due, those that clients wait for first. */
  public void sendDueRequests() {
    pool.releaseDueEntries();
    boolean isReachable = providers.getUnreachableProviders().isEmpty();
    boolean hasSentRound = isReachable && trySendRound();
    if (hasSentRound && (reads.hasWork() || batches.hasWork())) {
      // Leaves the next round to another task, since a backlog fills several.
      context.execute(() -> {});
    }
    if (isReachable && providers.isWritable()) {
      rewrites.sendDueBatches();
    }
    if (context.barrier.needsRound() && (hasSentRound || probePacer.pollDue())) {
      providers.probeProviders();
      context.barrier.onRoundSent();
      // After a round, waits a little longer, since the next one usually makes probes needless.
      if (hasSentRound && !RoundPlanner.isQuiet(meanRecordsPerRound)) {
        probePacer.restartInterval(context.roundDelay.getNanos() * 5 / 8);
      } else {
        probePacer.recordEvent(context.roundDelay.getHalfNanos());
      }
    }
    if (isReachable) {
      backgroundReads.sendRereads();
    }
    if (providers.isWritable() && !isTransferring) {
      backgroundReads.sendSweepRequests(
          RoundPlanner.isQuiet(meanRecordsPerRound) || !tracker.hasRecentArrival());
      flushes.sendDueFlushes();
    }
  }

  /** Moves pooled entries out of the extents that should not hold them. Call it periodically. */
  public void vacateExtents() {
    // An extent is rewritten once, so that waits until all its entries are in the pool.
    store.inspectLog(inheritance.isPoolRestored() ? pool::vacateLogExtent : _ -> {});
    pool.flushEntriesThrough(store.findLastOutdatedExtent());
    pool.vacatePages(store.findLastOverdueExtent());
  }

  /** Sends a log batch, a read round or both, and returns false if neither is due. */
  private boolean trySendRound() {
    stores.removeFinishedStores();
    fetches.removeFinishedReads();
    boolean sendsBatch =
        batches.hasWork()
            && (batches.isFull()
                || batchPacer.pollDueWithin(
                    batches.needsNoCover() ? context.roundDelay.getHalfNanos() : 0))
            // Last, since it inspects the nodes of an extent and most events find no batch due.
            && batches.canSendBatch();
    boolean sendsReads = reads.hasWork() && (isReadRoundFull() || readPacer.pollDue());
    if (!sendsBatch && !sendsReads) {
      return false;
    }
    if (planner.hidesOperationType(meanRecordsPerRound)) {
      sendsBatch = batches.canSendBatch();
      sendsReads = true;
    }
    context.addCount(ShardMetrics.Counter.DATA_ROUNDS, 1);
    context.observer.onRoundStarted(context.shard, roundCount++);
    int recordCount = fetches.size() + stores.size();

    if (sendsBatch) {
      batches.sendBatch();
      batchPacer.recordEvent(context.roundDelay.getNanos());
    }
    if (sendsReads) {
      reads.sendReads(planner.planShape(measureLoad()));
      readPacer.recordEvent(context.roundDelay.getNanos());
    }
    meanRecordsPerRound += (recordCount - meanRecordsPerRound) / LOAD_SMOOTHING;
    batches.updateFloor(meanRecordsPerRound);
    return true;
  }

  private boolean isReadRoundFull() {
    return reads.isFull()
        || (RoundPlanner.isQuiet(meanRecordsPerRound)
            && RoundPlanner.isBulkTransfer(measureLoad())
            && reads.hasRoomForBulk());
  }

  private RoundShape.Load measureLoad() {
    return new RoundShape.Load(meanRecordsPerRound, fetches.getMaxRemainingFragments());
  }
}
