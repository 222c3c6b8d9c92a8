package com.vadelma.vault.migration.directory;

/**
 * Slot arithmetic. A slot is a position in a shard's write order that holds one share at each
 * provider. A page is addressed by the slot of its closing share.
 *
 * <pre>
 * extent number (36 bits) | offset in the extent (12 bits)
 * </pre>
 */
public final class Slots {
  public static final long NONE = -1;
  public static final int SHARE_COUNT = 4;
  private static final int OFFSET_BITS = 12;
  public static final int MAX_EXTENT_SLOTS = 1 << OFFSET_BITS;

  private Slots() {}

  public static long of(long extentNumber, int offset) {
    return extentNumber << OFFSET_BITS | offset;
  }

  public static long getExtentNumber(long slot) {
    return slot >> OFFSET_BITS;
  }

  public static int getOffset(long slot) {
    return (int) slot & (MAX_EXTENT_SLOTS - 1);
  }
}
