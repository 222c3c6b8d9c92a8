package com.vadelma.vault.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.directory.damage.DamagedExtent;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.failover.Refill;
import com.vadelma.vault.engine.records.OperationTracker;
import com.vadelma.vault.engine.rounds.Rounds;
import com.vadelma.vault.shard.api.EngineStatus;
import com.vadelma.vault.shard.api.EngineStatus.KeptExtent;
import java.util.List;

/** Reports the state of one leader's rounds and jobs. It influences neither. */
final class EngineMonitor {
  /** By then, every miss that waited since the last progress has been refused. */
  private static final long STALL_NANOS = 2 * OperationTracker.TIMEOUT_NANOS;

  private final LeaderContext context;
  private final ShardDirectory directory;
  private final BlockCache cache;
  private final Rounds rounds;
  private final Refill refill;
  private long lastCompletedStep;
  private long lastProgressNanos;

  /** The directory's clock when this leader last saw that no extent can hold dead data, or 0. */
  private long lastCleanMillis;

  EngineMonitor(LeaderContext context, BlockCache cache, Rounds rounds, Refill refill) {
    this.context = context;
    this.cache = cache;
    this.rounds = rounds;
    this.refill = refill;
    directory = context.directory;
    lastProgressNanos = context.nanoTime();
  }

  /** Call it periodically. It uses the conditions on which the rounds themselves wait. */
  void sampleProgress() {
    if (directory.getOldestPlannedCounter() >= directory.getCounterAtLastUse()) {
      lastCleanMillis = directory.getClockMillis();
    }
    long completedStep = rounds.getCompletedStep();
    boolean isWaiting =
        directory.isCreated()
            && (completedStep < directory.getStepCount()
                || rounds.lacksHeadroom()
                || rounds.isMemoryFull());
    if (!isWaiting || completedStep != lastCompletedStep) {
      lastCompletedStep = completedStep;
      lastProgressNanos = context.nanoTime();
    }
  }

  /** Returns whether rounds have waited for a job or a provider for longer than a miss can. */
  boolean areRoundsStalled() {
    return context.nanoTime() - lastProgressNanos > STALL_NANOS;
  }

  EngineStatus createStatus(List<Long> requiredBytes) {
    List<PlannedJob> jobs = directory.getJobs();
    return new EngineStatus(
        directory.getBlockCount(),
        cache.getPinnedCount(),
        directory.getDirtyBlockCount(),
        jobs.size(),
        jobs.stream()
            .filter(job -> !job.isRefresh())
            .mapToDouble(this::computeLagFraction)
            .reduce(0, Math::max),
        directory.getOverflowCount(),
        computeDeadDataAgeSeconds(),
        directory.isRefreshing(),
        !refill.isComplete(),
        directory.getDamage().getIncompleteBlockCount(),
        listKeptExtents(),
        requiredBytes);
  }

  /** An idle shard keeps its extents, so their age alone would look like a late erasure. */
  private long computeDeadDataAgeSeconds() {
    return MILLISECONDS.toSeconds(
        Math.min(
            directory.getOldestExtentAgeMillis(), directory.getClockMillis() - lastCleanMillis));
  }

  private double computeLagFraction(PlannedJob job) {
    return (double) (directory.getClock(job.provider()) - job.dueClock())
        / Math.max(1, job.deadline() - job.dueClock());
  }

  private List<KeptExtent> listKeptExtents() {
    return directory.getDamage().listExtents().stream()
        .filter(DamagedExtent::isKept)
        .map(
            extent ->
                new KeptExtent(
                    extent.counter(),
                    extent.provider(),
                    extent.missingCount() + extent.returnedCount()))
        .toList();
  }
}
