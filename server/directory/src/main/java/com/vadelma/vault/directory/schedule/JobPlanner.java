package com.vadelma.vault.directory.schedule;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.extents.ExtentName;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Assigns the ranks and pads of one job, and sizes its outputs. An instance plans one job. */
final class JobPlanner {
  /** After this many full arrays, a pad is bound in the next array that has a dummy slot. */
  private static final int MAX_BUCKET_DRAWS = 64;

  private static final long CHECKSUM_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final List<ProviderSchedule> schedules;
  private final PublicSizes sizes;
  private final BlockTable blocks;
  private final ArrayTable arrays;
  private final SeedStream random;
  private final List<PlannedJob.Input> inputs = new ArrayList<>();
  private final List<OutputBuilder> builders = new ArrayList<>();
  private long checksum;

  /** The ranks of one output. */
  private static final class OutputBuilder {
    final IntArrayList owners = new IntArrayList();
    final IntArrayList sources = new IntArrayList();
    final LongArrayList evictedSteps = new LongArrayList();
    final List<byte[]> padSeeds = new ArrayList<>();
    final IntArrayList padRanks = new IntArrayList();
  }

  JobPlanner(
      List<ProviderSchedule> schedules,
      PublicSizes sizes,
      BlockTable blocks,
      ArrayTable arrays,
      SeedStream random,
      int outputCount) {
    this.schedules = schedules;
    this.sizes = sizes;
    this.blocks = blocks;
    this.arrays = arrays;
    this.random = random;
    for (int index = 0; index < outputCount; index++) {
      builders.add(new OutputBuilder());
    }
  }

  List<PlannedJob.Input> getInputs() {
    return inputs;
  }

  /** Returns a hash of every choice. It detects divergence, and need not resist an attacker. */
  long getChecksum() {
    return checksum;
  }

  /** Gives the next ranks to the live slots of {@code input}, in order, and erases its seed. */
  void carryInput(SlotArray input) {
    input.setPadSeed(null);
    long[] readRanks = input.freezeReadRanks();
    inputs.add(new PlannedJob.Input(input.getHandle(), input.getStoredArray(), readRanks));
    for (long word : readRanks) {
      addToChecksum(word);
    }
    BitSet liveRanks = input.computeLiveRanks();
    int expectedCount = liveRanks.cardinality() / builders.size();
    for (OutputBuilder builder : builders) {
      builder.owners.ensureCapacity(builder.owners.size() + expectedCount);
      builder.sources.ensureCapacity(builder.sources.size() + expectedCount);
    }
    for (int rank = liveRanks.nextSetBit(0); rank >= 0; rank = liveRanks.nextSetBit(rank + 1)) {
      OutputBuilder builder = drawBuilder();
      builder.sources.add(input.getAddress(rank));
      builder.owners.add(input.getOwner(rank));
    }
  }

  /** Gives the next ranks to the stash of {@code partition}, and binds its blocks' pads. */
  void evictStash(Partition partition) {
    for (int index = 0; index < partition.stashBlocks.size(); index++) {
      blocks.prefetchBlock(partition.stashBlocks.getInt(index));
    }
    for (int index = 0; index < partition.stashBlocks.size(); index++) {
      int block = partition.stashBlocks.getInt(index);
      long step = partition.stashSteps.getLong(index);
      if (blocks.isHeldByStep(block, step)) {
        OutputBuilder builder = drawBuilder();
        builder.owners.add(block);
        builder.evictedSteps.add(step);
        for (int shareIndex = 1; shareIndex < Addresses.PROVIDER_COUNT; shareIndex++) {
          SlotArray padArray = drawPadArray(schedules.get(shareIndex));
          int rank = padArray.bindPad(block);
          blocks.setAddress(block, shareIndex, padArray.getAddress(rank));
          builder.padSeeds.add(padArray.getPadSeed());
          builder.padRanks.add(rank);
          addToChecksum(padArray.getAddress(rank));
        }
      }
    }
    partition.stashBlocks = new IntArrayList();
    partition.stashSteps = new LongArrayList();
  }

  private OutputBuilder drawBuilder() {
    return builders.get(builders.size() == 1 ? 0 : random.drawBit());
  }

  /** The provider must have a dummy slot in one of its newest arrays. */
  private SlotArray drawPadArray(ProviderSchedule schedule) {
    Partition partition = schedule.getPartition(random.drawBucket());
    for (int drawCount = 1;
        arrays.getArray(partition.newestHandle).getDummyCount() == 0;
        drawCount++) {
      sizes.countOverflow();
      partition =
          schedule.getPartition(
              drawCount < MAX_BUCKET_DRAWS
                  ? random.drawBucket()
                  : partition.getEndBucket() % Addresses.BUCKET_COUNT);
    }
    return arrays.getArray(partition.newestHandle);
  }

  /**
   * Adds the array of one output to the directory as the newest of {@code partition}.
   *
   * @param useCount the public bound on the blocks and reads of all buckets in the array's lifetime
   */
  PlannedJob.Output planOutput(
      int outputIndex,
      Partition partition,
      int tier,
      long useCount,
      ExtentName name,
      int valueBytes,
      byte[] padSeed) {
    OutputBuilder builder = builders.get(outputIndex);
    int[] owners = builder.owners.toIntArray();
    int slotCount = PublicSizes.computeSlotCount(partition.bucketCount, useCount);
    if (slotCount < owners.length) {
      sizes.countOverflow();
      slotCount = PublicSizes.roundUpToStripes(owners.length);
    }
    if (slotCount > Addresses.MAX_SLOT_COUNT) {
      throw new IllegalStateException(
          "one partition has " + owners.length + " blocks, so the seeds were not random");
    }
    SlotArray array =
        arrays.planArray(tier, partition.firstBucket, partition.bucketCount, slotCount, owners);
    array.setPadSeed(tier > Addresses.TOP_LEVEL ? padSeed : null);
    partition.newestHandle = array.getHandle();
    addToChecksum(array.getAddress(slotCount - 1));
    for (int owner : owners) {
      addToChecksum(owner);
    }
    int[] sources = builder.sources.toIntArray();
    var evictions =
        new PlannedJob.Evictions(
            builder.evictedSteps.toLongArray(),
            Arrays.copyOfRange(owners, sources.length, owners.length),
            builder.padSeeds.toArray(byte[][]::new),
            builder.padRanks.toIntArray());
    return new PlannedJob.Output(name, slotCount, valueBytes, padSeed, sources, evictions);
  }

  private void addToChecksum(long value) {
    checksum = (Long.rotateLeft(checksum, 23) ^ value) * CHECKSUM_MULTIPLIER + 1;
  }
}
