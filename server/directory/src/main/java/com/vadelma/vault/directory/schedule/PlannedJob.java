package com.vadelma.vault.directory.schedule;

import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import java.util.List;

/**
 * All that a job needs, except the contents of the evicted blocks. Nobody changes it or its arrays,
 * so any thread may read it.
 *
 * @param id increases by one with each plan, which is also the order in which jobs finish
 * @param tier that of the outputs
 * @param planStep the step count at the plan; the job starts when all earlier rounds are complete
 * @param dueClock the value of the provider's clock at which the job was due
 * @param deadline the value of that clock that no round passes until the job has finished; {@link
 *     Long#MAX_VALUE} for a job of the refresh
 * @param checksum of the outputs' owners, for {@code Finish}
 * @param outputs two if the job splits its partition, else one
 */
public record PlannedJob(
    long id,
    int provider,
    int tier,
    boolean isRefresh,
    long planStep,
    long dueClock,
    long deadline,
    long checksum,
    List<Input> inputs,
    List<Output> outputs) {
  /** The pads of one block. */
  public static final int PAD_COUNT = 3;

  public PlannedJob {
    inputs = List.copyOf(inputs);
    outputs = List.copyOf(outputs);
  }

  /** Returns the names of the present attempt, for {@code Finish}. */
  public List<ExtentName> listNames() {
    return outputs.stream().map(Output::name).toList();
  }

  /**
   * An array of which the job reads every slot that was unread at the plan.
   *
   * @param handle that of the array's addresses in {@link Output#sources}
   * @param readRanks a bitmap in the format of {@link java.util.BitSet#valueOf(long[])}, with one
   *     bit for each slot
   */
  public record Input(int handle, StoredArray array, long[] readRanks) {
    public boolean wasRead(int rank) {
      return (readRanks[rank / Long.SIZE] & 1L << rank) != 0;
    }
  }

  /**
   * An array that the job writes. The sources have the first ranks, and the evictions the next.
   * Every other rank gets the dummy slot of {@code padSeed}, as does an eviction whose step no
   * longer holds its block.
   *
   * @param sources for each of the first ranks, the address of the input slot that it carries
   */
  public record Output(
      ExtentName name,
      int slotCount,
      int valueBytes,
      byte[] padSeed,
      int[] sources,
      Evictions evictions) {
    public int getEvictionRank(int evictionIndex) {
      return sources.length + evictionIndex;
    }
  }

  /**
   * The stashed blocks that an output receives. A closing share is the block XOR its three pads.
   *
   * @param steps the step that took each block
   * @param padSeeds {@link #PAD_COUNT} for each block: the seed of the array that has the pad.
   *     Elements for one array are usually the same instance.
   * @param padRanks the pad's rank in that array, in the same order
   */
  public record Evictions(long[] steps, int[] blocks, byte[][] padSeeds, int[] padRanks) {
    public int getCount() {
      return blocks.length;
    }

    public byte[] getPadSeed(int evictionIndex, int padIndex) {
      return padSeeds[evictionIndex * PAD_COUNT + padIndex];
    }

    public int getPadRank(int evictionIndex, int padIndex) {
      return padRanks[evictionIndex * PAD_COUNT + padIndex];
    }
  }
}
