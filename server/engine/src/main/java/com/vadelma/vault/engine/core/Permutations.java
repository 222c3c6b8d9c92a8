package com.vadelma.vault.engine.core;

import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.storage.arrays.SlotList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The permutations of the arrays that rounds read, created at their first use. */
public final class Permutations {
  private final LeaderContext context;
  private final Long2ObjectOpenHashMap<Permutation> permutationsByCounter =
      new Long2ObjectOpenHashMap<>();

  public Permutations(LeaderContext context) {
    this.context = context;
  }

  /**
   * Returns a function, for any thread, that computes the slot of each of {@code ranks} in the
   * array with the same index. The arrays must be those of jobs: the pads of a log extent share one
   * name. Neither list may change afterwards.
   */
  public Supplier<SlotList> prepareSlots(List<StoredArray> arrays, IntList ranks) {
    var permutations = new Permutation[arrays.size()];
    Arrays.setAll(permutations, index -> getPermutation(arrays.get(index)));
    return () -> computeSlots(arrays, permutations, ranks);
  }

  private static SlotList computeSlots(
      List<StoredArray> arrays, Permutation[] permutations, IntList ranks) {
    int[] positions = ranks.toIntArray();
    Permutation.convertRanksToPositions(permutations, positions);
    var slots = new SlotList(positions.length);
    for (int index = 0; index < positions.length; index++) {
      slots.addSlot(arrays.get(index), positions[index]);
    }
    return slots;
  }

  private Permutation getPermutation(StoredArray array) {
    Permutation permutation = permutationsByCounter.get(array.name().counter());
    if (permutation == null) {
      permutation = createPermutation(array);
      permutationsByCounter.put(array.name().counter(), permutation);
    }
    return permutation;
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
