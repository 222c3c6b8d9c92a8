package com.vadelma.vault.shard.records;

import java.util.random.RandomGenerator;

/**
 * The distribution of delays in the shuffle pool: Beta(2, 4), in units of the longest delay.
 *
 * <p>Its density is zero at both ends. The flush times of a few records that were requested
 * together would locate the edges of a uniform distribution, and with them the time of the request.
 */
final class PoolDelays {
  private static final int BISECTION_STEPS = 24;

  private PoolDelays() {}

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
