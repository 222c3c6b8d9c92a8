package com.vadelma.vault.directory.state;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.damage.DamageTable;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.schedule.PublicSizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/** Applies {@link Command.SetDamage}, and the damage that a job reports. */
final class DamageApplier {
  /** The mean for which a finish is padded. A logged block can span two cells. */
  private static final long REFERENCES_PER_BLOCK = 2;

  /**
   * The eviction periods for which a returned slot is kept, whether or not it is real. A closing
   * job carries every block within 12, so its deletion does not show whether a block needed it.
   */
  private static final long RETURNED_PERIOD_COUNT = 14;

  private DamageApplier() {}

  static boolean applySetDamage(Tables tables, Command.SetDamage command) {
    long counter = command.counter();
    int provider = command.provider();
    int[] ranks = command.ranks();
    IntSummaryStatistics range = Arrays.stream(ranks).summaryStatistics();
    if (ranks.length == 0
        || !tables.isStored(new SlotId(counter, provider, range.getMin()))
        || !tables.isStored(new SlotId(counter, provider, range.getMax()))) {
      return false;
    }
    if (command.state() == SlotState.RETURNED) {
      return tables.damage.returnSlots(counter, provider, ranks, computeDropStep(tables));
    }
    if (command.state() != SlotState.MISSING) {
      return false;
    }
    if (!tables.damage.isKept(counter)) {
      if (tables.damage.countAdmissibleExtents(getMaxKeptExtentCount(tables)) <= 0) {
        return false;
      }
      tables.jobs.markDamagedArray(counter);
    }
    tables.damage.addMissingSlots(
        counter, provider, tables.arrays.findStoredArray(counter) == null, ranks);
    return true;
  }

  /** Cycles keep their periods when the eviction period changes, so both bounds are needed. */
  private static long computeDropStep(Tables tables) {
    return Math.max(
        tables.window.getStepCount() + RETURNED_PERIOD_COUNT * tables.sizes.getEvictionPeriod(),
        tables.jobs.getLastClosingDeadline());
  }

  static int getMaxKeptExtentCount(Tables tables) {
    return DamageTable.computeMaxExtentCount(tables.jobs.countClosingPartitions());
  }

  static CommandResult applyAbandonDamage(Tables tables) {
    long slotCount = tables.damage.countSlots(SlotState.MISSING);
    tables.damage.abandonMissingSlots(tables.window.getStepCount());
    tables.releaseExtents();
    return new CommandResult.DamageAbandoned(slotCount);
  }

  /**
   * Returns false for a reference to a slot that the directory would release although it could
   * return. A slot of a released extent was abandoned.
   */
  static boolean isValid(Tables tables, PlannedJob job, JobDamage damage) {
    return (damage.zeroedRanks().isEmpty() || damage.zeroedRanks().size() == job.outputs().size())
        && Stream.concat(damage.added().stream(), damage.removed().stream())
            .allMatch(reference -> hasRank(job, reference))
        && streamAddedReferences(tables, job, damage)
            .map(added -> added.reference().slot())
            .allMatch(slot -> tables.damage.findState(slot) != null || !tables.isStored(slot));
  }

  private static Stream<RankReference> streamAddedReferences(
      Tables tables, PlannedJob job, JobDamage damage) {
    Stream<RankReference> references = damage.added().stream();
    for (int index = 0; index < damage.zeroedRanks().size(); index++) {
      int outputIndex = index;
      int[] sources = job.outputs().get(index).sources();
      references =
          Stream.concat(
              references,
              BitSet.valueOf(damage.zeroedRanks().get(index)).get(0, sources.length).stream()
                  .mapToObj(
                      rank ->
                          new RankReference(
                              outputIndex,
                              rank,
                              new MissingSlotReference(tables.getSlotId(sources[rank]), 0))));
    }
    return references;
  }

