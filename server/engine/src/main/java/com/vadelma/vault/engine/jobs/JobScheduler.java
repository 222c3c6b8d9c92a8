package com.vadelma.vault.engine.jobs;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.damage.DamageTracker;
import com.vadelma.vault.engine.damage.JobDamageReport;
import com.vadelma.vault.engine.jobs.JobAttempt.State;
import com.vadelma.vault.engine.jobs.JobRunner.RunningJob;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.arrays.ArrayStore.Lifetime;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each job of one leader from its plan to its finish; {@link JobAttempt} lists the states.
 * Confined to the shard thread, where it does no work for single slots.
 */
public final class JobScheduler {
  /** The leader's state on which jobs depend. */
  public interface Host {
    /** Returns the step before which all rounds are complete, or -1 during a refill. */
    long getCompletedStep();

    /** Returns the contents of a pinned block, which must never change. */
    byte[] getPinnedBlock(int block);

    /** Returns the size of the cache as a fraction of the records' bytes. */
    double getCacheFraction();

    /** Returns whether requests wait for the window to advance. */
    boolean isUrgent();

    /** Returns whether a client has sent a request in the last seconds, even a refused one. */
    boolean hasRecentRequests();

    /** Returns the bytes of arrays that the present refresh should replace within minutes, or 0. */
    long getUrgentRefreshBytes();
  }

  private static final Logger LOG = LoggerFactory.getLogger(JobScheduler.class);
  private static final int ALL_PROVIDERS = (1 << Membership.PROVIDER_COUNT) - 1;
  private static final int MAX_RUNNING_JOBS_PER_PROVIDER = 8;

  /**
   * Bounds the buffers of one provider's jobs, except that one job can always run. A full shard's
   * level 2 job writes 55 MB, and its provider needs several jobs at once to keep up.
   */
  private static final long MAX_RUNNING_OUTPUT_BYTES = 256L << 20;

  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(8);

  /** A provider that fails every job must not keep a shard without requests writing. */
  private static final long MAX_IDLE_BACKOFF_NANOS = HOURS.toNanos(1);

  /** How long a written job waits for the verification of its nodes before it counts as failed. */
  private static final long DURABILITY_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /** For conditions whose change is no event: a layout, and durability. */
  private static final long RECHECK_NANOS = MILLISECONDS.toNanos(100);

  private final LeaderContext context;
  private final ShardDirectory directory;
  private final Proposer proposer;
  private final ShardStorage storage;
  private final JobRunner runner;
  private final DamageTracker damage;
  private final Host host;
  private final JobPlanner planner;
  private final JobPacer pacer;
  private final RefreshWindow refreshWindow = new RefreshWindow();

  /** In the order of their plans. */
  private final ArrayDeque<JobAttempt> attempts = new ArrayDeque<>();

  private final Map<StoredArray, RunningJob> logPadWrites = new LinkedHashMap<>();
  private final int[] runningJobCounts = new int[Membership.PROVIDER_COUNT];
  private final long[] runningOutputBytes = new long[Membership.PROVIDER_COUNT];
  private boolean hasInheritedJobs;
  private boolean isStopped;
  private long nextPollNanos;
  private double logPadBytesPerSecond = JobRunner.UNLIMITED_RATE;

  public JobScheduler(
      LeaderContext context,
      Proposer proposer,
      ShardStorage storage,
      JobRunner runner,
      DamageTracker damage,
      Host host) {
    this.context = context;
    this.proposer = proposer;
    this.storage = storage;
    this.runner = runner;
    this.damage = damage;
    this.host = host;
    directory = context.directory;
    planner = new JobPlanner(context, proposer, host::getCacheFraction, this::onJobPlanned);
    pacer = new JobPacer(context, host::getUrgentRefreshBytes);
    nextPollNanos = context.nanoTime();
  }

  /** Does all that is possible now. Call it after every event, once the epoch has begun. */
  public void pollJobs() {
    if (isStopped) {
      return;
    }
    if (!hasInheritedJobs) {
      inheritJobs();
    }
    boolean hasNewSteps = pacer.updateStepRate();
    boolean isLate = isLate();
    boolean hasFinished = finishJobs();
    if (hasNewSteps || hasFinished) {
      planner.planExpectedJobs((long) (pacer.getStepsPerSecond() * context.roundDelayNanos / 1e9));
    }
    boolean hasPlanned = planner.planDueJobs(this::admitsRefreshJob);
    if (isLate && (hasFinished || hasPlanned)) {
      proposer.expediteLogEntry();
    }
    advanceJobs();
  }

