package com.vadelma.vault.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * Makes the JVM load and compile a leader's code before this process first leads. It runs a shard
 * of its own against {@link MemoryProviders}, with keys that are used for nothing else.
 */
public final class LeaderWarmUp {
  /** Appears in the log, and is the number of no real shard. */
  public static final int SHARD = 9999;

  /** With full pads, the providers would take over 600 MB of the heap. */
  private static final ShardSettings SETTINGS =
      ShardSettings.DEFAULT.withPads(ShardSettings.PadFormat.SEED);

  private static final int TERM_COUNT = 5;
  private static final int OPERATIONS_PER_TERM = 5000;

  /** Their bytes exceed the smallest cache, so that fetches miss. */
  private static final int RECORD_COUNT = 3000;

  private static final int CONCURRENCY = 128;
  private static final int MEAN_BODY_BYTES = 2048;
  private static final int ANSWER_TIMEOUT_SECONDS = 30;

  /** Gives 4+2 stripes. */
  private static final int NODES_PER_PROVIDER = 6;

  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final RecordLocator locator = new RecordLocator(keyring);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Scheduler scheduler;
  private final ShardReplica replica;

  /**
   * The arguments should have the classes that real shards use. Compiled code assumes the classes
   * that it has seen, and is discarded when another appears.
   *
   * @param jobScheduler must run its tasks on the thread of {@code scheduler}
   */
  public LeaderWarmUp(
      Scheduler scheduler,
      Scheduler jobScheduler,
      ShardMetrics metrics,
      StorageMetrics storageMetrics,
      UnaryOperator<StorageTransport> transportDecorator) {
    this.scheduler = scheduler;
    Membership membership = MemoryProviders.createMembership(NODES_PER_PROVIDER);
    StorageTransport transport = transportDecorator.apply(new MemoryProviders(jobScheduler));
    JobRunner jobRunner =
        new LocalJobRunner(
            List.of(
                new StorageEnvironment(
                    SHARD,
                    () -> 1,
                    jobScheduler,
                    new KeystreamRandom(new SecureRandom()),
                    () -> keyring,
                    () -> membership,
                    transport,
                    storageMetrics)));
    replica =
        new ShardReplica(
            new EngineEnvironment(
                SHARD,
                () -> 1,
                SETTINGS,
                scheduler,
                new SecureRandom(),
                () -> keyring,
                () -> membership,
                transport,
                jobRunner,
                new CacheMemory(0),
                metrics,
                storageMetrics,
                jobScheduler,
                Thread::startVirtualThread));
  }

  /**
   * Blocks for some seconds, and returns the number of fetches that returned a record. The caller
   * must then stop the schedulers' thread.
   */
  public int runOperations(BooleanSupplier isCancelled) throws InterruptedException {
    var permits = new Semaphore(CONCURRENCY);
    var foundCount = new AtomicInteger();
    for (int index = 0;
        index < TERM_COUNT * OPERATIONS_PER_TERM
            && !isCancelled.getAsBoolean()
            && permits.tryAcquire(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        index++) {
      if (index % OPERATIONS_PER_TERM == 0) {
        long term = 1L + index / OPERATIONS_PER_TERM;
        scheduler.execute(() -> startTerm(term));
      }
      replica.submit(
          drawOperation(index),
          outcome -> {
            foundCount.addAndGet(outcome instanceof Outcome.Found ? 1 : 0);
            permits.release();
          },
          scheduler.nanoTime());
    }
    scheduler.execute(replica::stopLeading);
    return foundCount.get();
  }

  /** Each leader starts without a cache, so that the refill is compiled too. */
  private void startTerm(long term) {
    replica.stopLeading();
    replica.getWarmState().dropCopy();
    replica.startLeading(new LocalLog(), term);
  }

  private Operation drawOperation(int index) {
    boolean isLoading = index < RECORD_COUNT;
    byte[] id = Integer.toString(isLoading ? index : random.nextInt(RECORD_COUNT)).getBytes(UTF_8);
    RecordTag tag = locator.computeTag(id);
    int percentile = random.nextInt(100);
    if (isLoading || percentile < 20) {
      byte[] body = new byte[(int) (MEAN_BODY_BYTES * random.nextExponential())];
      Precondition precondition =
          percentile < 2 ? new Precondition(new long[] {1}, null) : Precondition.NONE;
      return new Operation.Store(tag, precondition, null, id, body);
    }
    return percentile == 99
        ? new Operation.Delete(tag, Precondition.NONE, null)
        : new Operation.Fetch(tag, Precondition.NONE, false);
  }

  private final class LocalLog implements ReplicatedLog {
    @Override
    public void propose(long term, byte[] entry, Runnable onFailure) {
      scheduler.execute(() -> replica.applyLogEntry(term, entry));
    }

    @Override
    public void confirmLeadership(long term, Runnable onConfirmed) {
      onConfirmed.run();
    }
  }
}
