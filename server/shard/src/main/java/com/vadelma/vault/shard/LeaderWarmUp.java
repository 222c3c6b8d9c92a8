package com.vadelma.vault.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/**
 * Makes the JVM load and compile a leader's code before this process first leads. It runs a shard
 * of its own against {@link MemoryProviders}, with a key that is used for nothing else.
 */
public final class LeaderWarmUp {
  private static final int TERM_COUNT = 6;
  private static final int OPERATIONS_PER_TERM = 5000;
  private static final int RECORD_COUNT = 2000;
  private static final int CONCURRENCY = 100;
  private static final int MEAN_BODY_BYTES = 2048;
  private static final int CACHE_BYTES = 1 << 20;
  private static final int ANSWER_TIMEOUT_SECONDS = 30;

  /** Gives 4+2 stripes, and copies of the log and the backup, so the code of both layouts runs. */
  private static final int NODES_PER_PROVIDER = 6;

  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final RecordLocator locator = new RecordLocator(keyring);
  private final SplittableRandom random = new SplittableRandom(1);

  private LeaderWarmUp() {}

  /**
   * Blocks for some seconds, and returns the number of fetches that returned a record. The caller
   * must then stop {@code scheduler} and {@code worker}.
   *
   * <p>The arguments should have the classes that real shards use. Compiled code assumes the
   * classes that it has seen, and is discarded when another appears.
   */
  public static int warmUpLeader(
      Scheduler scheduler,
      Executor worker,
      ShardMetrics metrics,
      UnaryOperator<StorageTransport> transportDecorator)
      throws InterruptedException {
    var warmUp = new LeaderWarmUp();
    StorageTransport transport = transportDecorator.apply(new MemoryProviders(scheduler));
    return warmUp.runShard(scheduler, warmUp.createReplica(scheduler, worker, metrics, transport));
  }

  private int runShard(Scheduler scheduler, ShardReplica replica) throws InterruptedException {
    var permits = new Semaphore(CONCURRENCY);
    var foundCount = new AtomicInteger();
    for (int count = 0;
        count < TERM_COUNT * OPERATIONS_PER_TERM
            && permits.tryAcquire(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        count++) {
      if (count % OPERATIONS_PER_TERM == 0) {
        long nextTerm = count / OPERATIONS_PER_TERM;
        scheduler.execute(
            () ->
                replica.startLeading(
                    (term, entry, _) -> scheduler.execute(() -> replica.applyLogEntry(term, entry)),
                    nextTerm));
      }
      replica.submit(
          drawOperation(count),
          outcome -> {
            foundCount.addAndGet(outcome instanceof Outcome.Found ? 1 : 0);
            permits.release();
          });
    }
    return foundCount.get();
  }

  private Operation drawOperation(int index) {
    boolean isLoading = index < RECORD_COUNT;
    byte[] id = Integer.toString(isLoading ? index : random.nextInt(RECORD_COUNT)).getBytes(UTF_8);
    RecordTag tag = locator.computeTag(id);
    int percentile = random.nextInt(100);
    if (isLoading || percentile < 25) {
      byte[] body = new byte[(int) (MEAN_BODY_BYTES * random.nextExponential())];
      Precondition precondition =
          percentile < 2 ? new Precondition(new long[] {1}, null) : Precondition.NONE;
      return new Operation.Store(tag, precondition, null, id, body);
    }
    return percentile == 99
        ? new Operation.Delete(tag, Precondition.NONE, null)
        : new Operation.Fetch(tag, Precondition.NONE, false);
  }

  private ShardReplica createReplica(
      Scheduler scheduler, Executor worker, ShardMetrics metrics, StorageTransport transport) {
    var nodes = new ArrayList<StorageMember>();
    for (int id = 1; id <= Membership.PROVIDER_COUNT * NODES_PER_PROVIDER; id++) {
      String name = "warm-up-" + id;
      nodes.add(
          new StorageMember(
              id,
              name,
              id % Membership.PROVIDER_COUNT,
              "",
              StorageKind.NATIVE,
              name,
              "",
              0,
              false));
    }
    var membership = new Membership(1, List.of(), nodes);
    return new ShardReplica(
        new ShardEnvironment(
            0,
            () -> 1,
            ShardSettings.DEFAULT,
            scheduler,
            new SecureRandom(),
            () -> keyring,
            () -> membership,
            transport,
            new SegmentedLruCache(CACHE_BYTES),
            metrics,
            ShardObserver.NONE,
            Mechanisms.DEFAULT,
            Thread::startVirtualThread,
            worker));
  }
}
