package com.vadelma.vault.engine.rounds;

import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PublicSizes;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.core.SizeLadder;
import com.vadelma.vault.engine.damage.DamageTracker;
import com.vadelma.vault.engine.jobs.JobScheduler;
import com.vadelma.vault.engine.log.WriteAheadLog;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** Proposes rounds, and reads their slots once they have committed. */
public final class Rounds {
  private static final int MAX_OPEN_ROUNDS = 16;

  /** The write-only steps of a round while requests wait for memory, the log or returning slots. */
  private static final int UNBLOCKING_STEPS = 256;

  // Both limits are a third of the lag of jobs, which run unpaced once half of it is used.
  private static final int MAX_SMALL_SHARD_RESERVE = 340;
  private static final int RESERVED_PERIOD_DIVISOR = 24;
  private static final int RESERVED_ROUNDS = 3;

  private final LeaderContext context;
  private final ShardDirectory directory;
  private final Proposer proposer;
  private final BlockCache cache;
  private final MissedBlocks misses;
  private final StepReader reader;
  private final WriteAheadLog log;
  private final JobScheduler jobs;
  private final DamageTracker damage;
  private final RoundSizer sizer;
  private final CoverBacklog coverBacklog;

  /** The first steps of the committed rounds whose slots are being read, in order. */
  private final LongArrayList readingSteps = new LongArrayList();

  private int unappliedRoundCount;
  private int unappliedStepCount;
  private int unappliedWriteBackCount;

  /** The directory must be current, since the first rounds take the size of the last leader's. */
  public Rounds(
      LeaderContext context,
      Proposer proposer,
      BlockCache cache,
      MissedBlocks misses,
      StepReader reader,
      WriteAheadLog log,
      JobScheduler jobs,
      DamageTracker damage) {
    this.context = context;
    this.proposer = proposer;
    this.cache = cache;
    this.misses = misses;
    this.reader = reader;
    this.log = log;
    this.jobs = jobs;
    this.damage = damage;
    directory = context.directory;
    coverBacklog = new CoverBacklog(log);
    int inheritedSteps =
        directory.listWindowRounds().reversed().stream()
            .limit(MAX_OPEN_ROUNDS)
            .mapToInt(TakenRound::getReadingStepCount)
            .min()
            .orElse(0);
    sizer = new RoundSizer(inheritedSteps, context.roundDelayNanos, context.nanoTime());
  }

  /** Returns the step before which all of this leader's rounds are complete. */
  public long getCompletedStep() {
    return readingSteps.isEmpty() ? directory.getStepCount() : readingSteps.getLong(0);
  }

  /** Returns whether requests wait for pinned blocks to leave the window. */
  public boolean isMemoryFull() {
    return log.isMemoryFull()
        || (misses.getWaitingCount() > 0 && cache.getPinnableBytes() < StoredArray.SHARE_BYTES);
  }

  /** Returns whether the next round must wait for a job. */
  public boolean lacksHeadroom() {
    return directory.getStepHeadroom() - unappliedStepCount < sizer.getBaseSteps();
  }

  /** Returns the steps that keep dirty blocks few and young, or that advance the window. */
  public int computeWriteOnlySteps() {
    int period = directory.getEvictionPeriod();
    int dirtyCount = directory.getDirtyBlockCount() - unappliedWriteBackCount;
    if (context.isReceivingHandover()) {
      dirtyCount = Math.max(dirtyCount, coverBacklog.countBlocks());
    }
    long lateCells =
        directory.getOldestDirtyAgeCells() - PublicSizes.computeMaxDirtyAgeCells(period);
    long excess = Math.max(dirtyCount - period / 3, lateCells / 4 - unappliedWriteBackCount);
    if (log.isLogFull() || directory.hasDirtyBlockBeforeRefresh()) {
      excess = Math.max(excess, Math.min(UNBLOCKING_STEPS, dirtyCount + SizeLadder.MIN_SIZE - 1));
    }
    // Only a finished job frees memory or the log. More steps would slow down those that run,
    // and pin more blocks. A long log blocks no store yet, so it waits only for late jobs.
    if ((isMemoryFull() && !jobs.hasUnfinishedJobs())
        || (log.isRetainedLogLong() && !jobs.isLate())) {
      excess = Math.max(excess, UNBLOCKING_STEPS);
    }
    return roundDown(Math.clamp(excess, 0, Command.Round.MAX_STEPS));
  }

