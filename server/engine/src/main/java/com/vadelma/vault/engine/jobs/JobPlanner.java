package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/**
 * Proposes the plans of due jobs.
 *
 * <p>The applied directory shows only whether one job is due, and a commit later. On a small shard
 * several become due during each commit. So this class also proposes the plans that it expects to
 * be due when they are applied. The directory rejects one that is not, at the cost of its bytes.
 */
final class JobPlanner {
  private static final int MAX_PENDING_PLANS = 8;

  private final LeaderContext context;
  private final Proposer proposer;
  private final DoubleSupplier cacheFraction;
  private final Consumer<PlannedJob> onPlanned;
  private final Forecast[] forecasts = new Forecast[Membership.PROVIDER_COUNT];
  private int pendingRefreshPlanCount;

  /** Extrapolates one provider's due times from its last two. */
  private static final class Forecast {
    int pendingPlanCount;
    long lastDueClock = -1;
    long dueInterval;

    void recordDueClock(long dueClock) {
      dueInterval = lastDueClock < 0 ? 0 : dueClock - lastDueClock;
      lastDueClock = dueClock;
    }

    long countDueJobs(long clock) {
      return dueInterval <= 0 ? 0 : (clock - lastDueClock) / dueInterval;
    }
  }

  JobPlanner(
      LeaderContext context,
      Proposer proposer,
      DoubleSupplier cacheFraction,
      Consumer<PlannedJob> onPlanned) {
    this.context = context;
    this.proposer = proposer;
    this.cacheFraction = cacheFraction;
    this.onPlanned = onPlanned;
    Arrays.setAll(forecasts, _ -> new Forecast());
  }

  /**
   * Proposes the plans that the applied directory shows to be due; returns whether it has any
   * scheduled ones.
   */
  boolean planDueJobs(BooleanSupplier admitsRefreshJob) {
    boolean hasProposed = false;
    for (int provider = 0; provider < forecasts.length; provider++) {
      if (forecasts[provider].pendingPlanCount == 0 && context.directory.isJobDue(provider)) {
        proposeScheduledPlan(provider);
        hasProposed = true;
      }
    }
    if (pendingRefreshPlanCount == 0
        && context.directory.isRefreshJobDue()
        && (!context.directory.isCreated() || admitsRefreshJob.getAsBoolean())) {
      // A job's size is known only after its plan, and matters once the shard is created.
      int planCount = context.directory.isCreated() ? 1 : MAX_PENDING_PLANS;
      while (pendingRefreshPlanCount < planCount) {
        proposeRefreshPlan();
      }
    }
    return hasProposed;
  }

  /**
   * Proposes the plans that will be due after {@code pendingStepCount} more steps. Call it only
   * after a round or a finish, or rejected plans would be repeated without an end.
   */
  void planExpectedJobs(long pendingStepCount) {
    for (int provider = 0; provider < forecasts.length; provider++) {
      Forecast forecast = forecasts[provider];
      long dueCount =
          forecast.countDueJobs(context.directory.getClock(provider) + pendingStepCount);
      while (forecast.pendingPlanCount < Math.min(dueCount, MAX_PENDING_PLANS)) {
        proposeScheduledPlan(provider);
      }
    }
  }

  /** Proposes the next job of the refresh, which can follow its predecessor's finish at once. */
  void planRefreshJob(BooleanSupplier admitsRefreshJob) {
    if (!context.directory.isCreated()
        || (pendingRefreshPlanCount == 0 && admitsRefreshJob.getAsBoolean())) {
      proposeRefreshPlan();
    }
  }

  private void proposeRefreshPlan() {
    pendingRefreshPlanCount++;
    proposer.enqueueCommand(
        createPlan(Command.Plan.REFRESH),
        result -> {
          pendingRefreshPlanCount--;
          if (result instanceof CommandResult.JobPlanned(PlannedJob job)) {
            onPlanned.accept(job);
          }
        });
  }

  private void proposeScheduledPlan(int provider) {
    Forecast forecast = forecasts[provider];
    forecast.pendingPlanCount++;
    proposer.enqueueCommand(
        createPlan(provider),
        result -> {
          forecast.pendingPlanCount--;
          if (result instanceof CommandResult.JobPlanned(PlannedJob job)) {
            forecast.recordDueClock(job.dueClock());
            onPlanned.accept(job);
          }
        });
  }

  private Command.Plan createPlan(int provider) {
    return new Command.Plan(
        context.drawSeed(Command.SEED_BYTES),
        context.drawSeed(2 * Command.SEED_BYTES),
        provider,
        cacheFraction.getAsDouble(),
        context.getKeyring().getCurrentGeneration());
  }
}
