package com.vadelma.vault.verification.leakage;

import java.util.Arrays;

/** A histogram that estimates a probability density, jointly with whether a label is paired. */
final class BinnedDensity {
  /** Added to every density, so that a bin without samples excludes no hypothesis. */
  private static final double MIN_DENSITY = 0.02;

  private static final double MIN_BIN_WIDTH = 1e-9;

  private final double[] binWidths;

  /** Counts until {@link #normalizeCounts}, and then densities. */
  private final double[] values;

  BinnedDensity(double[] binWidths) {
    this.binWidths = binWidths;
    values = new double[2 * binWidths.length];
  }

  void addSample(int bin, boolean isPaired, double weight) {
    values[2 * bin + (isPaired ? 1 : 0)] += weight;
  }

  /** Call it once, after the last sample. */
  void normalizeCounts() {
    double total = 1 + Arrays.stream(values).sum();
    Arrays.setAll(
        values,
        index ->
            MIN_DENSITY + values[index] / total / Math.max(MIN_BIN_WIDTH, binWidths[index / 2]));
  }

  double getDensity(int bin, boolean isPaired) {
    return values[2 * bin + (isPaired ? 1 : 0)];
  }
}
