package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob.Evictions;
import com.vadelma.vault.directory.schedule.PlannedJob.Input;
import com.vadelma.vault.storage.arrays.ArrayStore.Lifetime;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a job, as data that refers to no state of the leader. Nobody changes its arrays.
 * It holds pad seeds and blocks, so only gateways may see it.
 *
 * @param padBytes the value length of the pads that the evictions name
 * @param evictionBound a bound on each output's evictions that follows from public counts
 * @param abandonedCount how many earlier attempts were {@linkplain JobRunner.RunningJob#isAbandoned
 *     abandoned}
 */
public record JobSpecification(
    int provider,
    List<Input> inputs,
    List<Output> outputs,
    int padBytes,
    Lifetime lifetime,
    int evictionBound,
    int abandonedCount) {
  private static final Evictions NO_EVICTIONS =
      new Evictions(new long[0], new int[0], new byte[0][], new int[0]);

  /** Creates a first attempt without a bound on its evictions. */
  public JobSpecification(
      int provider, List<Input> inputs, List<Output> outputs, int padBytes, Lifetime lifetime) {
    this(provider, inputs, outputs, padBytes, lifetime, 0, 0);
  }

  /**
   * An array to write: the sources have the first ranks, the evictions the next, and dummy slots
   * the rest.
   *
   * @param sources the address of the input slot that each of the first ranks carries
   * @param blocks the contents of each evicted block, or null for a dummy slot instead
   * @param corrections by rank, what to XOR into a carried closing share whose block lacked a slot
   */
  public record Output(
      StoredArray array,
      byte[] padSeed,
      int[] sources,
      Evictions evictions,
      List<byte @Nullable []> blocks,
      Int2ObjectMap<byte[]> corrections) {}

  /** Returns the job that fills {@code pads} with dummy slots. */
  static JobSpecification forLogPads(StoredArray pads, byte[] padSeed) {
    var output =
        new Output(pads, padSeed, new int[0], NO_EVICTIONS, List.of(), Int2ObjectMaps.emptyMap());
    return new JobSpecification(
        pads.provider(), List.of(), List.of(output), pads.valueBytes(), Lifetime.LOG);
  }

  public int countOutputSlots() {
    return outputs.stream().mapToInt(output -> output.array().slotCount()).sum();
  }
}
