package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the time that jobs would take, and transfers nothing. So a shard can have any size. */
final class ModelledJobRunner implements JobRunner {
  private static final long TICK_NANOS = 5_000_000;

  /** The round trips and syncs of one job. */
  private static final int FIXED_TICK_COUNT = 10;

  /** The most that one job writes, and the most that all write together. */
  double maxJobBytesPerSecond = 10e9;

  double maxTotalBytesPerSecond = 100e9;

  private final JobFixture fixture;
  private final List<Job> jobs = new ArrayList<>();

  ModelledJobRunner(JobFixture fixture) {
    this.fixture = fixture;
    runTick();
  }

  @Override
  public RunningJob startJob(
      JobSpecification specification,
      double bytesPerSecond,
      BadSlotHandler badSlotHandler,
      Consumer<@Nullable List<WriteReceipt>> onComplete) {
    List<StoredArray> outputs =
        specification.outputs().stream().map(JobSpecification.Output::array).toList();
    var job = new Job();
    job.bytesPerSecond = bytesPerSecond;
    job.remainingBytes =
        outputs.stream().mapToLong(ModelledJobRunner::countBytes).sum()
            + specification.inputs().stream().mapToLong(input -> countBytes(input.array())).sum()
                / READ_RATE_MULTIPLE;
    job.onComplete = () -> onComplete.accept(outputs.stream().map(this::createReceipt).toList());
    jobs.add(job);
    return job;
  }

  static long countBytes(StoredArray array) {
    return (long) array.slotCount() * array.valueBytes();
  }

  private WriteReceipt createReceipt(StoredArray array) {
    long[] incarnations = new long[array.layout().nodeIds().size()];
    // No node restarts.
    Arrays.fill(incarnations, 1);
    return new WriteReceipt(array.provider(), array.layout(), incarnations, 0);
  }

  private void runTick() {
    double demand = jobs.stream().mapToDouble(Job::computeDemand).sum();
    double share = Math.min(1, maxTotalBytesPerSecond / demand);
    for (Job job : List.copyOf(jobs)) {
      if (job.remainingBytes > 0) {
        job.remainingBytes -= share * job.computeDemand() * TICK_NANOS / 1e9;
      } else if (--job.remainingTickCount == 0) {
        jobs.remove(job);
        job.onComplete.run();
      }
    }
    fixture.scheduler.schedule(TICK_NANOS, this::runTick);
  }

  private final class Job implements RunningJob {
    double bytesPerSecond;
    double remainingBytes;
    int remainingTickCount = FIXED_TICK_COUNT;
    Runnable onComplete = () -> {};

    double computeDemand() {
      return remainingBytes > 0 ? Math.min(bytesPerSecond, maxJobBytesPerSecond) : 0;
    }

    @Override
    public void setBytesPerSecond(double rate) {
      bytesPerSecond = rate;
    }

    @Override
    public void cancel() {
      jobs.remove(this);
    }
  }
}
