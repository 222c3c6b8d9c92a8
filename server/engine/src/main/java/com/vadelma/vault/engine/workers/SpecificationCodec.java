package com.vadelma.vault.engine.workers;

import static com.vadelma.vault.directory.schedule.PlannedJob.PAD_COUNT;
import static com.vadelma.vault.engine.workers.MessageCodec.readCount;
import static com.vadelma.vault.engine.workers.MessageCodec.readList;
import static com.vadelma.vault.engine.workers.MessageCodec.writeList;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob.Evictions;
import com.vadelma.vault.directory.schedule.PlannedJob.Input;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.engine.jobs.JobSpecification.Output;
import com.vadelma.vault.storage.arrays.ArrayStore.Lifetime;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a host needs of a {@link JobSpecification}. The evictions' steps and block numbers
 * stay at the leader.
 *
 * <pre>
 * job:        provider (4) | pad bytes (4) | lifetime (1) | inputs | outputs | zeros
 * input:      handle (4) | array | read ranks
 * output:     array | pad seed (32) | sources | evictions | corrections
 * eviction:   3 x [pad seed (32) | pad rank (4)] | length (2), or -1 for a dummy slot | block
 * correction: rank (4) | share (1008)
 * </pre>
 *
 * <p>The time that a specification takes to arrive shows in its job's first request. So it is
 * padded to a size that follows from the arrays' sizes, and not from their live slots.
 */
final class SpecificationCodec {
  private static final int JOB_BYTES = 17;

  /** Bounds the fields of fixed size of an input or output, with the widest layout. */
  private static final int ARRAY_BYTES = 160;

  private static final int EVICTION_BYTES =
      PAD_COUNT * (Command.SEED_BYTES + Integer.BYTES) + Short.BYTES + StoredArray.SHARE_BYTES;
  private static final int CORRECTION_BYTES = Integer.BYTES + StoredArray.SHARE_BYTES;
  private static final Lifetime[] LIFETIMES = Lifetime.values();

  private SpecificationCodec() {}

  static int countPaddedBytes(JobSpecification job) {
    int byteCount = JOB_BYTES;
    for (Input input : job.inputs()) {
      byteCount += ARRAY_BYTES + Long.BYTES * input.readRanks().length;
    }
    for (Output output : job.outputs()) {
      int sourceCount = job.inputs().isEmpty() ? 0 : output.array().slotCount();
      int evictionCount = Math.max(job.evictionBound(), output.evictions().getCount());
      byteCount += ARRAY_BYTES + Integer.BYTES * sourceCount + EVICTION_BYTES * evictionCount;
      // A correction replaces unused padding, so that the size does not show that a slot was live.
      int unusedBytes = EVICTION_BYTES * (evictionCount - output.evictions().getCount());
      byteCount += Math.max(0, CORRECTION_BYTES * output.corrections().size() - unusedBytes);
    }
    return byteCount;
  }

  static void writeSpecification(ByteBuf output, JobSpecification job) {
    output.writeInt(job.provider()).writeInt(job.padBytes()).writeByte(job.lifetime().ordinal());
    writeList(
        output,
        job.inputs(),
        input -> {
          writeArray(output.writeInt(input.handle()), input.array());
          MessageCodec.writeLongs(output, input.readRanks());
        });
    writeList(output, job.outputs(), each -> writeOutput(output, each));
  }

  static JobSpecification readSpecification(ByteBuf input) {
    int provider = input.readInt();
    int padBytes = input.readInt();
    Lifetime lifetime = LIFETIMES[input.readByte()];
    return new JobSpecification(
        provider,
        readList(
            input,
            () -> new Input(input.readInt(), readArray(input), MessageCodec.readLongs(input))),
        readList(input, () -> readOutput(input)),
        padBytes,
        lifetime);
  }

  private static void writeOutput(ByteBuf buffer, Output output) {
    writeArray(buffer, output.array());
    buffer.writeBytes(output.padSeed()).writeInt(output.sources().length);
    Arrays.stream(output.sources()).forEach(buffer::writeInt);
    Evictions evictions = output.evictions();
    buffer.writeInt(evictions.getCount());
    for (int index = 0; index < evictions.getCount(); index++) {
      for (int padIndex = 0; padIndex < PAD_COUNT; padIndex++) {
        buffer.writeBytes(evictions.getPadSeed(index, padIndex));
        buffer.writeInt(evictions.getPadRank(index, padIndex));
      }
      byte[] block = output.blocks().get(index);
      if (block == null) {
        buffer.writeShort(-1);
      } else {
        buffer.writeShort(block.length).writeBytes(block);
      }
    }
    buffer.writeInt(output.corrections().size());
    output.corrections().forEach((rank, share) -> buffer.writeInt(rank).writeBytes(share));
  }

  private static Output readOutput(ByteBuf input) {
    StoredArray array = readArray(input);
    byte[] padSeed = readBytes(input, Command.SEED_BYTES);
    int[] sources = new int[readCount(input)];
    Arrays.setAll(sources, _ -> input.readInt());
    int count = readCount(input);
    byte[][] padSeeds = new byte[count * PAD_COUNT][];
    int[] padRanks = new int[count * PAD_COUNT];
    var blocks = new ArrayList<byte @Nullable []>(count);
    for (int index = 0; index < count; index++) {
      for (int padIndex = index * PAD_COUNT; padIndex < (index + 1) * PAD_COUNT; padIndex++) {
        padSeeds[padIndex] = readBytes(input, Command.SEED_BYTES);
        padRanks[padIndex] = input.readInt();
      }
      int length = input.readShort();
      blocks.add(length < 0 ? null : readBytes(input, length));
    }
    var corrections = new Int2ObjectOpenHashMap<byte[]>();
    for (int remaining = readCount(input); remaining > 0; remaining--) {
      corrections.put(input.readInt(), readBytes(input, StoredArray.SHARE_BYTES));
    }
    var evictions = new Evictions(new long[count], new int[count], padSeeds, padRanks);
    return new Output(array, padSeed, sources, evictions, blocks, corrections);
  }

  /** Overwrites the secrets of a result of {@link #readSpecification}. */
  static void eraseSpecification(JobSpecification job) {
    job.inputs().forEach(input -> Arrays.fill(input.readRanks(), 0));
    for (Output output : job.outputs()) {
      eraseBytes(output.padSeed());
      Arrays.fill(output.sources(), 0);
      Arrays.fill(output.evictions().padRanks(), 0);
      Arrays.stream(output.evictions().padSeeds()).forEach(SpecificationCodec::eraseBytes);
      output.blocks().forEach(SpecificationCodec::eraseBytes);
      output.corrections().values().forEach(SpecificationCodec::eraseBytes);
    }
  }

  static void eraseBytes(byte @Nullable [] bytes) {
    if (bytes != null) {
      Arrays.fill(bytes, (byte) 0);
    }
  }

  private static void writeArray(ByteBuf output, StoredArray array) {
    ExtentName name = array.name();
    output.writeLong(name.epoch()).writeLong(name.counter()).writeInt(name.keyGeneration());
    MessageCodec.writeLayout(output.writeInt(array.provider()), array.layout());
    output.writeInt(array.slotCount()).writeInt(array.valueBytes());
  }

  private static StoredArray readArray(ByteBuf input) {
    return new StoredArray(
        new ExtentName(input.readLong(), input.readLong(), input.readInt()),
        input.readInt(),
        MessageCodec.readLayout(input),
        input.readInt(),
        input.readInt());
  }

  private static byte[] readBytes(ByteBuf input, int length) {
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }
}
