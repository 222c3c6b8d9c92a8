package com.vadelma.vault.engine.core;

/** The sizes that providers may see: 8, 10, 12, 14, 16, 20, and so on, four per power of two. */
public final class SizeLadder {
  public static final int MIN_SIZE = 8;

  private SizeLadder() {}

  public static int roundUp(int size) {
    int boundedSize = Math.max(size, MIN_SIZE);
    int unit = Integer.highestOneBit(boundedSize) / 4;
    return Math.ceilDiv(boundedSize, unit) * unit;
  }
}
