package com.vadelma.vault.engine.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.engine.core.LeaderContext;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Spreads the bytes of jobs evenly over time, because a burst of them delays the gets and syncs
 * that clients wait for. Its inputs are all public: times, step counts and slot counts.
 */
final class JobPacer {
  private static final double MEAN_RATE_MULTIPLE = 2;
  private static final long MEAN_NANOS = SECONDS.toNanos(10);
  private static final long STEP_RATE_NANOS = MILLISECONDS.toNanos(250);

  /** Lets the jobs of an idle shard end. */
  private static final double MIN_BYTES_PER_SECOND = 32 << 20;

  /** Stores wait for log pads that are late, so they get a larger margin than jobs. */
  private static final double LOG_PAD_RATE_MULTIPLE = 2;

  /** The part of the closing provider's lag that pacing may add to one job. */
  private static final double MAX_LAG_FRACTION = 1.0 / 3;

  private final LeaderContext context;
  private final DecayingRate[] byteRates;
  private final DecayingRate logPadRate;
  private final DecayingRate stepRate;
  private final long[] nextStartNanos = new long[Membership.PROVIDER_COUNT];
  private long stepCount = -1;
  private long closingLagSteps = 1024;

  JobPacer(LeaderContext context) {
    this.context = context;
    long now = context.nanoTime();
    byteRates =
        Stream.generate(() -> new DecayingRate(MEAN_NANOS, now))
            .limit(Membership.PROVIDER_COUNT)
            .toArray(DecayingRate[]::new);
    logPadRate = new DecayingRate(SECONDS.toNanos(1), now);
    stepRate = new DecayingRate(STEP_RATE_NANOS, now);
    Arrays.fill(nextStartNanos, now);
  }

  /** Returns whether steps were taken since the last call. */
  boolean updateStepRate() {
    long previousCount = stepCount;
    stepCount = context.directory.getStepCount();
    if (previousCount >= 0 && stepCount != previousCount) {
      stepRate.addAmount(stepCount - previousCount, context.nanoTime());
    }
    return stepCount != previousCount;
  }

  double getStepsPerSecond() {
    return stepRate.getRatePerSecond(context.nanoTime());
  }

  /** Counts a new scheduled job. Those of a refresh would raise their own rate without a bound. */
  void recordPlan(JobAttempt attempt) {
    int provider = attempt.job.provider();
    byteRates[provider].addAmount(attempt.transferBytes, context.nanoTime());
    if (provider == context.directory.getProviderOfTier(0)) {
      closingLagSteps = attempt.job.deadline() - attempt.job.dueClock();
    }
  }

  /** Returns how long the earlier jobs of {@code provider} still use its rate; at most 0 if not. */
  long getStartDelayNanos(int provider) {
    return nextStartNanos[provider] - context.nanoTime();
  }

  /**
   * Returns the rate of a job that starts now. Jobs finish in order, so each must be short beside
   * the closing provider's lag. On a small or busy shard that outweighs the mean rate.
   */
  double reserveRate(JobAttempt attempt) {
    long now = context.nanoTime();
    int provider = attempt.job.provider();
    double evenRate = MEAN_RATE_MULTIPLE * byteRates[provider].getRatePerSecond(now);
    double requiredRate =
        attempt.transferBytes * getStepsPerSecond() / (MAX_LAG_FRACTION * closingLagSteps);
    double rate = Math.max(MIN_BYTES_PER_SECOND, Math.max(evenRate, requiredRate));
    nextStartNanos[provider] = now + (long) (attempt.transferBytes * 1e9 / rate);
    return rate;
  }

  /** Returns the rate for one provider's {@code byteCount} bytes of log pads. */
  double reserveLogPadRate(long byteCount) {
    long now = context.nanoTime();
    logPadRate.addAmount(byteCount, now);
    double meanRate = logPadRate.getRatePerSecond(now) / (Membership.PROVIDER_COUNT - 1);
    return LOG_PAD_RATE_MULTIPLE * Math.max(MIN_BYTES_PER_SECOND, MEAN_RATE_MULTIPLE * meanRate);
  }
}
