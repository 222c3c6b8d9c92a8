package com.vadelma.vault.directory.damage;

import static com.vadelma.vault.directory.damage.SlotState.ABANDONED;
import static com.vadelma.vault.directory.damage.SlotState.MISSING;
import static com.vadelma.vault.directory.damage.SlotState.RETURNED;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The damaged slots, as bitmaps per extent, and the references to them.
 *
 * <p>A block's references say what the XOR of its four stored shares lacks. A step that reads the
 * block takes them over, since a refill repeats that step's reads, and the block's eviction gives
 * it new ones. A block that lacks an abandoned slot can never be repaired. It keeps one reference
 * through all its steps, so that no later command has to carry it.
 */
public final class DamageTable {
  /** The most kept extents of the largest shard, whose other arrays need the remaining handles. */
  public static final int MAX_EXTENT_COUNT = 2048;

  private static final int MIN_EXTENT_COUNT = 64;

  /** A provider has up to three current arrays per closing partition, and fewer retired ones. */
  private static final int EXTENTS_PER_PARTITION = 6;

  private static final List<MissingSlotReference> LOST_BLOCK_REFERENCES =
      List.of(new MissingSlotReference(new SlotId(-1, 0, 0), 0));

  /** By counter times the provider count, plus the provider. */
  private final TreeMap<Long, ExtentDamage> damageByKey = new TreeMap<>();

  private final ReferenceTable blockReferences = new ReferenceTable();
  private final ReferenceTable stepReferences = new ReferenceTable();

  /** No earlier step has a reference. */
  private long firstStep;

  // Pinned blocks can lack abandoned slots of released extents until the window passes that step.
  private long abandonmentStep;
  private long maxAbandonedBlockCount;

  /** Returns the most extents with missing slots, enough for the total loss of one provider. */
  public static int computeMaxExtentCount(int closingPartitionCount) {
    return Math.min(
        MAX_EXTENT_COUNT, MIN_EXTENT_COUNT + EXTENTS_PER_PARTITION * closingPartitionCount);
  }

  private static long computeKey(long counter, int provider) {
    return counter * Addresses.PROVIDER_COUNT + provider;
  }

  private @Nullable ExtentDamage findDamage(SlotId slot) {
    return damageByKey.get(computeKey(slot.counter(), slot.provider()));
  }

  private Collection<ExtentDamage> listParts(long counter) {
    return damageByKey.subMap(computeKey(counter, 0), computeKey(counter + 1, 0)).values();
  }

  public @Nullable SlotState findState(SlotId slot) {
    ExtentDamage damage = findDamage(slot);
    return damage == null ? null : damage.findState(slot.rank());
  }

  /** Returns whether the extent with {@code counter} must not be released. */
  public boolean isKept(long counter) {
    return !damageByKey.isEmpty() && listParts(counter).stream().anyMatch(ExtentDamage::isKept);
  }

  /** Like {@link #isKept}, for an extent that nothing else needs any longer. */
  public boolean keepSupersededExtent(long counter) {
    if (!isKept(counter)) {
      return false;
    }
    listParts(counter).forEach(damage -> damage.isSuperseded = true);
    return true;
  }

  /** Returns whether only its damage keeps the extent with {@code counter}. */
  public boolean isSuperseded(long counter) {
    return !damageByKey.isEmpty()
        && listParts(counter).stream().anyMatch(damage -> damage.isSuperseded);
  }

  /** Returns the returned slots of the extent with {@code counter}. */
  public int countReturnedSlots(long counter) {
    return listParts(counter).stream().mapToInt(damage -> damage.getCount(RETURNED)).sum();
  }

  /**
   * Returns whether the extent with {@code counter} has returned slots. Blocks may still need it,
   * until steps or a refresh end that.
   */
  public boolean isKeptForReturnedSlots(long counter) {
    return countReturnedSlots(counter) > 0;
  }

  public int countKeptArrays(int provider) {
    return countExtents(damage -> damage.provider == provider && !damage.isLog && damage.isKept());
  }

  public int countKeptExtents() {
    return countExtents(ExtentDamage::isKept);
  }

