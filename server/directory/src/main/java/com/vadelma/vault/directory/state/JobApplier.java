package com.vadelma.vault.directory.state;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.schedule.JobSchedule;
import com.vadelma.vault.directory.schedule.PlannedJob;
import java.util.List;

/** Applies the commands that start a refresh, and that plan, retry and finish jobs. */
final class JobApplier {
  private JobApplier() {}

  static boolean isRefreshJobDue(Tables tables) {
    return tables.jobs.isReplacementJobDue()
        || (tables.jobs.isRefreshJobDue() && !tables.log.hasDirtyBlockBeforeRefresh());
  }

  static boolean applyStartRefresh(Tables tables) {
    if (!tables.jobs.isCreated()) {
      return false;
    }
    tables.jobs.startRefresh();
    tables.log.startRefresh();
    tables.damage.startRefresh();
    tables.releaseExtents();
    return true;
  }

  static boolean applyStartRepair(Tables tables, long[] arrayCounters) {
    if (!tables.jobs.isCreated() || tables.jobs.hasUnplannedRefreshJobs()) {
      return false;
    }
    tables.jobs.startRepair(arrayCounters);
    tables.log.startRefresh();
    tables.releaseExtents();
    return true;
  }

  static CommandResult applyPlan(Tables tables, Command.Plan plan, long epoch, long clockMillis) {
    boolean isRefresh = plan.provider() == Command.Plan.REFRESH;
    boolean isDue =
        isRefresh
            ? isRefreshJobDue(tables)
            : Addresses.isProvider(plan.provider()) && tables.jobs.isJobDue(plan.provider());
    if (!isDue
        || plan.seed().length != Command.SEED_BYTES
        || plan.padSeeds().length != 2 * Command.SEED_BYTES
        || Double.isNaN(plan.cacheFraction())
        || plan.cacheFraction() < 0) {
      return CommandResult.REJECTED;
    }
    tables.random.setSeed(plan.seed());
    var parameters =
        new JobSchedule.PlanParameters(
            tables.random,
            plan.padSeeds(),
            plan.cacheFraction(),
            () -> tables.names.createName(epoch, plan.keyGeneration(), clockMillis),
            tables.damage::countKeptArrays);
    return new CommandResult.JobPlanned(
        isRefresh
            ? tables.jobs.planRefreshJob(parameters)
            : tables.jobs.planScheduledJob(plan.provider(), parameters));
  }

  static CommandResult applyRetry(Tables tables, Command.RetryJob retry, long epoch) {
    PlannedJob job =
        tables.jobs.renameJob(
            retry.jobId(), name -> tables.names.replaceName(name, epoch, retry.keyGeneration()));
    return job == null ? CommandResult.REJECTED : new CommandResult.JobPlanned(job);
  }

  static CommandResult applyFinish(Tables tables, Command.Finish finish) {
    PlannedJob job = tables.jobs.findOldestJob();
    if (job == null
        || job.id() != finish.jobId()
        || !job.listNames().equals(finish.names())
        || finish.layouts().size() != job.outputs().size()
        || !DamageApplier.isValid(tables, job, finish.damage())) {
      return CommandResult.REJECTED;
    }
    if (job.checksum() != finish.checksum()) {
      // As a leader, this replica would carry the wrong slots and delete the right ones.
      throw new IllegalStateException(
          "this replica's plan of job "
              + job.id()
              + " differs from the leader's; stop this gateway, and start it with an empty data"
              + " directory");
    }
    List<SlotArray> outputs = tables.jobs.listOutputArrays(job.id());
    long windowStart = tables.jobs.finishOldestJob(finish.layouts());
    DamageApplier.updateReferences(tables, job, outputs, finish.damage());
    tables.damage.dropReturnedSlots(windowStart, tables.jobs.isRefreshing());
    tables.window.advanceStart(windowStart, tables.listener::onBlockUnpinned);
    tables.releaseExtents();
    return CommandResult.APPLIED;
  }
}
