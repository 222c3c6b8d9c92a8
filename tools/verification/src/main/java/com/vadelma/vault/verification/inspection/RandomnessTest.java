package com.vadelma.vault.verification.inspection;

import java.util.Arrays;
import java.util.Locale;

/**
 * Chi-square tests on samples of equal length that should be uniformly random: the byte values at
 * each offset, adjacent bytes, and the XOR of consecutive samples. A random source exceeds the
 * threshold of 7 standard deviations in fewer than one run in a million.
 */
public final class RandomnessTest {
  public static final int MIN_SAMPLE_COUNT = 2560;

  private static final double MAX_DEVIATIONS = 7;

  private final boolean testsOrder;
  private final long[] pairCounts = new long[1 << 16];
  private final long[] differenceCounts = new long[1 << 8];
  private long[][] offsetCounts = new long[0][];
  private byte[] previous = new byte[0];
  private long sampleCount;

  /** With {@code testsOrder}, consecutive samples must be independent too. */
  public RandomnessTest(boolean testsOrder) {
    this.testsOrder = testsOrder;
  }

  public void addSample(byte[] sample) {
    if (sampleCount++ == 0) {
      offsetCounts = new long[sample.length][1 << 8];
    }
    for (int i = 0; i < sample.length; i++) {
      offsetCounts[i][sample[i] & 0xFF]++;
      if (i % 2 == 1) {
        pairCounts[(sample[i - 1] & 0xFF) << 8 | (sample[i] & 0xFF)]++;
      }
      if (i < previous.length) {
        differenceCounts[(sample[i] ^ previous[i]) & 0xFF]++;
      }
    }
    previous = sample;
  }

  public CheckResult toResult(String name) {
    if (sampleCount < MIN_SAMPLE_COUNT) {
      return new CheckResult(
          name, false, sampleCount + " samples, but " + MIN_SAMPLE_COUNT + " are needed");
    }
    double worst = Math.abs(computeDeviations(pairCounts));
    worst = Math.max(worst, testsOrder ? Math.abs(computeDeviations(differenceCounts)) : 0);
    for (long[] counts : offsetCounts) {
      worst = Math.max(worst, Math.abs(computeDeviations(counts)));
    }
    String detail = String.format(Locale.ROOT, "%d samples, worst z = %.1f", sampleCount, worst);
    return new CheckResult(name, worst < MAX_DEVIATIONS, detail);
  }

  /**
   * Returns the chi-square statistic as a normal deviate, by the Wilson-Hilferty transformation.
   */
  public static double computeDeviations(long[] counts) {
    double expected = (double) Arrays.stream(counts).sum() / counts.length;
    double chiSquare = 0;
    for (long count : counts) {
      chiSquare += Math.pow(count - expected, 2) / expected;
    }
    int degrees = counts.length - 1;
    double variance = 2.0 / (9.0 * degrees);
    return (Math.cbrt(chiSquare / degrees) - (1 - variance)) / Math.sqrt(variance);
  }
}
