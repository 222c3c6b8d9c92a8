package com.vadelma.vault.engine.refresh;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.RecordCipher;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.schedule.PublicSizes;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.core.ShardCreation;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.repair.ProviderSpace;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Refuses stores that add blocks once the arrays for the present blocks would fill 80% of a
 * provider. Arrays reach that size only at their next job, and a job that finds no space stops the
 * shard. Overwrites need no more space, and the rest is for refreshes and for the loss of a node.
 */
public final class GrowthLimit {
  public static final double MAX_USED_FRACTION = 0.8;

  // A provider's slots under load, per block and per step of the eviction period. A pad provider
  // also has dummy_ratio slots per block. journal/engine-refresh.md derives the values.
  private static final double SLOTS_PER_BLOCK = 1.2;
  private static final double CLOSING_SLOTS_PER_PERIOD_STEP = 33;
  private static final double LOG_SLOTS_PER_PERIOD_STEP = 3;

  /** For the lag, and the margins of small arrays. */
  private static final int FIXED_SLOTS = 40_000;

  private static final int FIXED_LOG_SLOTS = 2 * LogExtent.CELL_COUNT;
  private static final int SPARE_LOG_PADS = 6 * LogExtent.CELL_COUNT;
  private static final int SLOT_BYTES = SHARE_BYTES + SlotCipher.OVERHEAD_BYTES;

  /** Keeps the stores that are admitted together from raising the highest block count. */
  private static final double REUSABLE_FRACTION = 0.95;

  /** Above {@link #MAX_USED_FRACTION}, which the last admitted stores exceed. */
  private static final double MAX_REUSED_FRACTION = 0.9;

  private final ShardDirectory directory;
  private final ShardStorage storage;
  private final Supplier<Membership> membership;
  private final IntSupplier shardCount;
  private final long[] requiredBytes = new long[Membership.PROVIDER_COUNT];
  private final DoubleSupplier movingFraction;
  private double minSpareRatio = 1 / MAX_USED_FRACTION - 1;
  private boolean hasSpace = true;

  /**
   * The arrays have had room for this many blocks, so deletes make room for stores at once. It
   * falls to the present count once a provider no longer has that room, as after a drain.
   */
  private int highestBlockCount;

  /** By provider, the estimate for {@link #highestBlockCount}. */
  private final double[] highestBytes = new double[Membership.PROVIDER_COUNT];

  /** {@code movingFraction} is the part of the shard that a split has yet to write a copy of. */
  public GrowthLimit(
      ShardDirectory directory,
      ShardStorage storage,
      Supplier<Membership> membership,
      IntSupplier shardCount,
      DoubleSupplier movingFraction) {
    this.movingFraction = movingFraction;
    this.directory = directory;
    this.storage = storage;
    this.membership = membership;
    this.shardCount = shardCount;
  }

