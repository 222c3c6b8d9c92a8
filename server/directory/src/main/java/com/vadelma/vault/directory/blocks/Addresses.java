package com.vadelma.vault.directory.blocks;

/**
 * Packs a slot's array and rank into an int. An address can be negative, so compare it only with
 * {@link #NONE}.
 *
 * <pre>
 * handle (13 bits) | rank (19 bits)
 * </pre>
 *
 * <p>A tier is a class of arrays of which a reading step reads one: tiers 0 to 2 are the closing
 * provider's levels, and tiers 3 to 5 are the pad providers in ascending order.
 */
public final class Addresses {
  /** No address, and no block. */
  public static final int NONE = -1;

  public static final int PROVIDER_COUNT = 4;
  public static final int TIER_COUNT = 6;
  public static final int TOP_LEVEL = 2;
  public static final int BUCKET_COUNT = 4096;

  private static final int RANK_BITS = 19;

  /** The most slots of one array. */
  public static final int MAX_SLOT_COUNT = 1 << RANK_BITS;

  /** The most arrays of one shard. The last handle is that of {@link #NONE}. */
  public static final int MAX_ARRAY_COUNT = (1 << (Integer.SIZE - RANK_BITS)) - 1;

  private Addresses() {}

  public static boolean isProvider(int provider) {
    return provider >= 0 && provider < PROVIDER_COUNT;
  }

  public static int toAddress(int handle, int rank) {
    return handle << RANK_BITS | rank;
  }

  public static int getHandle(int address) {
    return address >>> RANK_BITS;
  }

  public static int getRank(int address) {
    return address & (MAX_SLOT_COUNT - 1);
  }

  /** Returns the index of the share that {@code tier} holds: 0 is closing, and 1 to 3 are pads. */
  public static int getShareIndex(int tier) {
    return Math.max(0, tier - TOP_LEVEL);
  }
}