  /**
   * Fills {@code pads} with the dummy slots of {@code padSeed}, whose ranks are the cells.
   *
   * @param onComplete runs on the shard thread, with null if the write failed
   */
  public void writeLogPads(
      StoredArray pads, byte[] padSeed, Consumer<@Nullable WriteReceipt> onComplete) {
    logPadWrites.put(
        pads,
        runner.startJob(
            JobSpecification.forLogPads(pads, padSeed),
            logPadBytesPerSecond,
            (_, onDecided) -> onDecided.accept(false),
            receipts ->
                context.execute(
                    () -> {
                      RunningJob write = logPadWrites.remove(pads);
                      if (write != null) {
                        WriteReceipt receipt = receipts == null ? null : receipts.getFirst();
                        if (!write.isAbandoned()) {
                          storage.recordWrite(pads, receipt);
                        }
                        onComplete.accept(receipt);
                      }
                    })));
  }

  public boolean hasUnfinishedJobs() {
    return !attempts.isEmpty();
  }

  /** Sets the rate of each present and later write of log pads. It starts unlimited. */
  public void setLogPadRate(double bytesPerSecond) {
    if (bytesPerSecond != logPadBytesPerSecond) {
      logPadBytesPerSecond = bytesPerSecond;
      logPadWrites.values().forEach(write -> write.setBytesPerSecond(bytesPerSecond));
    }
  }

  /** Cancels all running jobs. The next leader runs them again. */
  public void stop() {
    isStopped = true;
    for (JobAttempt attempt : attempts) {
      if (attempt.runningJob != null) {
        attempt.runningJob.cancel();
      }
    }
    logPadWrites.values().forEach(RunningJob::cancel);
    logPadWrites.clear();
  }

  /** An earlier leader may have written parts of their names, or may still be writing them. */
  private void inheritJobs() {
    hasInheritedJobs = true;
    for (PlannedJob job : directory.getJobs()) {
      attempts.add(new JobAttempt(job, State.FAILED, context.nanoTime()));
    }
  }

  private void onJobPlanned(PlannedJob job) {
    var attempt = new JobAttempt(job, State.PLANNED, context.nanoTime());
    attempts.add(attempt);
    if (job.isRefresh()) {
      attempt.refreshBytesAtPlan = RefreshWindow.countPendingBytes(attempts);
    } else {
      pacer.recordPlan(attempt);
    }
    context.requestPoll();
  }

  private boolean admitsRefreshJob() {
    return refreshWindow.admitsJob(attempts, isLate());
  }

  /** Returns whether some job has used half of its lag, so that log entries should not wait. */
  public boolean isLate() {
    for (JobAttempt attempt : attempts) {
      if (attempt.state != State.FINISHING
          && attempt.isLate(directory.getClock(attempt.job.provider()))) {
        return true;
      }
    }
    return false;
  }

  private void advanceJobs() {
    if (attempts.isEmpty()) {
      return;
    }
    boolean hasNewRate = pacer.updateRate(attempts, directory.isCreated() && !host.isUrgent());
    long completedStep = host.getCompletedStep();
    int blockedProviders = 0;
    for (JobAttempt attempt : attempts) {
      int providerBit = 1 << attempt.job.provider();
      if (attempt.state == State.FAILED) {
        retryJob(attempt);
      } else if (attempt.state == State.PLANNED
          && (blockedProviders & providerBit) == 0
          && attempt.job.planStep() <= completedStep) {
        long delayNanos = pacer.computeStartDelayNanos(attempt);
        if (delayNanos > 0) {
          schedulePoll(delayNanos);
          blockedProviders = ALL_PROVIDERS;
        } else if (!tryStartJob(attempt)) {
          blockedProviders |= providerBit;
        }
      } else if (attempt.runningJob != null && hasNewRate) {
        attempt.runningJob.setBytesPerSecond(pacer.getBytesPerSecond());
      }
    }
  }

