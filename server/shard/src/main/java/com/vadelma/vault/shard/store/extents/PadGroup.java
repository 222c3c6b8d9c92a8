package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One provider's unused pads in consecutive slots, whose due times are independent and uniform in
 * one interval.
 *
 * <p>Only the earliest due time is drawn. Given that one, the others are uniform in the rest of the
 * interval, and each pad is equally likely to be the earliest. So the order is distributed as if
 * every pad had drawn its own due time, but a group takes constant time to create.
 */
final class PadGroup {
  private final SlotRange range;
  private final long firstSlot;
  private final int provider;
  private final double maxDueTime;
  private double dueTime;
  private int padCount;

  /** One bit for each slot with a remaining pad; null until the first pad is taken. */
  private long @Nullable [] padBits;

  /** Creates the group of the {@code padCount} pads that the directory has in {@code range}. */
  PadGroup(
      SlotRange range,
      int provider,
      int padCount,
      long minDueTime,
      long maxDueTime,
      RandomGenerator random) {
    this.range = range;
    firstSlot = range.getSlot(0);
    this.provider = provider;
    this.padCount = padCount;
    this.maxDueTime = (double) maxDueTime;
    dueTime = (double) minDueTime;
    drawDueTime(random);
  }

  Extent getExtent() {
    return range.extent();
  }

  int size() {
    return padCount;
  }

  /** Returns the earliest due time of the remaining pads. */
  double getDueTime() {
    return dueTime;
  }

  /** Removes the pad that is due first and returns its slot. */
  long takePad(RandomGenerator random) {
    if (padBits == null) {
      padBits = range.extent().copyUnusedPadBits(provider, range.firstOffset(), range.slotCount());
    }
    int rank = random.nextInt(padCount);
    int wordIndex = 0;
    while (rank >= Long.bitCount(padBits[wordIndex])) {
      rank -= Long.bitCount(padBits[wordIndex++]);
    }
    long bit = Long.expand(1L << rank, padBits[wordIndex]);
    padBits[wordIndex] ^= bit;
    if (--padCount > 0) {
      drawDueTime(random);
    }
    return firstSlot + (long) wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bit);
  }

  /** The least of n uniform draws from [0, 1] is distributed as 1 - U^(1/n). */
  private void drawDueTime(RandomGenerator random) {
    dueTime += (maxDueTime - dueTime) * (1 - Math.pow(random.nextDouble(), 1.0 / padCount));
  }
}
