package com.vadelma.vault.engine.jobs;

/** The exponentially weighted mean of an amount per second. */
public final class DecayingRate {
  private final double timeConstantNanos;
  private double ratePerSecond;
  private long updatedNanos;

  public DecayingRate(long timeConstantNanos, long nowNanos) {
    this.timeConstantNanos = (double) timeConstantNanos;
    updatedNanos = nowNanos;
  }

  public void addAmount(long amount, long nowNanos) {
    ratePerSecond = getRatePerSecond(nowNanos) + amount * 1e9 / timeConstantNanos;
    updatedNanos = nowNanos;
  }

  public double getRatePerSecond(long nowNanos) {
    return ratePerSecond * StrictMath.exp((updatedNanos - nowNanos) / timeConstantNanos);
  }
}
