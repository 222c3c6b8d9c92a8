package com.vadelma.vault.engine.workers;

import com.vadelma.vault.engine.jobs.JobRunner.BadSlotHandler;
import com.vadelma.vault.engine.jobs.JobRunner.RunningJob;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One job of a {@link RemoteJobRunner}. It runs at a host, or locally, or has ended. */
final class RemoteJob implements RunningJob {
  /** A healthy host is several times faster, even with one core and a slow link. */
  private static final double MIN_HOST_SLOTS_PER_SECOND = 24_000;

  private static final double MIN_RATE_FRACTION = 0.5;

  /** Outlasts a read's wait for one paused node. A write's wait for one node is not counted. */
  private static final double MAX_DELAY_SECONDS = 0.8;

  final JobSpecification specification;
  final BadSlotHandler badSlotHandler;
  final Consumer<@Nullable List<WriteReceipt>> onComplete;
  double bytesPerSecond;
  long sequence;
  @Nullable JobHost host;
  @Nullable RunningJob localJob;
  boolean isAwaitingDecision;
  boolean isAbandoned;

  private final RemoteJobRunner runner;
  private long processedSlotCount;
  private boolean isAwaitingStraggler;
  private double delaySeconds;

  RemoteJob(
      RemoteJobRunner runner,
      JobSpecification specification,
      double bytesPerSecond,
      BadSlotHandler badSlotHandler,
      Consumer<@Nullable List<WriteReceipt>> onComplete) {
    this.runner = runner;
    this.specification = specification;
    this.bytesPerSecond = bytesPerSecond;
    this.badSlotHandler = badSlotHandler;
    this.onComplete = onComplete;
  }

  @Override
  public void setBytesPerSecond(double rate) {
    bytesPerSecond = rate;
    if (localJob != null) {
      localJob.setBytesPerSecond(rate);
    } else if (host != null) {
      runner.requestPoll(host);
    }
  }

  @Override
  public void cancel() {
    JobHost previousHost = host;
    detachFromHost();
    if (localJob != null) {
      localJob.cancel();
    } else if (previousHost != null) {
      runner.requestPoll(previousHost);
    }
  }

  @Override
  public boolean isAbandoned() {
    return isAbandoned;
  }

  void detachFromHost() {
    if (host != null) {
      host.jobs.remove(this);
      host = null;
    }
  }

  void addElapsedTime(double seconds) {
    delaySeconds += isAwaitingDecision || isAwaitingStraggler ? 0 : seconds;
  }

  /** Subtracts the time that the new slots may take, on a host that runs {@code jobCount} jobs. */
  void recordProgress(Message.Progress progress, int jobCount) {
    long slotCount = progress.slotCount();
    isAwaitingStraggler = progress.isAwaitingStraggler();
    int valueBytes = specification.outputs().getFirst().array().valueBytes();
    double minSlotsPerSecond =
        Math.min(
            MIN_RATE_FRACTION * bytesPerSecond / valueBytes,
            MIN_HOST_SLOTS_PER_SECOND / Math.max(1, jobCount));
    if (slotCount > processedSlotCount) {
      delaySeconds =
          Math.max(0, delaySeconds - (double) (slotCount - processedSlotCount) / minSlotsPerSecond);
      processedSlotCount = slotCount;
    }
  }

  boolean isLate() {
    return delaySeconds > MAX_DELAY_SECONDS;
  }

  /** Returns whether the job may run in another process. */
  boolean isRelocatable() {
    return specification.abandonedCount() < RemoteJobRunner.MAX_ABANDONED_ATTEMPTS;
  }
}
