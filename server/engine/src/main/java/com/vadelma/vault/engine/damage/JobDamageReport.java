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
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Collects how one attempt of a job changes what its blocks lack. Confined to the shard thread. */
public final class JobDamageReport {
  /**
   * The padding of a finish beyond the count of damaged slots. A log cell can hold parts of several
   * blocks, so a job can have more references than there are slots.
   */
  private static final int EXTRA_PADDING_COUNT = 64;

  private final ShardDirectory directory;
  private final PlannedJob job;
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
    for (RankReference carried : directory.listCarriedReferences(job.id())) {
      byte[] correction =
          correctionsByOutput
              .get(carried.outputIndex())
              .computeIfAbsent(carried.rank(), _ -> new byte[StoredArray.SHARE_BYTES]);
      if (tracker.tryCorrect(carried.reference(), correction)) {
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
      for (int rank = 0; rank < sources.length; rank++) {
        SlotId source = directory.getSlotId(sources[rank]);
        if (slots.contains(source)) {
          added.add(new RankReference(outputIndex, rank, new MissingSlotReference(source, 0)));
        }
      }
    }
  }

  /** Returns the part of the job's finish, whose size does not show which slots are live. */
  public JobDamage createJobDamage() {
    int slotCount = directory.getDamagedSlotCount();
    return new JobDamage(slotCount == 0 ? 0 : slotCount + EXTRA_PADDING_COUNT, added, removed);
  }
}
