package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;

/** Scores a provider's guesses of a boolean property against the ground truth. */
final class BinaryGuesses {
  private static final int MIN_SAMPLE_COUNT = 20;

  private final IntSummaryStatistics positives = new IntSummaryStatistics();
  private final IntSummaryStatistics negatives = new IntSummaryStatistics();

  void addGuess(boolean guess, boolean truth) {
    (truth ? positives : negatives).accept(guess ? 1 : 0);
  }

  /**
   * Asserts that the true-positive and false-positive rates differ by at most three standard errors
   * of uniform guessing.
   */
  void assertAtChance(String description) {
    assertThat(Math.min(positives.getCount(), negatives.getCount()))
        .as("samples of the smaller class")
        .isGreaterThanOrEqualTo(MIN_SAMPLE_COUNT);
    double standardError = Math.sqrt(0.25 / positives.getCount() + 0.25 / negatives.getCount());
    assertThat(Math.abs(positives.getAverage() - negatives.getAverage()))
        .as(description)
        .isLessThanOrEqualTo(3 * standardError);
  }
}
