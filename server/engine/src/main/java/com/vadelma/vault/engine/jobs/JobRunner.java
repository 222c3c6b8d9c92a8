package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs jobs away from the shard thread, from which all its methods are called. */
public interface JobRunner {
  /** The rate of a job that is not paced. */
  double UNLIMITED_RATE = Double.POSITIVE_INFINITY;

  /** A job reads this much faster than it writes, since reads delay no sync. */
  double READ_RATE_MULTIPLE = 2;

  /** A job in progress. Both methods take effect later, and do nothing after its end. */
  interface RunningJob {
    void setBytesPerSecond(double bytesPerSecond);

    /** Stops the job. A result that is already on its way may still arrive. */
    void cancel();
  }

  /**
   * Reads the inputs and writes the outputs of {@code specification}. The job repeats a read until
   * it succeeds, and never repeats a write.
   *
   * @param bytesPerSecond the limit of writes before parity
   * @param onComplete runs on any thread, with a receipt for each output or null if a write failed
   */
  RunningJob startJob(
      JobSpecification specification,
      double bytesPerSecond,
      Consumer<@Nullable List<WriteReceipt>> onComplete);
}