  private static boolean hasRank(PlannedJob job, RankReference reference) {
    if (reference.outputIndex() < 0 || reference.outputIndex() >= job.outputs().size()) {
      return false;
    }
    PlannedJob.Output output = job.outputs().get(reference.outputIndex());
    return reference.rank() >= 0
        && reference.rank() < output.sources().length + output.evictions().getCount();
  }

  /** Changes the references of the blocks in {@code outputs}, which have just been installed. */
  static void updateReferences(
      Tables tables, PlannedJob job, List<SlotArray> outputs, JobDamage damage) {
    if (damage.zeroedRanks().isEmpty() && damage.added().isEmpty() && damage.removed().isEmpty()) {
      return;
    }
    List<BitSet> liveRanks = outputs.stream().map(SlotArray::computeLiveRanks).toList();
    for (RankReference removed : damage.removed()) {
      if (liveRanks.get(removed.outputIndex()).get(removed.rank())) {
        int block = outputs.get(removed.outputIndex()).getOwner(removed.rank());
        tables.damage.removeReference(block, removed.reference());
      }
    }
    for (RankReference added : streamAddedReferences(tables, job, damage).toList()) {
      if (liveRanks.get(added.outputIndex()).get(added.rank())) {
        int block = outputs.get(added.outputIndex()).getOwner(added.rank());
        tables.damage.addReference(block, added.reference());
      }
    }
  }

  static List<RankReference> listCarriedReferences(Tables tables, long jobId) {
    PlannedJob job = tables.jobs.findJob(jobId);
    if (job == null
        || job.tier() > Addresses.TOP_LEVEL
        || tables.damage.getIncompleteBlockCount() == 0) {
      return List.of();
    }
    var references = new ArrayList<RankReference>();
    List<SlotArray> outputs = tables.jobs.listOutputArrays(jobId);
    for (int outputIndex = 0; outputIndex < outputs.size(); outputIndex++) {
      int[] sources = job.outputs().get(outputIndex).sources();
      for (int rank = 0; rank < sources.length; rank++) {
        int block = outputs.get(outputIndex).getOwner(rank);
        for (MissingSlotReference reference : tables.damage.listBlockReferences(block)) {
          if (tables.blocks.getAddress(block, 0) == sources[rank]) {
            references.add(new RankReference(outputIndex, rank, reference));
          }
        }
      }
    }
    return references;
  }

  /** Returns a bound on the references of a job's finish that follows from public counts. */
  static int computePaddedCount(Tables tables, long jobId) {
    PlannedJob job = tables.jobs.findJob(jobId);
    long maxPinnedCount = tables.damage.computeMaxPinnedReferenceCount();
    if (job == null || job.tier() > Addresses.TOP_LEVEL || maxPinnedCount == 0) {
      return 0;
    }
    long evictedCount =
        Math.min(
            maxPinnedCount, REFERENCES_PER_BLOCK * (job.planStep() - tables.window.getStart()));
    long correctedCount =
        Math.min(
            tables.damage.computeMaxReturnedReferenceCount(),
            REFERENCES_PER_BLOCK * tables.sizes.getBlockCount());
    List<SlotArray> outputs = tables.jobs.listOutputArrays(jobId);
    int bucketCount = outputs.stream().mapToInt(SlotArray::getBucketCount).sum();
    // The bound on an array's blocks holds for the references of blocks with independent buckets.
    int independentCount = PublicSizes.computeSlotCount(bucketCount, evictedCount + correctedCount);
    if (evictedCount + correctedCount <= independentCount) {
      return Math.min(JobDamage.MAX_PADDED_COUNT, independentCount);
    }
    // A block whose closing share a job could not read stays in that partition until its next step.
    int unmovedCount =
        tables.arrays.listClosingArrays(outputs.getFirst().getFirstBucket(), bucketCount).stream()
            .mapToInt(array -> tables.damage.countReturnedSlots(array.name().counter()))
            .sum();
    return Math.min(JobDamage.MAX_PADDED_COUNT, independentCount + unmovedCount);
  }
}
