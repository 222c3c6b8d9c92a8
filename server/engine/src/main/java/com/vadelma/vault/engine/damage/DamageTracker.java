package com.vadelma.vault.engine.damage;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.damage.DamagedExtent;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.DamageView;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.cache.CachedBlock;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.storage.arrays.ArrayStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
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
 * repairs what it carries before the directory drops the slot. Corrections take memory, so after a
 * large loss the slots return in batches, whose size follows from the shard's.
 */
public final class DamageTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DamageTracker.class);

  private static final int MIN_RETURNED_SLOTS = 16_384;

  /** A provider has up to four slots per block, so a small shard's loss takes two batches. */
  private static final int SMALL_SHARD_SLOTS_PER_BLOCK = 2;

  private static final int MAX_SMALL_SHARD_SLOTS = 65_536;

  /** Corrections then take a third of the memory of a cache for 5% of the records. */
  private static final int BLOCKS_PER_RETURNED_SLOT = 64;

  /** Kept arrays of this size add half or more to a provider's space. */
  private static final int KEPT_SLOTS_PER_BLOCK = 2;

  private static final int MIN_KEPT_SLOTS = 32_768;

  /**
   * While reads still meet bad slots, faster steps would keep new arrays as fast as they free any.
   */
  private static final long QUIET_NANOS = SECONDS.toNanos(3);

  private final LeaderContext context;
  private final ShardDirectory directory;
  private final Proposer proposer;
  private final BlockCache cache;
  private final SlotRetrier retrier;
  private final Map<SlotId, byte[]> correctionsBySlot = new HashMap<>();

  /** The extents with slots that are proposed as missing, which count towards the limit already. */
  private final Long2IntOpenHashMap proposalCountByCounter = new Long2IntOpenHashMap();

  /** The slots that have returned during the present task. */
  private final SortedSet<SlotId> unproposedReturns = new TreeSet<>();

  private int unappliedReturnCount;
  private long returnedSlotCount;
  private long lastBadSlotNanos;
  private boolean hasLoggedLimit;

  public DamageTracker(
      LeaderContext context, Proposer proposer, ArrayStore arrays, BlockCache cache) {
    this.context = context;
    this.proposer = proposer;
    this.cache = cache;
    directory = context.directory;
    lastBadSlotNanos = context.nanoTime();
    retrier = new SlotRetrier(context, arrays, this::hasRoomForCorrection, this::onSlotReturned);
  }

  /** Must precede this leader's first job. */
  public void start() {
    // The corrections were in the last leader's memory, so these slots must return again.
    var slots = new TreeSet<SlotId>();
    for (DamagedExtent extent : directory.getDamage().listExtents()) {
      directory
          .getDamage()
          .copyRanks(extent.counter(), extent.provider(), SlotState.RETURNED)
          .stream()
          .forEach(rank -> slots.add(new SlotId(extent.counter(), extent.provider(), rank)));
    }
    proposeMissingSlots(slots, _ -> retrier.start(this::dropUnneededCorrections));
  }

  /**
   * Commits {@code badSlots} as missing, which keeps their extents.
   *
   * @param onDecided gets true if the reader may continue with zeros, and false if the damage table
   *     has no room, so that it must repeat its read. It may run before this returns.
   */
  public void commitBadSlots(Collection<SlotId> badSlots, Consumer<Boolean> onDecided) {
    lastBadSlotNanos = context.nanoTime();
    // A log extent can be released during a refill. No pinned block is in it then.
    SortedSet<SlotId> slots = new TreeSet<>(badSlots);
    Map<Long, Boolean> isStoredByCounter = new HashMap<>();
    slots.removeIf(slot -> !isStoredByCounter.computeIfAbsent(slot.counter(), this::isStored));
    if (fitsInTable(slots)) {
      hasLoggedLimit = false;
      retrier.resetBackoff();
      proposeMissingSlots(slots, onDecided);
      return;
    }
    if (!hasLoggedLimit) {
      hasLoggedLimit = true;
      LOG.error(
          "shard {}: a read waits for {} missing or forged slots of provider {}, because the shard"
              + " keeps at most {} damaged extents; restore that provider's nodes, or abandon the"
              + " missing slots",
          context.shard,
          slots.size(),
          slots.getFirst().provider(),
          directory.getDamage().getMaxKeptExtentCount());
    }
    onDecided.accept(false);
  }

  private boolean isStored(long counter) {
    return directory.findArray(counter) != null || directory.findRetainedLog(counter) != null;
  }

  /** Admits all or none, since a read that is repeated anyway must not use up the table. */
  private boolean fitsInTable(Set<SlotId> slots) {
    DamageView damage = directory.getDamage();
    var addedCounters = new LongOpenHashSet(proposalCountByCounter.keySet());
    slots.forEach(slot -> addedCounters.add(slot.counter()));
    addedCounters.removeIf(damage::isKept);
    return addedCounters.isEmpty() || addedCounters.size() <= damage.countAdmissibleExtents();
  }

  /** The commands' order and sizes follow from the slots, and not from the order of a read. */
  private static List<Command.SetDamage> createCommands(SortedSet<SlotId> slots, SlotState state) {
    var commands = new ArrayList<Command.SetDamage>();
    List<SlotId> sorted = List.copyOf(slots);
    for (int index = 0; index < sorted.size(); ) {
      SlotId first = sorted.get(index);
      var ranks = new IntArrayList();
      while (index < sorted.size()
          && ranks.size() < Command.SetDamage.MAX_RANK_COUNT
          && sorted.get(index).counter() == first.counter()
          && sorted.get(index).provider() == first.provider()) {
        ranks.add(sorted.get(index++).rank());
      }
      commands.add(
          new Command.SetDamage(first.counter(), first.provider(), ranks.toIntArray(), state));
    }
    return commands;
  }

  private void proposeMissingSlots(SortedSet<SlotId> slots, Consumer<Boolean> onDecided) {
    if (slots.isEmpty()) {
      onDecided.accept(true);
      return;
    }
    List<Command.SetDamage> commands = createCommands(slots, SlotState.MISSING);
    var results = new ArrayList<Boolean>(commands.size());
    for (Command.SetDamage command : commands) {
      proposalCountByCounter.addTo(command.counter(), 1);
      proposer.enqueueCommand(
          command,
          result -> {
            if (proposalCountByCounter.addTo(command.counter(), -1) == 1) {
              proposalCountByCounter.remove(command.counter());
            }
            results.add(!(result instanceof CommandResult.Rejected));
            if (results.size() == commands.size()) {
              context.execute(() -> onDecided.accept(!results.contains(false)));
            }
          });
    }
  }

  /** Returns how often a slot has returned to this leader. */
  public long getReturnedSlotCount() {
    return returnedSlotCount;
  }

  private boolean hasRoomForCorrection() {
    return correctionsBySlot.size() < computeBatchSlotCount();
  }

  /** Returns the batches in which all missing and returned slots would be corrected. */
  public long countBatches() {
    DamageView damage = directory.getDamage();
    return Math.ceilDiv(
        damage.countSlots(SlotState.MISSING) + damage.countSlots(SlotState.RETURNED),
        computeBatchSlotCount());
  }

  private long computeBatchSlotCount() {
    long blockCount = directory.getPublicBlockCount();
    int smallShardCount =
        Math.clamp(
            SMALL_SHARD_SLOTS_PER_BLOCK * blockCount, MIN_RETURNED_SLOTS, MAX_SMALL_SHARD_SLOTS);
    return Math.max(smallShardCount, blockCount / BLOCKS_PER_RETURNED_SLOT);
  }

  /**
   * Returns whether the returned slots should be dropped soon, which takes steps: a full batch of
   * them blocks the retries of missing slots, or their arrays take much space.
   */
  public boolean needsSteps() {
    if (correctionsBySlot.isEmpty()) {
      return false;
    }
    if (!hasRoomForCorrection() && directory.getDamage().countSlots(SlotState.MISSING) > 0) {
      return true;
    }
    long maxSlotCount =
        Math.max(MIN_KEPT_SLOTS, (long) KEPT_SLOTS_PER_BLOCK * directory.getPublicBlockCount());
    return context.nanoTime() - lastBadSlotNanos >= QUIET_NANOS
        && countReleasableSlots() > maxSlotCount;
  }

  /** Returns the size of the replaced arrays that only returned slots keep. */
  private long countReleasableSlots() {
    long slotCount = 0;
    for (DamagedExtent extent : directory.getDamage().listExtents()) {
      StoredArray array = directory.findArray(extent.counter());
      if (array != null
          && extent.missingCount() == 0
          && directory.getDamage().isSuperseded(extent.counter())) {
        slotCount += array.slotCount();
      }
    }
    return slotCount;
  }

  /** Returns whether missing slots may be readable, and only wait for their retry or batch. */
  public boolean maySlotsReturn() {
    return !retrier.hasRetriedAllSources();
  }

  private void onSlotReturned(SlotId slot, byte[] correction) {
    // An operator may have abandoned it during the read, and its blocks count as lost then.
    if (!hasRoomForCorrection() || directory.getDamage().findState(slot) != SlotState.MISSING) {
      return;
    }
    returnedSlotCount++;
    correctionsBySlot.put(slot, correction);
    if (unproposedReturns.isEmpty()) {
      context.execute(this::proposeReturnedSlots);
    }
    unproposedReturns.add(slot);
    for (CachedBlock cached : cache.listIncompleteBlocks(slot)) {
      BlockValue corrected = applyCorrections(cached.getRequiredValue(), cached.getMissingSlots());
      cache.replaceValue(cached, corrected.bytes(), corrected.missingSlots());
    }
  }

  private void proposeReturnedSlots() {
    for (Command.SetDamage command : createCommands(unproposedReturns, SlotState.RETURNED)) {
      unappliedReturnCount++;
      proposer.enqueueCommand(command, _ -> unappliedReturnCount--);
    }
    unproposedReturns.clear();
  }

  private void dropUnneededCorrections() {
    DamageView damage = directory.getDamage();
    if (unappliedReturnCount == 0
        && unproposedReturns.isEmpty()
        && correctionsBySlot.size() != damage.countSlots(SlotState.RETURNED)) {
      correctionsBySlot.keySet().removeIf(slot -> damage.findState(slot) != SlotState.RETURNED);
      retrier.resetBackoff();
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

  boolean hasCorrections() {
    return !correctionsBySlot.isEmpty();
  }

  boolean hasCorrection(SlotId slot) {
    return correctionsBySlot.containsKey(slot);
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
    CachedBlock cached = cache.getIncompleteCount() > 0 ? cache.findBlock(block) : null;
    return cached == null ? List.of() : cached.getMissingSlots();
  }

  /** Returns the report of one attempt of a job, which must copy its evicted blocks now. */
  public JobDamageReport createJobReport(PlannedJob job) {
    return new JobDamageReport(directory, this, job);
  }
}
