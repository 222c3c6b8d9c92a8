package com.vadelma.vault.shard.core;

/**
 * An exponential moving average. Until it has enough samples it is their plain mean: an average
 * that started at zero would make all of a new leader's first requests count as slow.
 */
public final class MovingAverage {
  private static final int SMOOTHING = 32;

  private double mean;
  private int sampleCount;

  /** Returns an average whose earlier samples were all {@code initialMean}. */
  static MovingAverage createWithMean(double initialMean) {
    var average = new MovingAverage();
    average.mean = initialMean;
    average.sampleCount = SMOOTHING;
    return average;
  }

  public void addSample(double sample) {
    sampleCount = Math.min(sampleCount + 1, SMOOTHING);
    mean += (sample - mean) / sampleCount;
  }

  /** Returns 0 before the first sample. */
  public double getMean() {
    return mean;
  }
}