  private boolean tryStartJob(JobAttempt attempt) {
    int provider = attempt.job.provider();
    if (runningJobCounts[provider] == MAX_RUNNING_JOBS_PER_PROVIDER
        || (runningJobCounts[provider] > 0
            && runningOutputBytes[provider] + attempt.outputBytes > MAX_RUNNING_OUTPUT_BYTES)) {
      return false;
    }
    // There is no layout while the provider's retry budget is spent.
    Layout layout = storage.selectStripeLayout(provider);
    if (layout == null) {
      schedulePoll(RECHECK_NANOS);
      return false;
    }
    JobDamageReport report = damage.createJobReport(attempt.job);
    attempt.damageReport = report;
    JobSpecification specification = createSpecification(attempt, layout, report);
    runningJobCounts[provider]++;
    runningOutputBytes[provider] += attempt.outputBytes;
    attempt.enterState(State.RUNNING, context.nanoTime());
    attempt.arrays = specification.outputs().stream().map(JobSpecification.Output::array).toList();
    pacer.recordStart(attempt);
    attempt.runningJob =
        runner.startJob(
            specification,
            pacer.getBytesPerSecond(),
            (slots, onDecided) -> context.execute(() -> commitBadSlots(report, slots, onDecided)),
            receipts -> context.execute(() -> onJobEnded(attempt, receipts)));
    return true;
  }

  private void commitBadSlots(
      JobDamageReport report, List<SlotId> badSlots, Consumer<Boolean> onDecided) {
    damage.commitBadSlots(
        badSlots,
        isCommitted -> {
          if (isCommitted) {
            report.addBadSlots(badSlots);
          }
          onDecided.accept(isCommitted);
        });
  }

  private JobSpecification createSpecification(
      JobAttempt attempt, Layout layout, JobDamageReport report) {
    PlannedJob job = attempt.job;
    var outputs = new ArrayList<JobSpecification.Output>();
    for (PlannedJob.Output output : job.outputs()) {
      PlannedJob.Evictions evictions = output.evictions();
      var blocks = new ArrayList<byte @Nullable []>(evictions.getCount());
      for (int index = 0; index < evictions.getCount(); index++) {
        // The number of a removed block may already belong to another record.
        int block = evictions.blocks()[index];
        boolean isLive = directory.getStepOfBlock(block) == evictions.steps()[index];
        blocks.add(isLive ? host.getPinnedBlock(block) : null);
      }
      var array =
          new StoredArray(
              output.name(), job.provider(), layout, output.slotCount(), output.valueBytes());
      outputs.add(
          new JobSpecification.Output(
              array,
              output.padSeed(),
              output.sources(),
              evictions,
              blocks,
              report.getCorrections(outputs.size())));
    }
    return new JobSpecification(
        job.provider(),
        job.inputs(),
        outputs,
        Objects.requireNonNull(directory.getFormat()).padBytes(),
        getLifetime(job.tier()),
        job.provider() == directory.getProviderOfTier(0) ? directory.computeEvictionBound() : 0,
        attempt.abandonedCount);
  }

  private static Lifetime getLifetime(int tier) {
    if (tier < Addresses.TOP_LEVEL) {
      return Lifetime.SHORT;
    }
    return tier == Addresses.TOP_LEVEL ? Lifetime.MEDIUM : Lifetime.LONG;
  }

  private void onJobEnded(JobAttempt attempt, @Nullable List<WriteReceipt> receipts) {
    runningJobCounts[attempt.job.provider()]--;
    runningOutputBytes[attempt.job.provider()] -= attempt.outputBytes;
    boolean isAbandoned = Objects.requireNonNull(attempt.runningJob).isAbandoned();
    attempt.runningJob = null;
    if (isAbandoned) {
      // The fault of a worker must not spend a provider's retry budget, which would refuse stores.
      attempt.abandonedCount++;
      attempt.enterState(State.FAILED, context.nanoTime());
    } else if (receipts == null) {
      failJob(attempt, "too few nodes acknowledged its puts");
    } else {
      for (int index = 0; index < receipts.size(); index++) {
        storage.recordWrite(attempt.arrays.get(index), receipts.get(index));
      }
      attempt.receipts = receipts;
      attempt.enterState(State.WRITTEN, context.nanoTime());
    }
  }

  /** Proposes the finish of the oldest jobs that are durable; returns whether there were any. */
  private boolean finishJobs() {
    boolean hasProposed = false;
    for (JobAttempt attempt : attempts) {
      boolean isWritten = attempt.state == State.WRITTEN || attempt.state == State.UNVERIFIED;
      if (isWritten && checkDurability(attempt)) {
        proposeFinish(attempt);
        hasProposed = true;
      }
      if (attempt.state != State.FINISHING) {
        break;
      }
    }
    return hasProposed;
  }

