package com.vadelma.vault.directory.state;

import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.damage.DamageTable;
import com.vadelma.vault.directory.damage.DamagedExtent;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.StoredArray;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a directory's damaged slots and the references to them. Providers know the slots, but must
 * not learn anything about the references.
 */
public final class DamageView {
  private final Tables tables;

  DamageView(Tables tables) {
    this.tables = tables;
  }

  /** Returns the extents with damaged slots, in ascending order. */
  public List<DamagedExtent> listExtents() {
    return tables.damage.listExtents();
  }

  /** Returns null unless {@code slot} is damaged. */
  public @Nullable SlotState findState(SlotId slot) {
    return tables.damage.findState(slot);
  }

  public BitSet copyRanks(long counter, int provider, SlotState state) {
    return tables.damage.copyRanks(counter, provider, state);
  }

  /** Visits every damaged extent. */
  public long countSlots(SlotState state) {
    return tables.damage.countSlots(state);
  }

  /** Returns whether missing or returned slots prevent the release of an extent. */
  public boolean isKept(long counter) {
    return tables.damage.isKept(counter);
  }

  /** Returns whether an extent has been replaced, and is stored only for its damaged slots. */
  public boolean isSuperseded(long counter) {
    return tables.damage.isSuperseded(counter);
  }

  /** See {@link DamageTable#isKeptForReturnedSlots}. */
  public boolean isKeptForReturnedSlots(long counter) {
    return tables.damage.isKeptForReturnedSlots(counter);
  }

  /** Visits every damaged extent. */
  public int countKeptExtents() {
    return tables.damage.countKeptExtents();
  }

  /** Returns the finished pad arrays in which the next evictions can bind pads. */
  public List<StoredArray> listBindableArrays() {
    return tables.jobs.listBindableArrays().stream().map(SlotArray::getStoredArray).toList();
  }

  /** Returns how many extents that are not kept may get a missing slot. Visits the damaged ones. */
  public int countAdmissibleExtents() {
    return tables.damage.countAdmissibleExtents(getMaxKeptExtentCount());
  }

  /** Returns the limit on the kept extents that have a missing slot. */
  public int getMaxKeptExtentCount() {
    return DamageApplier.getMaxKeptExtentCount(tables);
  }

  /** Returns the blocks whose four stored shares lack a slot. */
  public int getIncompleteBlockCount() {
    return tables.damage.getIncompleteBlockCount();
  }

  /** Returns about how many of those lack a slot that has not returned, and 0 only if none does. */
  public long countUnreadableBlocks() {
    return tables.damage.countUnreadableBlocks();
  }

  /** Returns what the XOR of the real slots of {@code step}, a step of the window, lacks. */
  public List<MissingSlotReference> listStepReferences(long step) {
    return tables.damage.listStepReferences(step);
  }

  /** Returns what the blocks lack whose closing shares an unfinished job carries. */
  public List<RankReference> listCarriedReferences(long jobId) {
    return DamageApplier.listCarriedReferences(tables, jobId);
  }

  /** Returns the references to which the finish of a job that starts now must be padded. */
  public int computePaddedCount(long jobId) {
    return DamageApplier.computePaddedCount(tables, jobId);
  }
}