  /**
   * Returns how many more extents may be kept, if {@code maxMissingCount} may have missing slots.
   * The others count only towards {@link #MAX_EXTENT_COUNT}: they are dropped by steps, which a
   * read that waits for room would prevent.
   */
  public int countAdmissibleExtents(int maxMissingCount) {
    return Math.min(
        maxMissingCount - countExtents(damage -> damage.getCount(MISSING) > 0),
        MAX_EXTENT_COUNT - countKeptExtents());
  }

  private int countExtents(Predicate<ExtentDamage> filter) {
    return (int)
        damageByKey.values().stream()
            .filter(filter)
            .mapToLong(damage -> damage.counter)
            .distinct()
            .count();
  }

  public long countSlots(SlotState state) {
    return damageByKey.values().stream().mapToLong(damage -> damage.getCount(state)).sum();
  }

  public List<DamagedExtent> listExtents() {
    return damageByKey.values().stream().map(ExtentDamage::summarizeDamage).toList();
  }

  public BitSet copyRanks(long counter, int provider, SlotState state) {
    ExtentDamage damage = damageByKey.get(computeKey(counter, provider));
    return damage == null ? new BitSet() : (BitSet) damage.getRanks(state).clone();
  }

  /** Returns a bound on the references to returned slots that ignores which slots are real. */
  public long computeMaxReturnedReferenceCount() {
    return sumMaxBlockCounts(RETURNED);
  }

  /** Like {@link #computeMaxReturnedReferenceCount}, for all references of pinned blocks. */
  public long computeMaxPinnedReferenceCount() {
    return sumMaxBlockCounts(MISSING)
        + sumMaxBlockCounts(RETURNED)
        + sumMaxBlockCounts(ABANDONED)
        + maxAbandonedBlockCount;
  }

  private long sumMaxBlockCounts(SlotState state) {
    return damageByKey.values().stream()
        .mapToLong(damage -> damage.computeMaxBlockCount(state))
        .sum();
  }

  public int getIncompleteBlockCount() {
    return blockReferences.getOwnerCount();
  }

  /** Returns 0 exactly if each slot that a stored block lacks has returned. */
  public long countUnreadableBlocks() {
    long returnedCount = 0;
    for (ExtentDamage damage : damageByKey.values()) {
      returnedCount += damage.countReturnedBlockReferences();
    }
    return Math.min(getIncompleteBlockCount(), blockReferences.getReferenceCount() - returnedCount);
  }

  public List<MissingSlotReference> listBlockReferences(int block) {
    return blockReferences.listReferences(block);
  }

  public List<MissingSlotReference> listStepReferences(long step) {
    return stepReferences.listReferences(step);
  }

  /**
   * Marks {@code ranks} as missing. A read may fail again for an abandoned slot, which stays so.
   */
  public void addMissingSlots(long counter, int provider, boolean isLog, int[] ranks) {
    ExtentDamage damage =
        damageByKey.computeIfAbsent(
            computeKey(counter, provider), _ -> new ExtentDamage(counter, provider, isLog));
    for (int rank : ranks) {
      if (damage.findState(rank) != ABANDONED) {
        damage.setState(rank, MISSING);
      }
    }
  }

  /**
   * Marks those of {@code ranks} that are missing as returned, and returns whether there were any.
   * They are kept until the window starts after {@code dropStep}.
   */
  public boolean returnSlots(long counter, int provider, int[] ranks, long dropStep) {
    ExtentDamage damage = damageByKey.get(computeKey(counter, provider));
    boolean hasReturned = false;
    for (int rank : ranks) {
      if (damage != null && damage.findState(rank) == MISSING) {
        damage.setState(rank, RETURNED);
        damage.dropStep = Math.max(damage.dropStep, dropStep);
        damage.hasRefreshStarted = false;
        hasReturned = true;
      }
    }
    return hasReturned;
  }

  public void abandonMissingSlots(long stepCount) {
    maxAbandonedBlockCount += sumMaxBlockCounts(MISSING);
    abandonmentStep = stepCount;
    damageByKey.values().forEach(ExtentDamage::abandonMissingSlots);
  }