  /** A node may have restarted or lost its disk while the job waited for the earlier ones. */
  private boolean checkDurability(JobAttempt attempt) {
    if (attempt.receipts.stream().allMatch(storage::isDurable)) {
      return true;
    }
    // Without a layout the job cannot run again, and its nodes may only be slow.
    if (attempt.state == State.WRITTEN
        || storage.selectStripeLayout(attempt.job.provider()) == null) {
      attempt.enterState(State.UNVERIFIED, context.nanoTime());
    }
    if (context.nanoTime() - attempt.enteredStateNanos < DURABILITY_TIMEOUT_NANOS
        && !storage.needsOtherNodes(attempt.arrays.getFirst())) {
      schedulePoll(RECHECK_NANOS);
    } else {
      failJob(attempt, "nodes that hold its output have restarted or do not reply");
    }
    return false;
  }

  private void proposeFinish(JobAttempt attempt) {
    PlannedJob job = attempt.job;
    attempt.enterState(State.FINISHING, context.nanoTime());
    List<Layout> layouts = attempt.receipts.stream().map(WriteReceipt::layout).toList();
    JobDamage jobDamage = Objects.requireNonNull(attempt.damageReport).createJobDamage();
    proposer.enqueueCommand(
        new Command.Finish(job.id(), job.listNames(), layouts, job.checksum(), jobDamage),
        result -> {
          if (result instanceof CommandResult.Rejected) {
            throw new IllegalStateException("the directory rejected Finish of job " + job.id());
          }
          attempts.remove();
          context.metrics.addCount(ShardMetrics.Counter.FINISHED_JOBS, 1);
          context.requestPoll();
        });
    if (job.isRefresh()) {
      refreshWindow.recordFinish(
          attempt,
          context.nanoTime(),
          pacer.computeMaxRefreshDelaySeconds(),
          pacer.getRefreshBytesPerSecond());
      planner.planRefreshJob(this::admitsRefreshJob);
    }
  }

  private void failJob(JobAttempt attempt, String reason) {
    LOG.warn(
        "shard {}: job {} at provider {} will run again: {}",
        context.shard,
        attempt.job.id(),
        attempt.job.provider(),
        reason);
    attempt.enterState(State.FAILED, context.nanoTime());
    attempt.failureCount++;
    context.metrics.addCount(ShardMetrics.Counter.FAILED_JOBS, 1);
    attempt.arrays.forEach(array -> storage.recordWrite(array, null));
  }

  private void retryJob(JobAttempt attempt) {
    long delayNanos =
        attempt.enteredStateNanos + computeBackoffNanos(attempt.failureCount) - context.nanoTime();
    if (delayNanos > 0) {
      schedulePoll(delayNanos);
      return;
    }
    attempt.enterState(State.RENAMING, context.nanoTime());
    proposer.enqueueCommand(
        new Command.RetryJob(attempt.job.id(), context.getKeyring().getCurrentGeneration()),
        result -> onJobRenamed(attempt, result));
  }

  private long computeBackoffNanos(int failureCount) {
    boolean isAwaited = host.hasRecentRequests() || !directory.isCreated();
    long maxNanos = isAwaited ? MAX_BACKOFF_NANOS : MAX_IDLE_BACKOFF_NANOS;
    return failureCount == 0
        ? 0
        : Math.min(maxNanos, MIN_BACKOFF_NANOS << Math.min(2 * (failureCount - 1), 20));
  }

  private void onJobRenamed(JobAttempt attempt, CommandResult result) {
    if (!(result instanceof CommandResult.JobPlanned(PlannedJob renamedJob))) {
      throw new IllegalStateException("the directory rejected RetryJob of job " + attempt.job.id());
    }
    // The deletion needs no proof of a backup: no Finish was proposed for these names, and a leader
    // that recovers an earlier directory renames the job before it runs it.
    attempt.arrays.forEach(storage::deleteArray);
    attempt.arrays = List.of();
    attempt.job = renamedJob;
    attempt.enterState(State.PLANNED, context.nanoTime());
    context.requestPoll();
  }

  /** The context polls after each of its tasks, so an empty one is enough. */
  private void schedulePoll(long delayNanos) {
    long now = context.nanoTime();
    if (nextPollNanos - now <= 0 || now + delayNanos - nextPollNanos < 0) {
      nextPollNanos = now + delayNanos;
      context.schedule(delayNanos, () -> {});
    }
  }
}
