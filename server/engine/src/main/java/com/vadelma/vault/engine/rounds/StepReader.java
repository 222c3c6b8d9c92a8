package com.vadelma.vault.engine.rounds;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PadExpander;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Permutations;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.SlotList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads every slot of committed rounds, and pins the blocks that their real slots give. No block is
 * used before all slots have arrived, so a provider cannot tell by delaying one whether it is real.
 */
public final class StepReader {
  private final LeaderContext context;
  private final ShardDirectory directory;
  private final ArrayStore arrays;
  private final Permutations permutations;
  private final BlockCache cache;
  private final PadExpander expander = new PadExpander();

  /** The XOR of the shares that have arrived for the block of {@code step}. */
  private record Assembly(long step, int block, byte[] value) {}

  public StepReader(
      LeaderContext context, ArrayStore arrays, Permutations permutations, BlockCache cache) {
    this.context = context;
    this.arrays = arrays;
    this.permutations = permutations;
    this.cache = cache;
    directory = context.directory;
  }

  /** {@code rounds} must be in the window. {@code onComplete} may run before this returns. */
  public void readRounds(List<TakenRound> rounds, Priority priority, Runnable onComplete) {
    int stepCount = rounds.stream().mapToInt(TakenRound::getReadingStepCount).sum();
    if (stepCount == 0) {
      onComplete.run();
      return;
    }
    var read = new Read(stepCount, onComplete);
    for (TakenRound round : rounds) {
      for (int index = 0; index < round.getReadingStepCount(); index++) {
        read.addStep(round, index);
      }
    }
    read.start(priority);
  }

  private final class Read {
    private final List<ProviderSlots> providers = new ArrayList<>();
    private final List<Assembly> assemblies = new ArrayList<>();
    private final Runnable onComplete;
    private int remainingCount = Membership.PROVIDER_COUNT;

    Read(int stepCount, Runnable onComplete) {
      this.onComplete = onComplete;
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        providers.add(new ProviderSlots(stepCount));
      }
    }

    void addStep(TakenRound round, int index) {
      long step = round.getFirstStep() + index;
      int block = round.getBlock(index);
      int realTiers = round.getRealTiers(index);
      byte[] value = null;
      if (realTiers != 0 && directory.getStepOfBlock(block) == step) {
        value = new byte[directory.getBlockBytes(block)];
        assemblies.add(new Assembly(step, block, value));
      }
      for (int tier = 0; tier < Addresses.TIER_COUNT; tier++) {
        int address = round.getAddress(index, tier);
        if (address != Addresses.NONE) {
          StoredArray array = directory.getArray(Addresses.getHandle(address));
          ProviderSlots provider = providers.get(array.provider());
          provider.slots.addSlot(
              array, permutations.getPosition(array, Addresses.getRank(address)));
          provider.targets.add((realTiers & (1 << tier)) == 0 ? null : value);
        }
      }
    }

    void start(Priority priority) {
      for (int index = 0; index < providers.size(); index++) {
        int provider = index;
        ProviderSlots slots = providers.get(provider);
        new RepeatedRead(
                context,
                (sink, callback) ->
                    arrays.readSlots(provider, slots.slots, priority, sink, callback),
                slots,
                this::onProviderComplete)
            .start();
      }
    }

    private void onProviderComplete() {
      if (--remainingCount > 0) {
        return;
      }
      for (Assembly assembly : assemblies) {
        // The block's version may have ended meanwhile, and its number may be another's.
        if (directory.getStepOfBlock(assembly.block()) == assembly.step()) {
          cache.pinBlock(assembly.block(), assembly.value());
        }
      }
      onComplete.run();
    }
  }

  private final class ProviderSlots implements ArrayStore.ValueSink {
    final SlotList slots;

    /** For each slot, the block of which it holds a share, or null. */
    final List<byte @Nullable []> targets;

    ProviderSlots(int stepCount) {
      slots = new SlotList(stepCount);
      targets = new ArrayList<>(stepCount);
    }

    @Override
    public void acceptValue(int index, byte[] buffer, int offset) {
      byte[] target = targets.get(index);
      if (target != null) {
        int valueBytes = slots.getArray(index).valueBytes();
        expander.xorShare(buffer, offset, valueBytes, target, 0, target.length);
      }
    }
  }
}
