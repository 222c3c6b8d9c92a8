package com.vadelma.vault.verification.leakage;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Estimates the likelihood ratio of a discrete feature from positive and negative samples. */
final class RatioEstimator {
  /** Added to both counts, so that a feature with few samples has a ratio near 1. */
  private static final double PSEUDOCOUNT = 0.3;

  private final Long2IntOpenHashMap positiveCounts = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap negativeCounts = new Long2IntOpenHashMap();
  private long positiveTotal;
  private long negativeTotal;

  void addPositive(long feature) {
    positiveCounts.addTo(feature, 1);
    positiveTotal++;
  }

  void addNegative(long feature) {
    negativeCounts.addTo(feature, 1);
    negativeTotal++;
  }

  /** Returns the frequency of {@code feature} among positives divided by that among negatives. */
  double estimateRatio(long feature) {
    double scaledNegativeCount =
        (double) negativeCounts.get(feature) * positiveTotal / Math.max(1, negativeTotal);
    return (positiveCounts.get(feature) + PSEUDOCOUNT) / (scaledNegativeCount + PSEUDOCOUNT);
  }
}
