package com.vadelma.vault.directory.schedule;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.ExtentStreams;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.Streams;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/** An unfinished job, and the handles of its outputs. Immutable. */
record Job(PlannedJob plan, int[] outputHandles) {
  /** Returns this job with the names that {@code rename} gives for the present ones. */
  Job replaceNames(UnaryOperator<ExtentName> rename) {
    var outputs = new ArrayList<PlannedJob.Output>();
    for (PlannedJob.Output output : plan.outputs()) {
      outputs.add(
          new PlannedJob.Output(
              rename.apply(output.name()),
              output.slotCount(),
              output.valueBytes(),
              output.padSeed(),
              output.sources(),
              output.evictions()));
    }
    return new Job(
        new PlannedJob(
            plan.id(),
            plan.provider(),
            plan.tier(),
            plan.isRefresh(),
            plan.planStep(),
            plan.dueClock(),
            plan.deadline(),
            plan.checksum(),
            plan.inputs(),
            outputs),
        outputHandles);
  }

  /** Replaces the inputs by the outputs, and moves each block that is still there. */
  void installOutputs(List<Layout> layouts, BlockTable blocks, ArrayTable arrays, long stepCount) {
    var liveRanksByHandle = new Int2ObjectOpenHashMap<BitSet>();
    for (PlannedJob.Input input : plan.inputs()) {
      SlotArray array = arrays.getArray(input.handle());
      liveRanksByHandle.put(input.handle(), array.computeLiveRanks());
      arrays.retireArray(array, stepCount);
    }
    for (int index = 0; index < outputHandles.length; index++) {
      PlannedJob.Output output = plan.outputs().get(index);
      SlotArray array = arrays.getArray(outputHandles[index]);
      arrays.installArray(
          array,
          new StoredArray(
              output.name(),
              plan.provider(),
              layouts.get(index),
              output.slotCount(),
              output.valueBytes()));
      int[] sources = output.sources();
      for (int rank = 0; rank < sources.length; ) {
        int handle = Addresses.getHandle(sources[rank]);
        BitSet liveRanks = liveRanksByHandle.get(handle);
        for (; rank < sources.length && Addresses.getHandle(sources[rank]) == handle; rank++) {
          settleRank(blocks, array, rank, liveRanks.get(Addresses.getRank(sources[rank])));
        }
      }
      PlannedJob.Evictions evictions = output.evictions();
      for (int eviction = 0; eviction < evictions.getCount(); eviction++) {
        boolean isLive =
            blocks.isHeldByStep(evictions.blocks()[eviction], evictions.steps()[eviction]);
        settleRank(blocks, array, output.getEvictionRank(eviction), isLive);
      }
    }
  }

  /** A block that was read or removed since the plan leaves a dead slot. */
  private static void settleRank(BlockTable blocks, SlotArray array, int rank, boolean isLive) {
    if (isLive) {
      blocks.setAddress(
          array.getOwner(rank), Addresses.getShareIndex(array.getTier()), array.getAddress(rank));
    } else {
      array.addDeadRank(rank);
    }
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(plan.id());
    output.writeByte(plan.provider());
    output.writeByte(plan.tier());
    output.writeBoolean(plan.isRefresh());
    output.writeLong(plan.planStep());
    output.writeLong(plan.dueClock());
    output.writeLong(plan.deadline());
    output.writeLong(plan.checksum());
    output.writeByte(plan.inputs().size());
    for (PlannedJob.Input input : plan.inputs()) {
      output.writeInt(input.handle());
      Streams.writeLongs(output, input.readRanks());
    }
    output.writeByte(plan.outputs().size());
    for (PlannedJob.Output planned : plan.outputs()) {
      ExtentStreams.writeName(output, planned.name());
      output.writeInt(planned.slotCount());
      output.writeInt(planned.valueBytes());
      Streams.writeBytes(output, planned.padSeed());
      Streams.writeInts(output, planned.sources());
      Streams.writeLongs(output, planned.evictions().steps());
      Streams.writeInts(output, planned.evictions().blocks());
      Streams.writeInts(output, planned.evictions().padRanks());
      for (byte[] seed : planned.evictions().padSeeds()) {
        Streams.writeBytes(output, seed);
      }
    }
    Streams.writeInts(output, outputHandles);
  }

  static Job readFrom(DataInputStream input, ArrayTable arrays) throws IOException {
    var plan =
        new PlannedJob(
            input.readLong(),
            input.readByte(),
            input.readByte(),
            input.readBoolean(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            readInputs(input, arrays),
            readOutputs(input));
    return new Job(plan, Streams.readInts(input));
  }

  private static List<PlannedJob.Input> readInputs(DataInputStream input, ArrayTable arrays)
      throws IOException {
    var inputs = new ArrayList<PlannedJob.Input>();
    for (int count = input.readByte(); count > 0; count--) {
      int handle = input.readInt();
      StoredArray array = arrays.getArray(handle).getStoredArray();
      inputs.add(new PlannedJob.Input(handle, array, Streams.readLongs(input)));
    }
    return inputs;
  }

  private static List<PlannedJob.Output> readOutputs(DataInputStream input) throws IOException {
    var outputs = new ArrayList<PlannedJob.Output>();
    for (int count = input.readByte(); count > 0; count--) {
      outputs.add(
          new PlannedJob.Output(
              ExtentStreams.readName(input),
              input.readInt(),
              input.readInt(),
              Streams.readBytes(input),
              Streams.readInts(input),
              readEvictions(input)));
    }
    return outputs;
  }

  private static PlannedJob.Evictions readEvictions(DataInputStream input) throws IOException {
    long[] steps = Streams.readLongs(input);
    int[] blocks = Streams.readInts(input);
    int[] padRanks = Streams.readInts(input);
    var instances = new HashMap<ByteBuffer, byte[]>();
    byte[][] padSeeds = new byte[padRanks.length][];
    for (int index = 0; index < padSeeds.length; index++) {
      padSeeds[index] =
          instances.computeIfAbsent(ByteBuffer.wrap(Streams.readBytes(input)), ByteBuffer::array);
    }
    return new PlannedJob.Evictions(steps, blocks, padSeeds, padRanks);
  }
}
