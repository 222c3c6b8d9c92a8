package com.vadelma.vault.engine.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.jobs.JobAttempt.State;
import java.util.function.LongSupplier;

/**
 * Spreads the writes of all jobs of a shard evenly over time, because a burst of them delays the
 * gets and syncs that clients wait for. Jobs take turns at one rate: a little above the mean, or
 * what the nearest deadline needs. Its inputs are all public: times, step counts and slot counts.
 * journal/engine-pacing.md compares the alternatives.
 */
final class JobPacer {
  private static final double MEAN_RATE_MULTIPLE = 1.15;
  private static final long MEAN_NANOS = SECONDS.toNanos(10);
  private static final long STEP_RATE_NANOS = MILLISECONDS.toNanos(250);

  /** Lets the jobs of an idle shard, and those of a refresh, end. */
  private static final double MIN_BYTES_PER_SECOND = 32 << 20;

  /** The time in which a refresh should write its urgent bytes and its level 0 passes. */
  private static final double URGENT_REFRESH_SECONDS = 300;

  /** Nine passes, each of about three slots for each step of the eviction period. */
  private static final long PASS_BYTES_PER_PERIOD_STEP = 9L * 3 * StoredArray.SHARE_BYTES;

  /** A refresh may delay scheduled jobs by this part of their lag, and by at most this time. */
  private static final double REFRESH_LAG_FRACTION = 0.25;

  private static final double MAX_REFRESH_DELAY_SECONDS = 2;

  /** A job should be written when this part of its lag is used. The rest absorbs faults. */
  private static final double TARGET_LAG_FRACTION = 0.45;

  /** A job that is past that target gets this part of the lag that remains. */
  private static final double REMAINING_LAG_FRACTION = 0.25;

  /** What a job takes besides its bytes: round trips, syncs and the commit of its finish. */
  private static final double FIXED_JOB_SECONDS = 0.03;

  /** Running jobs learn of a new rate only if it differs by this factor. */
  private static final double RATE_TOLERANCE = 1.1;

  private final LeaderContext context;
  private final LongSupplier urgentRefreshBytes;
  private final DecayingRate meanByteRate;
  private final DecayingRate meanStepRate;
  private final DecayingRate stepRate;
  private long stepCount = -1;

  /** The lag of the last scheduled closing job that this leader has planned, in steps. */
  private long closingLag = Long.MAX_VALUE;

  private double bytesPerSecond = MIN_BYTES_PER_SECOND;

  /** What the started jobs still write if they keep to the rate, as of {@link #updatedNanos}. */
  private double unsentBytes;

  private long updatedNanos;

  JobPacer(LeaderContext context, LongSupplier urgentRefreshBytes) {
    this.context = context;
    this.urgentRefreshBytes = urgentRefreshBytes;
    updatedNanos = context.nanoTime();
    meanByteRate = new DecayingRate(MEAN_NANOS, updatedNanos);
    meanStepRate = new DecayingRate(MEAN_NANOS, updatedNanos);
    stepRate = new DecayingRate(STEP_RATE_NANOS, updatedNanos);
  }

  /** Returns whether steps were taken since the last call. */
  boolean updateStepRate() {
    long previousCount = stepCount;
    stepCount = context.directory.getStepCount();
    if (previousCount >= 0 && stepCount != previousCount) {
      stepRate.addAmount(stepCount - previousCount, context.nanoTime());
      meanStepRate.addAmount(stepCount - previousCount, context.nanoTime());
    }
    return stepCount != previousCount;
  }

  double getStepsPerSecond() {
    return stepRate.getRatePerSecond(context.nanoTime());
  }

  /** Counts a new scheduled job. Those of a refresh would raise their own rate without a bound. */
  void recordPlan(JobAttempt attempt) {
    meanByteRate.addAmount(attempt.outputBytes, context.nanoTime());
    if (attempt.job.tier() <= Addresses.TOP_LEVEL) {
      closingLag = attempt.job.deadline() - attempt.job.dueClock();
    }
  }

  /** Returns what a refresh adds to the rate. The passes are most of a small repair. */
  double getRefreshBytesPerSecond() {
    long urgentBytes = urgentRefreshBytes.getAsLong();
    long passBytes = PASS_BYTES_PER_PERIOD_STEP * context.directory.getEvictionPeriod();
    return urgentBytes == 0 ? 0 : (urgentBytes + passBytes) / URGENT_REFRESH_SECONDS;
  }

  /** Returns for how long the jobs of a refresh may delay the scheduled ones. */
  double computeMaxRefreshDelaySeconds() {
    return Math.min(
        MAX_REFRESH_DELAY_SECONDS,
        REFRESH_LAG_FRACTION * closingLag / Math.max(1, getStepsPerSecond()));
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /**
   * Sets the rate for {@code attempts}, which are in the order of their plans.
   *
   * @return whether it has changed
   */
  boolean updateRate(Iterable<JobAttempt> attempts, boolean isPaced) {
    updateUnsentBytes();
    double rate = isPaced ? computeRate(attempts) : JobRunner.UNLIMITED_RATE;
    if (rate <= bytesPerSecond * RATE_TOLERANCE && bytesPerSecond <= rate * RATE_TOLERANCE) {
      return false;
    }
    bytesPerSecond = rate;
    return true;
  }

  private double computeRate(Iterable<JobAttempt> attempts) {
    long now = context.nanoTime();
    double stepsPerSecond = Math.max(1, getStepsPerSecond());
    double bytesPerStep =
        meanByteRate.getRatePerSecond(now) / Math.max(1, meanStepRate.getRatePerSecond(now));
    double rate =
        Math.max(
            MIN_BYTES_PER_SECOND,
            MEAN_RATE_MULTIPLE * bytesPerStep * stepsPerSecond + getRefreshBytesPerSecond());
    double precedingBytes = unsentBytes;
    for (JobAttempt attempt : attempts) {
      precedingBytes += attempt.state == State.PLANNED ? attempt.outputBytes : 0;
      if (attempt.job.isRefresh() || attempt.state == State.FINISHING) {
        continue;
      }
      long lag = attempt.job.deadline() - attempt.job.dueClock();
      long remainingSteps =
          attempt.job.deadline() - context.directory.getClock(attempt.job.provider());
      double allowedSteps =
          Math.max(
              remainingSteps - (1 - TARGET_LAG_FRACTION) * lag,
              REMAINING_LAG_FRACTION * remainingSteps);
      double allowedSeconds = allowedSteps / stepsPerSecond - FIXED_JOB_SECONDS;
      if (allowedSeconds <= 0) {
        return JobRunner.UNLIMITED_RATE;
      }
      rate = Math.max(rate, precedingBytes / allowedSeconds);
    }
    return rate;
  }

  private void updateUnsentBytes() {
    long now = context.nanoTime();
    unsentBytes =
        bytesPerSecond == JobRunner.UNLIMITED_RATE
            ? 0
            : Math.max(0, unsentBytes - bytesPerSecond * (now - updatedNanos) / 1e9);
    updatedNanos = now;
  }

  /** Returns the time until the reads of {@code attempt} would end with the earlier writes. */
  long computeStartDelayNanos(JobAttempt attempt) {
    updateUnsentBytes();
    return (long) ((unsentBytes - computeReadCost(attempt)) * 1e9 / bytesPerSecond);
  }

  void recordStart(JobAttempt attempt) {
    unsentBytes = Math.max(unsentBytes, computeReadCost(attempt)) + attempt.outputBytes;
  }

  private static double computeReadCost(JobAttempt attempt) {
    return attempt.inputBytes / JobRunner.READ_RATE_MULTIPLE;
  }
}
