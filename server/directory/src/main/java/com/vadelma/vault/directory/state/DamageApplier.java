package com.vadelma.vault.directory.state;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.schedule.PlannedJob;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Applies {@link Command.SetDamage}, and the damage that a job reports. */
final class DamageApplier {
  private DamageApplier() {}

  static boolean applySetDamage(Tables tables, Command.SetDamage command) {
    if (!tables.isStored(command.slot())
        || !tables.damage.setState(command.slot(), command.state(), tables.window.getStepCount())) {
      return false;
    }
    if (!tables.damage.isKept(command.slot().counter())) {
      tables.releaseExtents();
    }
    return true;
  }

  /**
   * Returns false for a reference to a slot that the directory would release although it could
   * return. A slot of a released extent was abandoned.
   */
  static boolean isValid(Tables tables, PlannedJob job, JobDamage damage) {
    return Stream.concat(damage.added().stream(), damage.removed().stream())
            .allMatch(reference -> hasRank(job, reference))
        && damage.added().stream()
            .map(added -> added.reference().slot())
            .allMatch(slot -> tables.damage.containsSlot(slot) || !tables.isStored(slot));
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
  static void updateReferences(Tables tables, List<SlotArray> outputs, JobDamage damage) {
    if (damage.added().isEmpty() && damage.removed().isEmpty()) {
      return;
    }
    List<BitSet> liveRanks = outputs.stream().map(SlotArray::computeLiveRanks).toList();
    for (RankReference removed : damage.removed()) {
      if (liveRanks.get(removed.outputIndex()).get(removed.rank())) {
        int block = outputs.get(removed.outputIndex()).getOwner(removed.rank());
        tables.damage.removeReference(block, removed.reference());
      }
    }
    for (RankReference added : damage.added()) {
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
}
