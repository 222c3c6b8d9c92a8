package com.vadelma.vault.engine.rounds;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.engine.core.SizeLadder;

/**
 * Decides the reading steps of rounds. Rounds that followed each miss would show the size of a
 * chart in each shard, so the count follows the mean of 30 s; see journal/engine-options.md.
 */
final class RoundSizer {
  private static final int MAX_BASE_STEPS = 256;
  private static final long MAX_PERIOD_NANOS = SECONDS.toNanos(30);

  /**
   * The period after a rise, which then doubles. A rise measures one second, often of a cold cache,
   * and its cover would otherwise add half to the shard's writes for a whole period.
   */
  private static final long MIN_PERIOD_NANOS = SECONDS.toNanos(4);

  private static final long BACKLOG_NANOS = SECONDS.toNanos(1);

  /** A burst shows the rough number of waiting blocks, so it needs more than a chart has. */
  private static final int BURST_THRESHOLD = 256;

  private static final int BURST_ROUNDS = 3;

  private final Interval period = new Interval();

  /** The time in which every round has left blocks waiting. */
  private final Interval backlog = new Interval();

  private int baseSteps;
  private long roundCount;
  private long periodNanos = MAX_PERIOD_NANOS;

  private final class Interval {
    long startNanos;
    long startRoundCount;
    long startMissedCount;

    void restart(long nowNanos, long missedCount) {
      startNanos = nowNanos;
      startRoundCount = roundCount;
      startMissedCount = missedCount;
    }

    int computeSteps(long missedCount) {
      double mean = (double) (missedCount - startMissedCount) / (roundCount - startRoundCount);
      return SizeLadder.roundUp((int) Math.min(mean + 2 * Math.sqrt(mean), MAX_BASE_STEPS));
    }
  }

  RoundSizer(int initialSteps, long nowNanos) {
    baseSteps = SizeLadder.roundUp(Math.min(initialSteps, MAX_BASE_STEPS));
    period.restart(nowNanos, 0);
    backlog.restart(nowNanos, 0);
  }

  int getBaseSteps() {
    return baseSteps;
  }

  /**
   * Returns the reading steps of the next round. Must be called once for each round delay in which
   * the shard is in use, even if no round can leave.
   *
   * @param missedCount the blocks that have been missed so far
   */
  int computeReadingSteps(long nowNanos, long missedCount, int waitingCount) {
    roundCount++;
    if (waitingCount <= baseSteps) {
      backlog.restart(nowNanos, missedCount);
    }
    if (nowNanos - period.startNanos >= periodNanos) {
      periodNanos = Math.min(2 * periodNanos, MAX_PERIOD_NANOS);
      baseSteps = period.computeSteps(missedCount);
      period.restart(nowNanos, missedCount);
    }
    if (nowNanos - backlog.startNanos >= BACKLOG_NANOS) {
      baseSteps = Math.max(baseSteps, backlog.computeSteps(missedCount));
      periodNanos = MIN_PERIOD_NANOS;
      period.restart(nowNanos, missedCount);
      backlog.restart(nowNanos, missedCount);
    }
    if (waitingCount > BURST_THRESHOLD && waitingCount > BURST_ROUNDS * baseSteps) {
      int burstSteps = 2 * Integer.highestOneBit(waitingCount / BURST_ROUNDS);
      return Math.clamp(burstSteps, baseSteps, Command.Round.MAX_STEPS);
    }
    return baseSteps;
  }
}