  /** Visits every array. It assumes that all shards have as much growth ahead, in each role. */
  public void updateLimit() {
    Command.Create format = directory.getFormat();
    if (format == null) {
      return;
    }
    long[] storedBytes = countStoredBytes();
    double[] growthBytes = new double[Membership.PROVIDER_COUNT];
    double[] regrowthBytes = new double[Membership.PROVIDER_COUNT];
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      requiredBytes[provider] =
          Math.max(storedBytes[provider], (long) estimateBytes(format, provider));
      growthBytes[provider] = (double) (requiredBytes[provider] - storedBytes[provider]);
      regrowthBytes[provider] =
          Math.max(0, highestBytes[provider] - (double) storedBytes[provider]);
    }
    int[] closingCounts = countClosingShards();
    double maxGrowth = 0;
    boolean fitsHighestCount = true;
    hasSpace = true;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      ProviderSpace space = storage.measureSpace(provider);
      int closingCount = closingCounts[provider];
      double growth =
          computeGrowth(space, sumOverShards(growthBytes, format, provider, closingCount));
      hasSpace &= space.spareRatio() >= computeSpareRatio(growth, MAX_USED_FRACTION);
      maxGrowth = Math.max(maxGrowth, growth);
      double regrowth =
          computeGrowth(space, sumOverShards(regrowthBytes, format, provider, closingCount));
      fitsHighestCount &= space.spareRatio() >= computeSpareRatio(regrowth, MAX_REUSED_FRACTION);
    }
    minSpareRatio = computeSpareRatio(maxGrowth, MAX_USED_FRACTION);
    if (!fitsHighestCount || directory.getBlockCount() > highestBlockCount) {
      highestBlockCount = directory.getBlockCount();
      Arrays.setAll(highestBytes, provider -> estimateBytes(format, provider));
    }
  }

  /** Returns by provider how many shards have their closing shares there. */
  private int[] countClosingShards() {
    int[] counts = new int[Membership.PROVIDER_COUNT];
    for (int provider :
        ShardCreation.listClosingProviders(shardCount.getAsInt(), membership.get())) {
      counts[provider]++;
    }
    return counts;
  }

  /**
   * Returns what all shards add at {@code provider}, of which {@code closingCount} have the closing
   * role there, if this one adds {@code bytesByProvider}.
   */
  private double sumOverShards(
      double[] bytesByProvider, Command.Create format, int provider, int closingCount) {
    double closingBytes = bytesByProvider[format.closingProvider()];
    boolean isClosing = provider == format.closingProvider();
    double padBytes =
        isClosing
            ? (Arrays.stream(bytesByProvider).sum() - closingBytes) / (bytesByProvider.length - 1)
            : bytesByProvider[provider];
    int otherCount = Math.max(0, shardCount.getAsInt() - 1);
    int otherClosingCount = Math.clamp(closingCount - (isClosing ? 1 : 0), 0, otherCount);
    return bytesByProvider[provider]
        + otherClosingCount * closingBytes
        + (otherCount - otherClosingCount) * padBytes;
  }

  /** Returns the bytes to come per used byte, if the shards add {@code addedBytes}. */
  private double computeGrowth(ProviderSpace space, double addedBytes) {
    double pendingBytes = addedBytes * space.expansion() + space.incomingBytes();
    return space.usedBytes() > 0
        ? pendingBytes / space.usedBytes() + movingFraction.getAsDouble()
        : 0;
  }

  /** Returns the bytes of arrays and log pads by provider, before parity. */
  private long[] countStoredBytes() {
    long[] byteCounts = new long[Membership.PROVIDER_COUNT];
    Consumer<StoredArray> addArray =
        array ->
            byteCounts[array.provider()] +=
                (long) array.slotCount() * (array.valueBytes() + SlotCipher.OVERHEAD_BYTES);
    directory.forEachArray(addArray);
    for (LogExtent extent : directory.listLogExtents()) {
      IntStream.range(0, Membership.PROVIDER_COUNT)
          .filter(provider -> provider != extent.closingProvider())
          .mapToObj(extent::getPadArray)
          .forEach(addArray);
    }
    return byteCounts;
  }

  /** Returns what the present blocks take at {@code provider} in steady state, before parity. */
  private double estimateBytes(Command.Create format, int provider) {
    int blockCount = Math.max(directory.getPublicBlockCount(), directory.getBlockCount());
    return estimateBytes(
        format, provider == format.closingProvider(), blockCount, directory.getEvictionPeriod());
  }

  /** Returns the same for any shard. {@code period} is its eviction period. */
  public static double estimateBytes(
      Command.Create format, boolean isClosingProvider, int blockCount, int period) {
    int padSlotBytes = format.padBytes() + SlotCipher.OVERHEAD_BYTES;
    double fixedLogBytes =
        (double) FIXED_LOG_SLOTS * SLOT_BYTES + (double) SPARE_LOG_PADS * padSlotBytes;
    long extraLogCells = Math.max(0, PublicSizes.computeMaxDirtyAgeCells(period) - period);
    double slotCount = SLOTS_PER_BLOCK * blockCount + FIXED_SLOTS;
    if (isClosingProvider) {
      return (slotCount + CLOSING_SLOTS_PER_PERIOD_STEP * period + extraLogCells) * SLOT_BYTES
          + fixedLogBytes;
    }
    return (slotCount + format.dummyRatio() * blockCount) * padSlotBytes
        + (LOG_SLOTS_PER_PERIOD_STEP * period + extraLogCells) * SLOT_BYTES
        + fixedLogBytes;
  }

  private static double computeSpareRatio(double growth, double maxUsedFraction) {
    return (1 + growth) / maxUsedFraction - 1;
  }

  /** Returns spare bytes per used byte with which every provider admits all stores. */
  public double getMinSpareRatio() {
    return minSpareRatio;
  }

  /** Returns by provider what the shard holds, or will hold under load, before parity. */
  public List<Long> listRequiredBytes() {
    return Arrays.stream(requiredBytes).boxed().toList();
  }

  public boolean admitsBlocks(int addedBlockCount) {
    return hasSpace
        || addedBlockCount <= 0
        || directory.getBlockCount() + addedBlockCount <= REUSABLE_FRACTION * highestBlockCount;
  }

  public boolean admitsStore(Operation.Store store) {
    if (hasSpace) {
      return true;
    }
    RecordEntry previous = directory.findRecord(store.tag());
    int byteCount =
        RecordCipher.computeCiphertextBytes(
            store.id(), store.body(), store.mediaType(), store.indexKeys());
    return admitsBlocks(
        Math.ceilDiv(byteCount, SHARE_BYTES) - (previous == null ? 0 : previous.blocks().length));
  }
}
