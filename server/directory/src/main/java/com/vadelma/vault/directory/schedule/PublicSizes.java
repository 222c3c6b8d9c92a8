package com.vadelma.vault.directory.schedule;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;

/** The public block count N, the pad clock, and the periods and sizes that follow from them. */
public final class PublicSizes {
  private static final int MIN_BLOCK_COUNT = 1024;
  private static final int MIN_EVICTION_PERIOD = 1024;
  private static final int MIN_PAD_PERIOD = 4096;
  private static final int MIN_LAG = 1024;
  private static final int MIN_PARTITION_COUNT = 4;

  /** With more closing partitions, a shard could have more arrays than handles. */
  private static final int MAX_PARTITION_COUNT = 512;

  // Divisors of sqrt(N). Smaller partitions have relatively more unused slots, which costs most in
  // the small levels, and larger ones have longer jobs; see journal/engine-costs.md.
  private static final int CLOSING_PARTITION_DIVISOR = 10;
  private static final int PAD_PARTITION_DIVISOR = 8;

  private static final int LOG_MARGIN_CELLS = 2048;

  /** A longer log saves write-backs, but a cold refill reads all of it: 4 KB for each cell. */
  private static final int MAX_EXTRA_LOG_CELLS = 16_384;

  /** Counts are rounded up to 2^5 values per power of two. */
  private static final int PRECISION_BITS = 5;

  private static final double PERIOD_PER_CACHED_BLOCK = 0.6;
  private static final double SHRINK_FRACTION = 0.9;

  /** Against the default ratio, it halves a pad array and doubles the provider's writes. */
  private static final double SHORT_DUMMY_RATIO = 0.5;

  /** An array overflows with a probability below e^-28, by Bernstein's inequality. */
  private static final double TAIL_EXPONENT = 28;

  private final double dummyRatio;
  private int reservedBlockCount;
  private int blockCount;
  private int targetBlockCount;
  private double cacheFraction;
  private int evictionPeriod;
  private long padClock;
  private long overflowCount;

  public PublicSizes(double dummyRatio, int reservedBlockCount) {
    this.dummyRatio = dummyRatio;
    this.reservedBlockCount = reservedBlockCount;
    blockCount = computeTarget(0);
    targetBlockCount = blockCount;
    updateEvictionPeriod();
  }

  /** Returns N. */
  public int getBlockCount() {
    return blockCount;
  }

  /** Returns T. */
  public int getEvictionPeriod() {
    return evictionPeriod;
  }

  /** Returns the age in log cells from which a dirty block is due for its write-back. */
  public static long computeMaxDirtyAgeCells(int evictionPeriod) {
    return (long) evictionPeriod
        + Math.min(evictionPeriod - MIN_EVICTION_PERIOD, MAX_EXTRA_LOG_CELLS);
  }

  public long getMaxLogAgeCells() {
    return computeMaxDirtyAgeCells(evictionPeriod) + evictionPeriod / 4 + LOG_MARGIN_CELLS;
  }

  long getPadClock() {
    return padClock;
  }

  long getPeriod(boolean isClosing) {
    return isClosing ? evictionPeriod : Math.max(MIN_PAD_PERIOD, (long) (dummyRatio * blockCount));
  }

  /** Returns the period of a pad provider that also holds many arrays for their damaged slots. */
  long getShortPadPeriod() {
    return Math.min(
        getPeriod(false), Math.max(MIN_PAD_PERIOD, (long) (SHORT_DUMMY_RATIO * blockCount)));
  }

  long getLag(boolean isClosing) {
    long lag = Math.max(evictionPeriod / 8, Math.clamp(evictionPeriod / 2, MIN_LAG, 4 * MIN_LAG));
    return isClosing ? lag : 2 * lag;
  }

  /** Returns the buckets of a partition at or below which it is not split. */
  int getTargetBucketCount(boolean isClosing) {
    int divisor = isClosing ? CLOSING_PARTITION_DIVISOR : PAD_PARTITION_DIVISOR;
    int partitionCount =
        Math.clamp(
            Integer.highestOneBit((int) Math.sqrt(blockCount) / divisor),
            MIN_PARTITION_COUNT,
            MAX_PARTITION_COUNT);
    return Addresses.BUCKET_COUNT / (isClosing ? partitionCount : 2 * partitionCount);
  }

  /**
   * Returns the size of an array for {@code bucketCount} buckets, if all buckets together have at
   * most {@code useCount} blocks and reads.
   */
  public static int computeSlotCount(int bucketCount, long useCount) {
    double mean = (double) bucketCount / Addresses.BUCKET_COUNT * useCount;
    double bound = mean + Math.sqrt(2 * TAIL_EXPONENT * mean) + 2 * TAIL_EXPONENT / 3 + 1;
    return roundUpToStripes((int) Math.min(Addresses.MAX_SLOT_COUNT, bound));
  }

  static int roundUpToStripes(int slotCount) {
    return Math.ceilDiv(slotCount, StoredArray.SLOT_COUNT_UNIT) * StoredArray.SLOT_COUNT_UNIT;
  }

  /** Moves N toward {@code actualBlockCount}, by at most one per step, and advances the clock. */
  public void countRound(int readingStepCount, int stepCount, int actualBlockCount) {
    if (actualBlockCount > targetBlockCount || actualBlockCount < SHRINK_FRACTION * blockCount) {
      targetBlockCount = computeTarget(actualBlockCount);
    }
    int growth = Math.min(stepCount, targetBlockCount - blockCount);
    blockCount += growth;
    padClock += Math.max(stepCount, readingStepCount + growth);
    updateEvictionPeriod();
  }

  private int computeTarget(int actualBlockCount) {
    return roundUp(Math.max(MIN_BLOCK_COUNT, Math.max(actualBlockCount, reservedBlockCount)));
  }

  public int getReservedBlockCount() {
    return reservedBlockCount;
  }

  /** Lets N follow the block count from the next round on. Snapshots do not record this. */
  public void endReservation() {
    reservedBlockCount = 0;
  }

  void setCacheFraction(double fraction) {
    cacheFraction = Math.min(1, fraction);
    updateEvictionPeriod();
  }

  /** Records that an array had too few slots. That shows at a provider, and loses nothing. */
  public void countOverflow() {
    overflowCount++;
  }

  public long getOverflowCount() {
    return overflowCount;
  }

  private void updateEvictionPeriod() {
    int period = roundUp((int) (PERIOD_PER_CACHED_BLOCK * cacheFraction * blockCount));
    evictionPeriod = Math.max(MIN_EVICTION_PERIOD, Math.min(period, blockCount / 10));
  }

  private static int roundUp(int count) {
    int unit = Math.max(1, Integer.highestOneBit(count) >> PRECISION_BITS);
    return Math.ceilDiv(count, unit) * unit;
  }

  public Snapshot createSnapshot() {
    long[] values = {
      blockCount, targetBlockCount, Double.doubleToLongBits(cacheFraction), padClock, overflowCount
    };
    return output -> Streams.writeLongs(output, values);
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    long[] values = Streams.readLongs(input);
    blockCount = (int) values[0];
    targetBlockCount = (int) values[1];
    padClock = values[3];
    overflowCount = values[4];
    setCacheFraction(Double.longBitsToDouble(values[2]));
  }
}
