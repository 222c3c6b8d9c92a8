package com.vadelma.vault.engine.rounds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.engine.core.SizeLadder;

/**
 * Decides the reading steps of rounds. Rounds that followed each miss would show the size of a
 * chart in each shard, so the count follows the mean of 30 s; see journal/engine-options.md. If
 * even the smallest round would be mostly cover, that mean also spaces the rounds out.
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

  /**
   * The steps fall early once an interval of this length has needed a quarter of them. Only rounds
   * of 32 steps or more can, so the threshold is over 1,300 blocks, beside which a chart is small.
   */
  private static final long IDLE_NANOS = SECONDS.toNanos(2);

  private static final int IDLE_DIVISOR = 4;

  /** A burst shows the rough number of waiting blocks, so it needs more than a chart has. */
  private static final int BURST_THRESHOLD = 256;

  private static final int BURST_ROUNDS = 3;

  /**
   * These rounds follow every burst, and take the blocks below the threshold, for which the
   * smallest rounds would need over half a second. They do not show how many were left.
   */
  private static final int BURST_TAIL_ROUNDS = 2;

  /** The longest wait of a miss for its round, which leaves most of a p99 of 50 ms to the read. */
  private static final long MAX_ROUND_SPACING_NANOS = MILLISECONDS.toNanos(20);

  /** The mean m for which m + 2 sqrt(m) is the smallest round's 8 steps. */
  private static final double MIN_ROUND_MEAN_BLOCKS = 4;

  private final Interval period = new Interval();

  /** The time in which every round has left blocks waiting. */
  private final Interval backlog = new Interval();

  private final Interval idleCheck = new Interval();

  private final int maxDelaysPerRound;
  private final long maxCallIntervalNanos;
  private int baseSteps;
  private int remainingTailRounds;

  /**
   * The blocks that would wait if every round had left. A provider can stall rounds, and a rise
   * because of the blocks that then wait would show whether a chart was cached.
   */
  private long unstalledWaitingCount;

  private long lastMissedCount;

  /** A new leader does not know the mean, so it assumes that the shard is busy. */
  private int delaysPerRound = 1;

  /**
   * The time of the calls. It omits pauses, or the blocks that wait at the end of one would be the
   * mean of a whole interval, and the next rounds would show their number.
   */
  private long useNanos;

  private long lastCallNanos;
  private long delayCount;
  private long periodNanos = MAX_PERIOD_NANOS;

  private final class Interval {
    long startNanos;
    long startDelayCount;
    long startMissedCount;

    void restart(long missedCount) {
      startNanos = useNanos;
      startDelayCount = delayCount;
      startMissedCount = missedCount;
    }

    /** Returns the missed blocks per round delay. */
    double computeMean(long missedCount) {
      return (double) (missedCount - startMissedCount) / (delayCount - startDelayCount);
    }

    int computeSteps(long missedCount) {
      double mean = computeMean(missedCount);
      return SizeLadder.roundUpSteps((int) Math.min(mean + 2 * Math.sqrt(mean), MAX_BASE_STEPS));
    }
  }

  RoundSizer(int initialSteps, long roundDelayNanos, long nowNanos) {
    maxDelaysPerRound = (int) Math.max(1, MAX_ROUND_SPACING_NANOS / Math.max(1, roundDelayNanos));
    baseSteps = SizeLadder.roundUpSteps(Math.min(initialSteps, MAX_BASE_STEPS));
    maxCallIntervalNanos = Math.max(MAX_ROUND_SPACING_NANOS, 2 * roundDelayNanos);
    lastCallNanos = nowNanos;
  }

  int getBaseSteps() {
    return baseSteps;
  }

  /**
   * Returns the reading steps of this round delay, which are 0 between spaced rounds. Must be
   * called once for each round delay in which the shard is in use, even if no round can leave.
   *
   * @param missedCount the blocks that have been missed so far
   */
  int computeReadingSteps(long nowNanos, long missedCount, int waitingCount) {
    delayCount++;
    useNanos += Math.min(nowNanos - lastCallNanos, maxCallIntervalNanos);
    lastCallNanos = nowNanos;
    unstalledWaitingCount =
        waitingCount > BURST_THRESHOLD
            ? waitingCount
            : Math.min(waitingCount, unstalledWaitingCount + missedCount - lastMissedCount);
    lastMissedCount = missedCount;
    if (unstalledWaitingCount <= baseSteps) {
      backlog.restart(missedCount);
    }
    updateBaseSteps(missedCount);
    int stepCount = selectSteps(waitingCount);
    unstalledWaitingCount = Math.max(0, unstalledWaitingCount - stepCount);
    return stepCount;
  }

  private void updateBaseSteps(long missedCount) {
    if (useNanos - period.startNanos >= periodNanos) {
      periodNanos = Math.min(2 * periodNanos, MAX_PERIOD_NANOS);
      baseSteps = period.computeSteps(missedCount);
      double delays = MIN_ROUND_MEAN_BLOCKS / period.computeMean(missedCount);
      delaysPerRound = (int) Math.clamp(delays, 1, maxDelaysPerRound);
      period.restart(missedCount);
    }
    if (useNanos - backlog.startNanos >= BACKLOG_NANOS) {
      baseSteps = Math.max(baseSteps, backlog.computeSteps(missedCount));
      delaysPerRound = 1;
      periodNanos = MIN_PERIOD_NANOS;
      period.restart(missedCount);
      backlog.restart(missedCount);
      idleCheck.restart(missedCount);
    }
    if (useNanos - idleCheck.startNanos >= IDLE_NANOS) {
      int neededSteps = idleCheck.computeSteps(missedCount);
      if (IDLE_DIVISOR * neededSteps <= baseSteps) {
        baseSteps = 2 * neededSteps;
        periodNanos = MIN_PERIOD_NANOS;
        period.restart(missedCount);
      }
      idleCheck.restart(missedCount);
    }
  }

  private int selectSteps(int waitingCount) {
    if (waitingCount > BURST_THRESHOLD && waitingCount > BURST_ROUNDS * baseSteps) {
      int burstSteps = 2 * Integer.highestOneBit(waitingCount / BURST_ROUNDS);
      remainingTailRounds = BURST_TAIL_ROUNDS;
      return Math.clamp(burstSteps, baseSteps, Command.Round.MAX_STEPS);
    }
    if (remainingTailRounds > 0) {
      remainingTailRounds--;
      return Math.max(baseSteps, BURST_THRESHOLD / BURST_TAIL_ROUNDS);
    }
    return delayCount % delaysPerRound == 0 ? baseSteps : 0;
  }
}
