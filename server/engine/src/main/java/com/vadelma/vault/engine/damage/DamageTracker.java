package com.vadelma.vault.engine.damage;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.damage.DamageTable;
import com.vadelma.vault.directory.damage.DamagedSlot;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.cache.CachedBlock;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.storage.arrays.ArrayStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's view of the damaged slots. Confined to the shard thread.
 *
 * <p>A reader commits each bad slot here, and then continues with a value of zeros. When the slot
 * returns, its <em>correction</em> is XORed into the cached blocks that lack it, and into closing
 * shares when jobs carry them. No command, request or step depends on whether a slot is real.
 *
 * <p>The leader has the correction of every slot that the directory lists as returned, so each job
 * repairs what it carries before the directory drops the slot.
 */
public final class DamageTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DamageTracker.class);

  private final LeaderContext context;
  private final ShardDirectory directory;
  private final Proposer proposer;
  private final BlockCache cache;
  private final SlotRetrier retrier;
  private final Map<SlotId, byte[]> correctionsBySlot = new HashMap<>();

  /** The slots that have been proposed as missing, and count towards the limits already. */
  private final Set<SlotId> proposedSlots = new HashSet<>();

  private boolean hasLoggedLimit;

  public DamageTracker(
      LeaderContext context, Proposer proposer, ArrayStore arrays, BlockCache cache) {
    this.context = context;
    this.proposer = proposer;
    this.cache = cache;
    directory = context.directory;
    retrier = new SlotRetrier(context, arrays, this::onSlotReturned);
  }

  /** Must precede this leader's first job. */
  public void start() {
    // The corrections were in the last leader's memory, so these slots must return again.
    List<SlotId> returnedSlots =
        directory.listDamagedSlots().stream()
            .filter(damaged -> damaged.state() == DamagedSlot.State.RETURNED)
            .map(DamagedSlot::slot)
            .toList();
    proposeMissingSlots(returnedSlots, _ -> retrier.start(this::dropUnlistedCorrections));
  }

  /**
   * Commits {@code badSlots} as missing, which keeps their extents.
   *
   * @param onDecided gets true if the reader may continue with zeros, and false if the damage table
   *     has no room, so that it must repeat its read. It may run before this returns.
   */
  public void commitBadSlots(Collection<SlotId> badSlots, Consumer<Boolean> onDecided) {
    // A log extent can be released during a refill. No pinned block is in it then.
    SortedSet<SlotId> slots = new TreeSet<>(badSlots);
    slots.removeIf(slot -> !isStored(slot));
    if (fitsInTable(slots)) {
      hasLoggedLimit = false;
      retrier.resetBackoff();
      proposeMissingSlots(slots, onDecided);
      return;
    }
    if (!hasLoggedLimit) {
      hasLoggedLimit = true;
      LOG.error(
          "shard {}: a read waits for {} missing or forged slots of provider {}, because a shard"
              + " continues without at most {} slots in {} extents; restore that provider's nodes",
          context.shard,
          slots.size(),
          slots.getFirst().provider(),
          DamageTable.MAX_SLOT_COUNT,
          DamageTable.MAX_EXTENT_COUNT);
    }
    onDecided.accept(false);
  }

  private boolean isStored(SlotId slot) {
    return directory.findArray(slot.counter()) != null
        || directory.findRetainedLog(slot.counter()) != null;
  }

  /** Admits all or none, since a read that is repeated anyway must not use up the table. */
  private boolean fitsInTable(Set<SlotId> slots) {
    var keptSlots = new HashSet<>(slots);
    keptSlots.addAll(proposedSlots);
    for (DamagedSlot damaged : directory.listDamagedSlots()) {
      if (damaged.state() == DamagedSlot.State.ABANDONED) {
        keptSlots.remove(damaged.slot());
      } else {
        keptSlots.add(damaged.slot());
      }
    }
    return keptSlots.size() <= DamageTable.MAX_SLOT_COUNT
        && keptSlots.stream().mapToLong(SlotId::counter).distinct().count()
            <= DamageTable.MAX_EXTENT_COUNT;
  }

  private void proposeMissingSlots(Collection<SlotId> slots, Consumer<Boolean> onDecided) {
    if (slots.isEmpty()) {
      onDecided.accept(true);
      return;
    }
    var results = new ArrayList<Boolean>(slots.size());
    proposedSlots.addAll(slots);
    for (SlotId slot : slots) {
      proposer.enqueueCommand(
          new Command.SetDamage(slot, DamagedSlot.State.MISSING),
          result -> {
            proposedSlots.remove(slot);
            results.add(!(result instanceof CommandResult.Rejected));
            if (results.size() == slots.size()) {
              context.execute(() -> onDecided.accept(!results.contains(false)));
            }
          });
    }
  }

  private void onSlotReturned(SlotId slot, byte[] correction) {
    correctionsBySlot.put(slot, correction);
    proposer.enqueueCommand(new Command.SetDamage(slot, DamagedSlot.State.RETURNED), _ -> {});
    for (CachedBlock cached : cache.listIncompleteBlocks(slot)) {
      BlockValue corrected = applyCorrections(cached.getRequiredValue(), cached.getMissingSlots());
      cache.replaceValue(cached, corrected.bytes(), corrected.missingSlots());
    }
  }

  private void dropUnlistedCorrections() {
    if (!correctionsBySlot.isEmpty()) {
      var listedSlots = new HashSet<SlotId>();
      directory.listDamagedSlots().forEach(damaged -> listedSlots.add(damaged.slot()));
      correctionsBySlot.keySet().retainAll(listedSlots);
    }
  }

  /** Pins a block that was computed with zeros for {@code missingSlots}, which may be empty. */
  public void pinBlock(int block, byte[] value, List<MissingSlotReference> missingSlots) {
    if (missingSlots.isEmpty()) {
      cache.restoreBlock(block, value, missingSlots);
    } else {
      BlockValue corrected = applyCorrections(value, missingSlots);
      cache.restoreBlock(block, corrected.bytes(), corrected.missingSlots());
    }
  }

  private record BlockValue(byte[] bytes, List<MissingSlotReference> missingSlots) {}

  /** Returns a copy, since jobs and fetches may still use {@code value}. */
  private BlockValue applyCorrections(byte[] value, List<MissingSlotReference> missingSlots) {
    byte[] corrected = value.clone();
    var remaining = new ArrayList<MissingSlotReference>();
    for (MissingSlotReference reference : missingSlots) {
      if (!tryCorrect(reference, corrected)) {
        remaining.add(reference);
      }
    }
    return new BlockValue(corrected, List.copyOf(remaining));
  }

  /** XORs what {@code reference} stands for into {@code target}, if its slot has returned. */
  boolean tryCorrect(MissingSlotReference reference, byte[] target) {
    byte[] correction = correctionsBySlot.get(reference.slot());
    if (correction == null) {
      return false;
    }
    int shareOffset = reference.shareOffset();
    int endIndex = Math.min(target.length, correction.length - shareOffset);
    for (int index = Math.max(0, -shareOffset); index < endIndex; index++) {
      target[index] ^= correction[shareOffset + index];
    }
    return true;
  }

  /** Returns what the cached value of {@code block} lacks. */
  List<MissingSlotReference> listMissingSlots(int block) {
    CachedBlock cached = cache.hasIncompleteBlocks() ? cache.findBlock(block) : null;
    return cached == null ? List.of() : cached.getMissingSlots();
  }

  /** Returns the report of one attempt of a job, which must copy its evicted blocks now. */
  public JobDamageReport createJobReport(PlannedJob job) {
    return new JobDamageReport(directory, this, job);
  }
}
