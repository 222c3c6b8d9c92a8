package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs each of one shard's jobs on the worker thread of this process that has the least work. */
public final class LocalJobRunner implements JobRunner {
  /** One shard's access to the providers from one thread. */
  record Worker(StorageEnvironment environment, ArrayStore arrays, WorkerThread thread) {}

  /** A job that also reports its progress and its end. Thread-safe. */
  public interface ObservableJob extends RunningJob {
    /** Returns the slots that the job has read and written. */
    long getProcessedSlotCount();

    /** Returns whether a write waits for a single node, which is no fault of this process. */
    boolean isAwaitingStraggler();

    /** Like {@link #cancel()}. {@code onStopped} runs once the job uses no more of its data. */
    void cancel(Runnable onStopped);
  }

  private final List<Worker> workers;

  /** Uses the scheduler of each of {@code environments} as a thread that no other shard has. */
  public LocalJobRunner(List<StorageEnvironment> environments) {
    this(environments, Stream.generate(WorkerThread::new).limit(environments.size()).toList());
  }

  /** {@code threads} has the state of the scheduler of each of {@code environments}. */
  public LocalJobRunner(List<StorageEnvironment> environments, List<WorkerThread> threads) {
    workers =
        IntStream.range(0, environments.size())
            .mapToObj(
                index ->
                    new Worker(
                        environments.get(index),
                        ShardStorage.createArrayStore(environments.get(index)),
                        threads.get(index)))
            .toList();
  }

  @Override
  public ObservableJob startJob(
      JobSpecification specification,
      double bytesPerSecond,
      BadSlotHandler badSlotHandler,
      Consumer<@Nullable List<WriteReceipt>> onComplete) {
    Worker worker =
        Collections.min(
            workers, Comparator.comparingLong(other -> other.thread().pendingSlotCount.get()));
    var job = new LocalJob(worker, specification, bytesPerSecond, badSlotHandler, onComplete);
    job.start();
    return job;
  }

  /** Makes each thread drop its ciphers of retired key generations. Any thread may call it. */
  public void forgetRetiredKeys() {
    for (Worker worker : workers) {
      worker.environment().scheduler().execute(worker.arrays()::forgetRetiredKeys);
    }
  }
}
