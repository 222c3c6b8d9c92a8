package com.vadelma.vault.engine.damage;

import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.ShardDirectory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Collects how one attempt of a job changes what its blocks lack. Confined to the shard thread. */
public final class JobDamageReport {
  private final ShardDirectory directory;
  private final PlannedJob job;
  private final int paddedCount;
  private final List<BitSet> zeroedRanks = new ArrayList<>();
  private final List<RankReference> added = new ArrayList<>();
  private final List<RankReference> removed = new ArrayList<>();
  private final List<Int2ObjectMap<byte[]>> correctionsByOutput = new ArrayList<>();

  JobDamageReport(ShardDirectory directory, DamageTracker tracker, PlannedJob job) {
    this.directory = directory;
    this.job = job;
    for (int outputIndex = 0; outputIndex < job.outputs().size(); outputIndex++) {
      correctionsByOutput.add(new Int2ObjectOpenHashMap<>());
      addEvictedReferences(tracker, outputIndex);
    }
    paddedCount = directory.getDamage().computePaddedCount(job.id());
    if (tracker.hasCorrections()) {
      addCorrections(tracker);
    }
  }

  /** A later job makes the corrections for which the finish has no room. */
  private void addCorrections(DamageTracker tracker) {
    for (RankReference carried : directory.getDamage().listCarriedReferences(job.id())) {
      if (tracker.hasCorrection(carried.reference().slot())
          && added.size() + removed.size() < paddedCount) {
        tracker.tryCorrect(
            carried.reference(),
            correctionsByOutput
                .get(carried.outputIndex())
                .computeIfAbsent(carried.rank(), _ -> new byte[StoredArray.SHARE_BYTES]));
        removed.add(carried);
      }
    }
  }

  private void addEvictedReferences(DamageTracker tracker, int outputIndex) {
    PlannedJob.Output output = job.outputs().get(outputIndex);
    PlannedJob.Evictions evictions = output.evictions();
    for (int index = 0; index < evictions.getCount(); index++) {
      int block = evictions.blocks()[index];
      List<MissingSlotReference> references = tracker.listMissingSlots(block);
      if (!references.isEmpty() && directory.getStepOfBlock(block) == evictions.steps()[index]) {
        int rank = output.getEvictionRank(index);
        references.forEach(reference -> added.add(new RankReference(outputIndex, rank, reference)));
      }
    }
  }

  /** Returns, by rank, what the job must XOR into the shares that it carries to one output. */
  public Int2ObjectMap<byte[]> getCorrections(int outputIndex) {
    return correctionsByOutput.get(outputIndex);
  }

  /** Records that the job carries zeros for those of {@code badSlots} that are its sources. */
  public void addBadSlots(List<SlotId> badSlots) {
    Set<SlotId> slots = new HashSet<>(badSlots);
    for (int outputIndex = 0; outputIndex < job.outputs().size(); outputIndex++) {
      int[] sources = job.outputs().get(outputIndex).sources();
      if (zeroedRanks.size() == outputIndex) {
        zeroedRanks.add(new BitSet());
      }
      for (int rank = 0; rank < sources.length; rank++) {
        if (slots.contains(directory.getSlotId(sources[rank]))) {
          zeroedRanks.get(outputIndex).set(rank);
        }
      }
    }
  }

  /** Returns the part of the job's finish, whose size does not show which slots are live. */
  public JobDamage createJobDamage() {
    var bitmaps = new ArrayList<long[]>();
    for (BitSet ranks : zeroedRanks) {
      int slotCount = job.outputs().get(bitmaps.size()).slotCount();
      bitmaps.add(Arrays.copyOf(ranks.toLongArray(), slotCount / Long.SIZE));
    }
    return new JobDamage(bitmaps, paddedCount, added, removed);
  }
}
