package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.engine.damage.JobDamageReport;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of an unfinished job. A name is written by one attempt only.
 *
 * <pre>
 * PLANNED    -> RUNNING     its earlier rounds are complete, and it has a layout and its rate
 * RUNNING    -> WRITTEN     each output has its write quorum
 * RUNNING    -> FAILED      an output has not, or the runner has abandoned the job
 * WRITTEN    -> FINISHING   all earlier jobs are finishing, and the outputs are durable
 * WRITTEN    -> UNVERIFIED  all earlier jobs are finishing, but an output is not durable
 * UNVERIFIED -> FINISHING   it is durable again
 * UNVERIFIED -> FAILED      after a timeout
 * FAILED     -> RENAMING    after a backoff; an inherited job starts as FAILED
 * RENAMING   -> PLANNED     RetryJob has been applied
 * </pre>
 */
final class JobAttempt {
  enum State {
    PLANNED,
    RUNNING,
    WRITTEN,
    UNVERIFIED,
    FINISHING,
    FAILED,
    RENAMING
  }

  /** Of the outputs' values. It is public, unlike the size of the job's buffer, which it bounds. */
  final long outputBytes;

  final long inputBytes;
  final long plannedNanos;

  /** For a refresh job, the output bytes of the refresh's pending jobs up to this one. */
  long refreshBytesAtPlan;

  PlannedJob job;
  State state;
  long enteredStateNanos;
  int failureCount;
  int abandonedCount;

  /** The outputs that this leader has started to write under the job's present names. */
  List<StoredArray> arrays = List.of();

  List<WriteReceipt> receipts = List.of();
  JobRunner.@Nullable RunningJob runningJob;

  /** That of the last run. */
  @Nullable JobDamageReport damageReport;

  JobAttempt(PlannedJob job, State state, long nowNanos) {
    this.job = job;
    this.state = state;
    plannedNanos = nowNanos;
    enteredStateNanos = nowNanos;
    outputBytes =
        job.outputs().stream()
            .mapToLong(output -> (long) output.slotCount() * output.valueBytes())
            .sum();
    inputBytes = job.inputs().stream().mapToLong(JobAttempt::countReadBytes).sum();
  }

  /** Includes the slots that rounds have read, so that no schedule depends on the buckets drawn. */
  private static long countReadBytes(PlannedJob.Input input) {
    return (long) input.array().slotCount() * input.array().valueBytes();
  }

  void enterState(State newState, long nowNanos) {
    state = newState;
    enteredStateNanos = nowNanos;
  }

  /** Returns whether half of the job's lag is used when its provider's clock is {@code clock}. */
  boolean isLate(long clock) {
    return !job.isRefresh() && clock - job.dueClock() >= job.deadline() - clock;
  }
}