  /** Removes the abandoned slots of a released extent. References to them remain. */
  public void removeExtent(long counter) {
    listParts(counter).clear();
  }

  private boolean isLost(MissingSlotReference reference) {
    SlotState state = findState(reference.slot());
    return state == null || state == ABANDONED;
  }

  public void addReference(int block, MissingSlotReference reference) {
    List<MissingSlotReference> references =
        Stream.concat(listBlockReferences(block).stream(), Stream.of(reference)).toList();
    setBlockReferences(
        block, references.stream().anyMatch(this::isLost) ? LOST_BLOCK_REFERENCES : references);
  }

  public void removeReference(int block, MissingSlotReference reference) {
    setBlockReferences(
        block,
        listBlockReferences(block).stream().filter(other -> !other.equals(reference)).toList());
  }

  public void removeBlock(int block) {
    if (!listBlockReferences(block).isEmpty()) {
      setBlockReferences(block, List.of());
    }
  }

  public void moveReferencesToStep(int block, long step) {
    List<MissingSlotReference> references = listBlockReferences(block);
    if (references.isEmpty()) {
      return;
    }
    if (references.stream().anyMatch(this::isLost)) {
      setBlockReferences(block, LOST_BLOCK_REFERENCES);
    } else {
      setBlockReferences(block, List.of());
      setStepReferences(step, references);
    }
  }

  private void setBlockReferences(int block, List<MissingSlotReference> references) {
    listBlockReferences(block).forEach(previous -> countReference(previous, true, -1));
    references.forEach(reference -> countReference(reference, true, 1));
    blockReferences.setReferences(block, references);
  }

  private void setStepReferences(long step, List<MissingSlotReference> references) {
    listStepReferences(step).forEach(previous -> countReference(previous, false, -1));
    references.forEach(reference -> countReference(reference, false, 1));
    stepReferences.setReferences(step, references);
  }

  private void countReference(MissingSlotReference reference, boolean isOfBlock, int difference) {
    ExtentDamage damage = findDamage(reference.slot());
    if (damage != null) {
      damage.countReference(reference.slot().rank(), isOfBlock, difference);
    }
  }

  public void startRefresh() {
    damageByKey.values().forEach(damage -> damage.hasRefreshStarted = true);
  }

  /** Drops the references of steps before the window, and the slots that are no longer needed. */
  public void dropReturnedSlots(long windowStart, boolean isRefreshing) {
    for (; firstStep < windowStart && stepReferences.getOwnerCount() > 0; firstStep++) {
      if (!listStepReferences(firstStep).isEmpty()) {
        setStepReferences(firstStep, List.of());
      }
    }
    firstStep = windowStart;
    if (windowStart > abandonmentStep) {
      maxAbandonedBlockCount = 0;
    }
    for (ExtentDamage damage : damageByKey.values()) {
      if (windowStart > damage.dropStep || (damage.hasRefreshStarted && !isRefreshing)) {
        damage.dropUnreferencedReturnedSlots();
      }
    }
    damageByKey.values().removeIf(damage -> !damage.isKept() && damage.getCount(ABANDONED) == 0);
  }

  public Snapshot createSnapshot() {
    long[] header = {firstStep, abandonmentStep, maxAbandonedBlockCount};
    return Streams.concatenate(
        List.of(
            output -> Streams.writeLongs(output, header),
            Streams.createListSnapshot(
                damageByKey.values().stream().map(ExtentDamage::createSnapshot).toList()),
            blockReferences.createSnapshot(),
            stepReferences.createSnapshot()));
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    long[] header = Streams.readLongs(input);
    firstStep = header[0];
    abandonmentStep = header[1];
    maxAbandonedBlockCount = header[2];
    for (int count = input.readInt(); count > 0; count--) {
      ExtentDamage damage = ExtentDamage.readFrom(input);
      damageByKey.put(computeKey(damage.counter, damage.provider), damage);
    }
    blockReferences.readSnapshot(input);
    blockReferences.forEachReference(reference -> countReference(reference, true, 1));
    stepReferences.readSnapshot(input);
    stepReferences.forEachReference(reference -> countReference(reference, false, 1));
  }
}
