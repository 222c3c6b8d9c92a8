package com.vadelma.vault.directory.extents;

/**
 * An immutable sequence of slots at one provider: the output of a job, or a log extent's pads.
 *
 * @param slotCount a multiple of {@link #SLOT_COUNT_UNIT}
 * @param valueBytes the plaintext of one slot: {@link #SHARE_BYTES} or {@link #SEED_BYTES}
 */
public record StoredArray(
    ExtentName name, int provider, Layout layout, int slotCount, int valueBytes) {
  /** The length of a block, of each of its shares, and of a log cell. */
  public static final int SHARE_BYTES = 1008;

  /** The length of a seed, which stands for a pad with {@code pad_format = "seed"}. */
  public static final int SEED_BYTES = 32;

  /** The consecutive positions that have one label. */
  public static final int ITEM_SLOTS = 16;

  /** Whole stripes of every width. */
  public static final int SLOT_COUNT_UNIT = ITEM_SLOTS * Layout.MAX_WIDTH;
}
