package com.vadelma.vault.engine.rounds;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PadExpander;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Permutations;
import com.vadelma.vault.engine.damage.DamageTracker;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.RoundReader;
import com.vadelma.vault.storage.arrays.SlotList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every slot of committed rounds, and pins the blocks that their real slots give. No block is
 * used before all slots have arrived or are committed as damaged, so a provider cannot tell by
 * delaying or withholding one whether it is real.
 */
public final class StepReader {
  private final LeaderContext context;
  private final ShardDirectory directory;
  private final Supplier<RoundReader> readers;
  private final Permutations permutations;
  private final DamageTracker damage;
  private final PadExpander expander = new PadExpander();

  /** The XOR of the shares that have arrived for the block of {@code step}. */
  private static final class Assembly {
    final long step;
    final int block;
    final byte[] value;
    List<MissingSlotReference> missingSlots;

    Assembly(long step, int block, byte[] value, List<MissingSlotReference> missingSlots) {
      this.step = step;
      this.block = block;
      this.value = value;
      this.missingSlots = missingSlots;
    }
  }

  /** {@code readers} selects the reader of each attempt at each provider. */
  public StepReader(
      LeaderContext context,
      Supplier<RoundReader> readers,
      Permutations permutations,
      DamageTracker damage) {
    this.context = context;
    this.readers = readers;
    this.permutations = permutations;
    this.damage = damage;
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
      Assembly assembly = null;
      if (realTiers != 0 && directory.getStepOfBlock(block) == step) {
        byte[] value = new byte[directory.getBlockBytes(block)];
        assembly = new Assembly(step, block, value, directory.getDamage().listStepReferences(step));
        assemblies.add(assembly);
      }
      for (int tier = 0; tier < Addresses.TIER_COUNT; tier++) {
        int address = round.getAddress(index, tier);
        if (address != Addresses.NONE) {
          StoredArray array = directory.getArray(Addresses.getHandle(address));
          ProviderSlots provider = providers.get(array.provider());
          provider.arrays.add(array);
          provider.ranks.add(Addresses.getRank(address));
          provider.targets.add((realTiers & (1 << tier)) == 0 ? null : assembly);
        }
      }
    }

    void start(Priority priority) {
      for (int index = 0; index < providers.size(); index++) {
        int provider = index;
        ProviderSlots slots = providers.get(provider);
        Supplier<SlotList> slotList = permutations.prepareSlots(slots.arrays, slots.ranks);
        new RepeatedRead(
                context,
                damage,
                (sink, callback) ->
                    readers.get().readSlots(provider, slotList, priority, sink, callback),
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
        if (directory.getStepOfBlock(assembly.block) == assembly.step) {
          damage.pinBlock(assembly.block, assembly.value, assembly.missingSlots);
        }
      }
      onComplete.run();
    }
  }

  private final class ProviderSlots implements RepeatedRead.Sink {
    final List<StoredArray> arrays;
    final IntArrayList ranks;

    /** For each slot, the block of which it holds a share, or null. */
    final List<@Nullable Assembly> targets;

    ProviderSlots(int stepCount) {
      arrays = new ArrayList<>(stepCount);
      ranks = new IntArrayList(stepCount);
      targets = new ArrayList<>(stepCount);
    }

    @Override
    public void acceptValue(int index, byte[] buffer, int offset) {
      Assembly target = targets.get(index);
      if (target != null) {
        int valueBytes = arrays.get(index).valueBytes();
        expander.xorShare(buffer, offset, valueBytes, target.value, 0, target.value.length);
      }
    }

    @Override
    public SlotId getSlotId(int index) {
      return SlotId.forArray(arrays.get(index), ranks.getInt(index));
    }

    @Override
    public void markMissing(int index) {
      Assembly target = targets.get(index);
      if (target != null) {
        var reference = new MissingSlotReference(getSlotId(index), 0);
        target.missingSlots =
            Stream.concat(target.missingSlots.stream(), Stream.of(reference)).toList();
      }
    }
  }
}
