package com.vadelma.vault.engine;

import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.DirectoryListener;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.Barrier;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Permutations;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.damage.DamageTracker;
import com.vadelma.vault.engine.damage.LostArrayMonitor;
import com.vadelma.vault.engine.failover.CacheReplicator;
import com.vadelma.vault.engine.failover.CopyMark;
import com.vadelma.vault.engine.failover.LayoutCheckingRunner;
import com.vadelma.vault.engine.failover.Refill;
import com.vadelma.vault.engine.jobs.JobScheduler;
import com.vadelma.vault.engine.log.WriteAheadLog;
import com.vadelma.vault.engine.records.RecordService;
import com.vadelma.vault.engine.refresh.RefreshScheduler;
import com.vadelma.vault.engine.rounds.RoundClock;
import com.vadelma.vault.engine.rounds.Rounds;
import com.vadelma.vault.engine.rounds.StepReader;
import com.vadelma.vault.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;

/**
 * Connects the parts of a leader that move blocks: the log, rounds, jobs and the refill. It exists
 * once the leader knows that its directory is current.
 */
final class DataPath implements DirectoryListener, JobScheduler.Host {
  /** The memory for the steps that paced jobs lag behind, which matters on a small shard. */
  private static final long LAG_RESERVE_BYTES = 1 << 20;

  private final LeaderContext context;
  private final ShardStorage storage;
  private final CacheReplicator replicator;
  private final BlockCache cache;
  private final Permutations permutations;
  private final DamageTracker damage;
  private final LostArrayMonitor lostArrays;
  private final JobScheduler jobs;
  private final WriteAheadLog log;
  private final Rounds rounds;
  private final RoundClock clock;
  private final Refill refill;
  private final RefreshScheduler refreshes;
  private final EngineMonitor monitor;
  private final List<Runnable> deletions = new ArrayList<>();
  private boolean hasPreparedLog;

  /** The id of the last job that has waited for the refill, or -1. */
  private long lastDelayedJobId = -1;

  DataPath(
      LeaderContext context,
      Barrier barrier,
      Proposer proposer,
      ShardStorage storage,
      EngineEnvironment environment,
      CacheReplicator replicator,
      RecordService records) {
    this.context = context;
    this.storage = storage;
    this.replicator = replicator;
    cache = replicator.getCache();
    permutations = new Permutations(context);
    damage = new DamageTracker(context, proposer, storage.getArrays(), cache);
    lostArrays = new LostArrayMonitor(context, storage, damage);
    var checkingRunner = new LayoutCheckingRunner(context, storage, environment.jobRunner());
    jobs = new JobScheduler(context, proposer, storage, checkingRunner, damage, this);
    log =
        new WriteAheadLog(
            context, barrier, proposer, storage, jobs, cache, records.getWaitingWrites());
    var reader = new StepReader(context, storage::getRoundReader, permutations, damage);
    rounds =
        new Rounds(context, proposer, cache, records.getMissedBlocks(), reader, log, jobs, damage);
    clock = new RoundClock(context, barrier, proposer, storage, log, rounds);
    refill = new Refill(context, storage, environment.refillThreads(), permutations, damage);
    refreshes = new RefreshScheduler(context, proposer, storage, log, damage, clock::isInUse);
    monitor = new EngineMonitor(context, cache, rounds, refill);
  }

  void start() {
    context.directory.setListener(this);
    damage.start();
    refill.start(replicator.adoptCopy(this::getCopyMark));
    refreshes.start();
  }

  private CopyMark getCopyMark() {
    return refill.isComplete()
        ? new CopyMark(rounds.getCompletedStep(), context.directory.getLogEndOffset())
        : CopyMark.NONE;
  }

  void stop() {

    jobs.stop();
  }

  /** Starts whatever work the last events have made possible. */
  void poll(long arrivalCount, boolean hasRequests) {
    clock.recordRequests(arrivalCount, hasRequests);
    // Without requests, faults must not cause writes, so lost pads are not replaced.
    if (clock.isInUse() || !hasPreparedLog) {
      hasPreparedLog |= log.prepareExtents();
    }
    lostArrays.markLostArrays(clock.isInUse());
    log.proposeBatches();
    jobs.pollJobs();
    clock.poll();
    updateCatchUp();
    // A deletion during the refill would make it wait for an extent that is gone.
    if (!deletions.isEmpty() && refill.isComplete()) {
      deletions.forEach(Runnable::run);
      deletions.clear();
    }
  }

  /** The jobs that waited for the refill have used up their lag, and would have to start again. */
  private void updateCatchUp() {
    if (refill.isComplete() && !replicator.isCatchingUp()) {
      return;
    }
    List<PlannedJob> planned = context.directory.getJobs();
    if (!refill.isComplete() && !planned.isEmpty()) {
      lastDelayedJobId = planned.getLast().id();
    }
    replicator.setCatchingUp(
        !refill.isComplete()
            || (!planned.isEmpty() && planned.getFirst().id() <= lastDelayedJobId));
  }

  EngineMonitor getMonitor() {
    return monitor;
  }

  boolean maySlotsReturn() {
    return damage.maySlotsReturn();
  }

  long getReturnedSlotCount() {
    return damage.getReturnedSlotCount();
  }

  boolean isAwaitingFirstLogExtent() {
    return log.isAwaitingFirstExtent();
  }

  int countReadyLogCells() {
    return log.countReadyCells();
  }

  @Override
  public void onBlockLogged(int block, int writeIndex, int batchOffset, int byteCount) {
    log.onBlockLogged(block, writeIndex, batchOffset, byteCount);
  }

  @Override
  public void onBlockRemoved(int block) {
    cache.removeBlock(block);
  }

  @Override
  public void onBlockUnpinned(int block) {
    cache.unpinBlock(block);
  }

  @Override
  public void onArrayReleased(StoredArray array) {
    permutations.forgetArray(array);
    deletions.add(() -> storage.deleteArray(array));
  }

  @Override
  public void onLogExtentReleased(LogExtent extent) {
    deletions.add(() -> storage.deleteLogExtent(extent));
  }

  @Override
  public long getCompletedStep() {
    return refill.isComplete() ? rounds.getCompletedStep() : -1;
  }

  @Override
  public byte[] getPinnedBlock(int block) {
    return cache.getPinnedValue(block);
  }

  @Override
  public double getCacheFraction() {
    return (double) (cache.getCapacityBytes() - LAG_RESERVE_BYTES)
        / Math.max(1, BlockCache.weighShard(context.directory));
  }

  @Override
  public boolean isUrgent() {
    return rounds.isMemoryFull() || rounds.lacksHeadroom();
  }

  @Override
  public boolean hasRecentRequests() {
    return clock.isInUse();
  }

  @Override
  public long getUrgentRefreshBytes() {
    return refreshes.getUrgentBytes();
  }
}
