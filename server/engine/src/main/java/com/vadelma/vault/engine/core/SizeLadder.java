package com.vadelma.vault.engine.core;

/** The sizes that providers may see. */
public final class SizeLadder {
  public static final int MIN_SIZE = 8;

  private SizeLadder() {}

  /** Rounds up to 8, 10, 12, 14, 16, 20, 24 and so on, with four sizes per power of two. */
  public static int roundUp(int size) {
    return roundUp(size, 4);
  }

  /**
   * Rounds the reading steps of a round up to 8, 10, 12, 14, 16, 18, 20 and so on, with eight sizes
   * per power of two from 16 on. They show only a mean over seconds, in which neighboring sizes
   * differ by thousands of blocks, and each step of cover writes about 25 KB.
   */
  public static int roundUpSteps(int stepCount) {
    return roundUp(stepCount, stepCount < 2 * MIN_SIZE ? 4 : 8);
  }

  private static int roundUp(int size, int sizesPerPowerOfTwo) {
    int boundedSize = Math.max(size, MIN_SIZE);
    int unit = Integer.highestOneBit(boundedSize) / sizesPerPowerOfTwo;
    return Math.ceilDiv(boundedSize, unit) * unit;
  }
}
