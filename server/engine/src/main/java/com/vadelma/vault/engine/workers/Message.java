package com.vadelma.vault.engine.workers;

import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.List;

/**
 * What a {@link RemoteJobRunner} and a {@link JobService} exchange. The reply to {@link Start} and
 * {@link Decide} is the job's next event, so a host never calls a leader.
 *
 * <pre>
 * Start, Decide -> Finished | Failed | BadSlots | Refused | Dropped
 * Poll          -> Report
 * </pre>
 */
sealed interface Message {
  /** {@code runnerId} is random, and {@code sequence} counts that runner's attempts. */
  record JobId(long runnerId, long sequence) {}

  record Start(
      JobId id,
      int shard,
      Configuration configuration,
      double bytesPerSecond,
      JobSpecification specification)
      implements Message {}

  /** The leader's answer to {@link BadSlots}. */
  record Decide(JobId id, boolean isCommitted) implements Message {}

  /**
   * Renews the leases of the listed jobs, and cancels the runner's other jobs below {@code
   * nextSequence}.
   */
  record Poll(long runnerId, long nextSequence, List<JobRate> jobs) implements Message {}

  record JobRate(long sequence, double bytesPerSecond) {}

  record Finished(List<WriteReceipt> receipts) implements Message {}

  /** An output has missed its write quorum. */
  record Failed() implements Message {}

  record BadSlots(List<SlotId> slots) implements Message {}

  /** The job has sent no request, so another host may use its names. */
  record Refused() implements Message {}

  /** The host has stopped the job, which may have written a part of its outputs. */
  record Dropped() implements Message {}

  /**
   * The state of a host.
   *
   * @param jobCount of all runners
   * @param otherSlotCount the output slots of other runners' jobs
   * @param slotsPerSecond see {@link HostLoad}
   * @param threadDelayNanos how long a task waits for one of the job threads
   * @param progress for each job of the poll
   */
  record Report(
      boolean acceptsJobs,
      Configuration configuration,
      int jobCount,
      long otherSlotCount,
      double slotsPerSecond,
      long threadDelayNanos,
      List<Progress> progress)
      implements Message {}

  /** The slots that a job has read and written, and whether it waits for a single node. */
  record Progress(long slotCount, boolean isAwaitingStraggler) {}
}
