package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.directory.damage.SlotId;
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

  /** Decides about the input slots that are missing or forged. It is called on any thread. */
  interface BadSlotHandler {
    /**
     * {@code onDecided} may run on any thread. After true the job carries zeros for {@code
     * badSlots}, and after false it reads them again.
     */
    void handleBadSlots(List<SlotId> badSlots, Consumer<Boolean> onDecided);
  }

  /** A job in progress. Changes take effect later, and do nothing after its end. */
  interface RunningJob {
    void setBytesPerSecond(double bytesPerSecond);

    /** Stops the job. A result that is already on its way may still arrive. */
    void cancel();

    /** Returns whether the job has failed in another process, which may be no provider's fault. */
    default boolean isAbandoned() {
      return false;
    }
  }

  /**
   * Reads the inputs and writes the outputs of {@code specification}. The job never repeats a
   * write.
   *
   * @param bytesPerSecond the limit of writes before parity
   * @param onComplete runs on any thread, with a receipt for each output or null if a write failed
   */
  RunningJob startJob(
      JobSpecification specification,
      double bytesPerSecond,
      BadSlotHandler badSlotHandler,
      Consumer<@Nullable List<WriteReceipt>> onComplete);
}
