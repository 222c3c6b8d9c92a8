package com.vadelma.vault.engine.workers;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.engine.jobs.WorkerThread;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** The threads of one process that run jobs, each with its own connections to the providers. */
public final class JobThreads {
  /** A runner keeps 3 MiB of buffers for each thread that it has used. */
  private static final int MAX_CACHED_RUNNERS = 32;

  /** One thread, whose {@code transport} should call back on {@code scheduler}. */
  public record JobThread(Scheduler scheduler, StorageTransport transport) {}

  private record ThreadState(
      JobThread thread,
      WorkerThread shared,
      AtomicReference<Keyring> hostedKeyring,
      QueueDelay delay) {}

  private final List<ThreadState> states;
  private final Supplier<Membership> membership;
  private final SecureRandom random;
  private final StorageMetrics metrics;

  /** By shard, from the least recently used. Confined to the thread of the {@link JobService}. */
  private final SequencedMap<Integer, LocalJobRunner> hostedRunners = new LinkedHashMap<>();

  public JobThreads(
      List<JobThread> threads,
      Supplier<Membership> membership,
      SecureRandom random,
      StorageMetrics metrics) {
    states =
        threads.stream()
            .map(
                thread ->
                    new ThreadState(
                        thread,
                        new WorkerThread(),
                        new AtomicReference<>(),
                        new QueueDelay(thread.scheduler)))
            .toList();
    this.membership = membership;
    this.random = random;
    this.metrics = metrics;
  }

  /** Returns a runner for the jobs of a shard that this process leads. Thread-safe. */
  public LocalJobRunner createRunner(int shard, Supplier<Keyring> keyring) {
    return createRunner(shard, (ThreadState _) -> keyring);
  }

  /** Returns the runner for another process's jobs of {@code shard}. */
  LocalJobRunner getRunner(int shard) {
    LocalJobRunner runner = hostedRunners.get(shard);
    if (runner == null) {
      runner =
          createRunner(shard, state -> () -> Objects.requireNonNull(state.hostedKeyring.get()));
    }
    hostedRunners.putLast(shard, runner);
    if (hostedRunners.size() > MAX_CACHED_RUNNERS) {
      hostedRunners.pollFirstEntry();
    }
    return runner;
  }

  /** Returns the mean wait of a task for its thread. Call it on the {@link JobService}'s thread. */
  long measureDelayNanos() {
    return states.stream().mapToLong(state -> state.delay.measureNanos()).sum() / states.size();
  }

  /** Takes effect on each thread after its queued tasks, and drops the derived keys. */
  void setKeyring(Keyring keyring) {
    hostedRunners.clear();
    for (ThreadState state : states) {
      if (state.hostedKeyring.get() == null) {
        state.hostedKeyring.set(keyring);
      } else {
        state.thread.scheduler.execute(() -> state.hostedKeyring.set(keyring));
      }
    }
  }

  private LocalJobRunner createRunner(int shard, Function<ThreadState, Supplier<Keyring>> keyring) {
    // The shard count matters only to placement, and a job receives its layouts.
    List<StorageEnvironment> environments =
        states.stream()
            .map(
                state ->
                    new StorageEnvironment(
                        shard,
                        () -> shard + 1,
                        state.thread.scheduler,
                        new KeystreamRandom(random),
                        keyring.apply(state),
                        membership,
                        state.thread.transport,
                        metrics))
            .toList();
    return new LocalJobRunner(environments, states.stream().map(ThreadState::shared).toList());
  }
}
