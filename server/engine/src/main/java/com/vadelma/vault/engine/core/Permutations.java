package com.vadelma.vault.engine.core;

import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** The permutations of the arrays that rounds read, created at their first use. */
public final class Permutations {
  private final LeaderContext context;
  private final Long2ObjectOpenHashMap<Permutation> permutationsByCounter =
      new Long2ObjectOpenHashMap<>();

  public Permutations(LeaderContext context) {
    this.context = context;
  }

  /** {@code array} must be a job's: the pads of a log extent share one name. */
  public int getPosition(StoredArray array, int rank) {
    Permutation permutation = permutationsByCounter.get(array.name().counter());
    if (permutation == null) {
      permutation = createPermutation(array);
      permutationsByCounter.put(array.name().counter(), permutation);
    }
    return permutation.getPosition(rank);
  }

  public Permutation createPermutation(StoredArray array) {
    ExtentName name = array.name();
    return Permutation.forArray(
        context.getKeyring(),
        context.shard,
        array.provider(),
        name.epoch(),
        name.counter(),
        name.keyGeneration(),
        array.slotCount());
  }

  public void forgetArray(StoredArray array) {
    permutationsByCounter.remove(array.name().counter());
  }
}
