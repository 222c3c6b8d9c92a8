package com.vadelma.vault.engine.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fails a job once spare nodes must replace some of its own. The leader's probes show that long
 * before the job's puts time out, and rounds soon wait for the job.
 */
public final class LayoutCheckingRunner implements JobRunner {
  private static final long CHECK_PERIOD_NANOS = MILLISECONDS.toNanos(100);

  private final LeaderContext context;
  private final ShardStorage storage;
  private final JobRunner runner;

  public LayoutCheckingRunner(LeaderContext context, ShardStorage storage, JobRunner runner) {
    this.context = context;
    this.storage = storage;
    this.runner = runner;
  }

  @Override
  public RunningJob startJob(
      JobSpecification specification,
      double bytesPerSecond,
      BadSlotHandler badSlotHandler,
      Consumer<@Nullable List<WriteReceipt>> onComplete) {
    var hasEnded = new AtomicBoolean();
    Consumer<@Nullable List<WriteReceipt>> completeOnce =
        receipts -> {
          if (!hasEnded.getAndSet(true)) {
            onComplete.accept(receipts);
          }
        };
    RunningJob job = runner.startJob(specification, bytesPerSecond, badSlotHandler, completeOnce);
    scheduleCheck(
        specification.outputs().getFirst().array(),
        hasEnded,
        () -> {
          job.cancel();
          completeOnce.accept(null);
        });
    return job;
  }

  private void scheduleCheck(StoredArray output, AtomicBoolean hasEnded, Runnable failJob) {
    context.schedule(
        CHECK_PERIOD_NANOS,
        () -> {
          if (hasEnded.get()) {
            return;
          }
          if (storage.needsOtherNodes(output)) {
            failJob.run();
          } else {
            scheduleCheck(output, hasEnded, failJob);
          }
        });
  }
}
