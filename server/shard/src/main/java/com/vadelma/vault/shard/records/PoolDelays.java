package com.vadelma.vault.shard.records;

import com.vadelma.vault.shard.core.RequestSizes;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The distribution of delays in the shuffle pool: Beta(2, 4), in units of the longest delay.
 *
 * <p>Its density is zero at both ends. The flush times of a few records that were requested
 * together would locate the edges of a uniform distribution, and with them the time of the request.
 *
 * <p>The mean of independent delays would locate it too. So entries that are requested at about the
 * same time share one draw, and each adds a jitter that does not depend on that draw.
 */
final class PoolDelays {
  private static final int BISECTION_STEPS = 24;

  /** The retired pages for which a draw is shared. They span a chart's batches or read rounds. */
  private static final int SHARED_DRAW_PAGES = 256;

  /** The width of the jitter, which keeps the entries of one draw in different flushes. */
  private static final double JITTER_WIDTH = 0.15;

  /** Delays are reflected at this value, or the jitter would put entries in the next flush. */
  private static final double MIN_DELAY = 0.03;

  /** By fragment index, so that the fragments of one record have independent delays. */
  private final double[] sharedDelays = new double[RequestSizes.MAX_FRAGMENTS_PER_ROUND];

  private int remainingSharedPages;

  void onPagesRetired(int pageCount) {
    remainingSharedPages = Math.max(0, remainingSharedPages - pageCount);
  }

  /**
   * Draws the delay of an entry.
   *
   * @param fragmentIndex negative for a whole record
   * @param maxDelay as for {@link #drawRemainingDelay}; only whole delays are shared
   */
  double drawDelay(int fragmentIndex, double maxDelay, RandomGenerator random) {
    if (maxDelay < 1 || fragmentIndex >= sharedDelays.length) {
      return drawRemainingDelay(maxDelay, random);
    }
    if (remainingSharedPages == 0) {
      remainingSharedPages = SHARED_DRAW_PAGES;
      Arrays.setAll(sharedDelays, _ -> drawRemainingDelay(1, random));
    }
    double jitter = JITTER_WIDTH * (random.nextDouble() - 0.5);
    double delay = sharedDelays[Math.max(0, fragmentIndex)] + jitter;
    return Math.min(1, MIN_DELAY + Math.abs(delay - MIN_DELAY));
  }

  /**
   * Draws the rest of a delay that has lasted for {@code 1 - maxDelay} without ending.
   *
   * @param maxDelay above 0 and at most 1; 1 draws a whole delay
   */
  static double drawRemainingDelay(double maxDelay, RandomGenerator random) {
    double survival = random.nextDouble() * computeSurvival(maxDelay);
    double timeLeft = 0;
    double step = maxDelay;
    for (int index = 0; index < BISECTION_STEPS; index++) {
      step /= 2;
      timeLeft += computeSurvival(timeLeft + step) <= survival ? step : 0;
    }
    return maxDelay - timeLeft;
  }

  /** Returns the probability that a delay exceeds {@code 1 - timeLeft}. */
  private static double computeSurvival(double timeLeft) {
    double square = timeLeft * timeLeft;
    return square * square * (5 - 4 * timeLeft);
  }
}