  private static int roundDown(int stepCount) {
    return stepCount - stepCount % SizeLadder.MIN_SIZE;
  }

  /**
   * Proposes the round of one round delay, unless jobs or earlier rounds are too far behind.
   *
   * @param isInUse whether clients have sent requests lately, so that it needs reading steps
   */
  public void proposeRound(boolean isInUse) {
    int headroom =
        Math.min(Command.Round.MAX_STEPS, directory.getStepHeadroom() - unappliedStepCount);
    int readingCount = 0;
    if (isInUse) {
      readingCount =
          sizer.computeReadingSteps(
              context.nanoTime(), misses.getMissedCount(), misses.getWaitingCount());
      if (readingCount > headroom) {
        readingCount = sizer.getBaseSteps();
      }
    }
    if (readingCount > headroom || unappliedRoundCount + readingSteps.size() >= MAX_OPEN_ROUNDS) {
      return;
    }
    // Only steps end a batch of returned slots. A provider must not make an idle shard take them.
    boolean endsBatch = isInUse && damage.needsSteps() && !jobs.isLate();
    int writeOnlyCount =
        Math.min(
            Math.max(computeWriteOnlySteps(), endsBatch ? UNBLOCKING_STEPS : 0),
            roundDown(Math.min(headroom, countUnreservedSteps(readingCount)) - readingCount));
    int stepCount = readingCount + writeOnlyCount;
    if (stepCount == 0) {
      return;
    }
    int[] blocks = misses.takeBlocks(readingCount);
    coverBacklog.onStepsProposed(stepCount);
    unappliedRoundCount++;
    unappliedStepCount += stepCount;
    unappliedWriteBackCount += stepCount - blocks.length;
    var round =
        new Command.Round(context.drawSeed(Command.SEED_BYTES), readingCount, stepCount, blocks);
    proposer.enqueueCommand(round, result -> onRoundApplied(round, result));
  }

  /** The write-backs of bulk work leave steps for later rounds, which would else wait for a job. */
  private int countUnreservedSteps(int readingCount) {
    int reservedCount =
        misses.hasContendedBulkWork()
            ? Math.max(
                Math.min(RESERVED_ROUNDS * sizer.getBaseSteps(), MAX_SMALL_SHARD_RESERVE),
                directory.getEvictionPeriod() / RESERVED_PERIOD_DIVISOR)
            : 0;
    return Math.max(readingCount, directory.getStepHeadroom() - unappliedStepCount - reservedCount);
  }

  private void onRoundApplied(Command.Round round, CommandResult result) {
    if (!(result instanceof CommandResult.RoundTaken(TakenRound taken))) {
      throw new IllegalStateException(
          "the directory rejected a round of " + round.stepCount() + " steps within its headroom");
    }
    unappliedRoundCount--;
    unappliedStepCount -= round.stepCount();
    unappliedWriteBackCount -= round.stepCount() - round.blocks().length;
    context.metrics.addCount(Counter.DATA_ROUNDS, 1);
    context.metrics.addCount(Counter.READING_STEPS, round.readingStepCount());
    context.metrics.addCount(
        Counter.WRITE_ONLY_STEPS, round.stepCount() - round.readingStepCount());
    readingSteps.add(taken.getFirstStep());
    reader.readRounds(
        List.of(taken), Priority.INTERACTIVE, () -> readingSteps.rem(taken.getFirstStep()));
  }
}
