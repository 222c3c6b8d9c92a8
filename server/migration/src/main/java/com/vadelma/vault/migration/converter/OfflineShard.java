package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.RecordImporter;
import com.vadelma.vault.engine.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardStatus;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the production leader of one shard on a log that exists only in memory, and gives one other
 * thread blocking access to it. It repeats refused operations until they stop making progress.
 */
final class OfflineShard implements AutoCloseable {
  /** Below the term of every seeded group, so a backup shows whether gateways have served. */
  static final long TERM = 1;

  /** The blocks of the operations in progress. More would only wait until the leader drops them. */
  private static final int MAX_PENDING_BLOCKS = 4096;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long POLL_MILLIS = 50;
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  /** Long enough for the leader to delete the arrays of an earlier attempt. */
  private static final Duration DISK_FULL_TIMEOUT = Duration.ofSeconds(20);

  private final int shardNumber;
  private final Scheduler scheduler;
  private final ShardReplica shard;
  private final Semaphore blockPermits = new Semaphore(MAX_PENDING_BLOCKS);
  private volatile long lastProgressNanos = System.nanoTime();
  private volatile @Nullable RefusalCause lastRefusal;

  /** Used only on the shard thread. */
  private boolean isStopped;

  /** Starts a leader with an empty cache from {@code checkpoint}. */
  OfflineShard(EngineEnvironment environment, Checkpoint checkpoint) throws IOException {
    shardNumber = environment.shard();
    scheduler = environment.scheduler();
    shard = new ShardReplica(environment);
    var bytes = new FastByteArrayOutputStream();
    checkpoint.writeTo(bytes);
    scheduler.execute(shard.readCheckpoint(new ByteArrayInputStream(bytes.array, 0, bytes.length)));
    scheduler.execute(() -> shard.startLeading(new MemoryLog(), TERM));
  }

  /** Waits until the shard has its arrays and serves fetches. */
  void awaitServing() throws IOException, InterruptedException {
    long storedSlots = -1;
    while (true) {
      ShardStatus status = awaitResult(shard.getStatus());
      ShardStatus.LeaderStatus leader = status.leader();
      if (leader != null && leader.servesFetches()) {
        return;
      }
      if (status.storedSlots() != storedSlots) {
        storedSlots = status.storedSlots();
        recordProgress();
      }
      if (leader != null) {
        boolean isFull = leader.nodes().stream().anyMatch(ShardStatus.NodeStatus::lowSpace);
        lastRefusal = isFull ? RefusalCause.DISK_FULL : leader.refusalCause();
      }
      checkProgress();
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Starts to store {@code record} under its version. */
  void startImport(RecordTag tag, Outcome.Found record) throws IOException, InterruptedException {
    var store =
        new Operation.Store(
                tag, Precondition.NONE, null, record.id(), record.body(), record.mediaType())
            .withIndexKeys(ConvertedKeys.deriveKeys(record));
    Runnable onDone = acquireBlocks(record.body().length);
    scheduler.execute(() -> importRecord(store, record.version(), onDone));
  }

  private void importRecord(Operation.Store store, long version, Runnable onDone) {
    if (shard.getDirectory().findVersion(store.tag()) == version) {
      onDone.run();
      return;
    }
    Runnable retry = () -> importRecord(store, version, onDone);
    getImporter()
        .importRecord(
            store,
            version,
            outcome -> {
              if (outcome instanceof Outcome.Stored) {
                onDone.run();
              } else {
                // The failed attempt's commands must be applied before the next one of its version.
                scheduleRetry(outcome, () -> getImporter().commitCommands(List.of(), retry));
              }
            });
  }

  /** Starts to fetch a record. {@code callback} runs on the shard thread, never with a refusal. */
  void startFetch(RecordTag tag, int bodyBytes, Consumer<Outcome> callback)
      throws IOException, InterruptedException {
    fetchRecord(
        new Operation.Fetch(tag, Precondition.NONE, false), callback, acquireBlocks(bodyBytes));
  }

  private void fetchRecord(Operation.Fetch fetch, Consumer<Outcome> callback, Runnable onDone) {
    shard.submit(
        fetch,
        outcome -> {
          if (outcome instanceof Outcome.Refused) {
            scheduleRetry(outcome, () -> fetchRecord(fetch, callback, onDone));
          } else {
            callback.accept(outcome);
            onDone.run();
          }
        },
        scheduler.nanoTime());
  }

  private void scheduleRetry(Outcome outcome, Runnable retry) {
    if (outcome instanceof Outcome.Refused refused) {
      lastRefusal = refused.cause();
    }
    scheduler.schedule(
        RETRY_DELAY_NANOS,
        () -> {
          if (!isStopped) {
            retry.run();
          }
        });
  }

  /** Returns the action that ends the operation. */
  private Runnable acquireBlocks(int bodyBytes) throws IOException, InterruptedException {
    int blockCount = Math.min(MAX_PENDING_BLOCKS, 1 + bodyBytes / StoredArray.SHARE_BYTES);
    acquirePermits(blockCount);
    return () -> {
      recordProgress();
      blockPermits.release(blockCount);
    };
  }

  private void acquirePermits(int count) throws IOException, InterruptedException {
    if (blockPermits.availablePermits() == MAX_PENDING_BLOCKS) {
      // The time in which the leader had no work is not a stall.
      recordProgress();
    }
    while (!blockPermits.tryAcquire(count, POLL_MILLIS, TimeUnit.MILLISECONDS)) {
      checkProgress();
    }
  }

  /** Waits until every started import and fetch has succeeded. */
  void awaitOperations() throws IOException, InterruptedException {
    acquirePermits(MAX_PENDING_BLOCKS);
    blockPermits.release(MAX_PENDING_BLOCKS);
  }

  /** Applies {@code commands}, in slices that keep the tasks of the shard thread short. */
  void commitCommands(List<? extends Command.SplitCommand> commands)
      throws IOException, InterruptedException {
    for (int start = 0; start < commands.size(); start += MAX_PENDING_BLOCKS) {
      var slice = commands.subList(start, Math.min(commands.size(), start + MAX_PENDING_BLOCKS));
      awaitAction(action -> getImporter().commitCommands(slice, action));
    }
  }

  void awaitProvenBackup() throws IOException, InterruptedException {
    awaitAction(action -> getImporter().awaitProvenBackup(action));
  }

  private void awaitAction(Consumer<Runnable> starter) throws IOException, InterruptedException {
    var completion = new CompletableFuture<Boolean>();
    scheduler.execute(() -> starter.accept(() -> completion.complete(true)));
    recordProgress();
    awaitResult(completion);
  }

  /** Returns the result of {@code query}, which runs on the shard thread. */
  <T> T queryDirectory(Function<ShardDirectory, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(shard.getDirectory()), scheduler).join();
  }

  /** Stops the leader, and returns a state that knows everything that it has written. */
  Checkpoint stopAndCapture() {
    close();
    return queryDirectory(_ -> shard.captureCheckpoint());
  }

  @Override
  public void close() {
    scheduler.execute(
        () -> {
          isStopped = true;
          shard.stopLeading();
        });
  }

  private RecordImporter getImporter() {
    return Objects.requireNonNull(shard.getImporter(), "the leader has stopped");
  }

  private <T> T awaitResult(Future<T> result) throws IOException, InterruptedException {
    while (true) {
      try {
        return result.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        checkProgress();
      } catch (ExecutionException e) {
        throw new IllegalStateException("a task of shard " + shardNumber + " failed", e);
      }
    }
  }

  private void recordProgress() {
    lastProgressNanos = System.nanoTime();
    lastRefusal = null;
  }

  private void checkProgress() throws IOException {
    RefusalCause cause = lastRefusal;
    long stalledNanos = System.nanoTime() - lastProgressNanos;
    if (cause == RefusalCause.DISK_FULL && stalledNanos > DISK_FULL_TIMEOUT.toNanos()) {
      throw new IOException(
          "shard %d: a provider lacks the space for the new format beside the old; add the space that 'vadelma upgrade check' states, and repeat the command"
              .formatted(shardNumber));
    }
    if (stalledNanos > STALL_TIMEOUT.toNanos()) {
      throw new IOException(
          "shard %d made no progress for %d s (last refusal: %s); check that all provider nodes run release %s, and repeat the command"
              .formatted(shardNumber, STALL_TIMEOUT.toSeconds(), cause, Release.VERSION));
    }
  }

  /** Commits at once. A killed conversion starts again, so nothing needs to be durable. */
  private final class MemoryLog implements ReplicatedLog {
    @Override
    public void propose(long term, byte[] entry, Runnable onFailure) {
      scheduler.execute(
          () -> {
            if (!isStopped) {
              shard.applyLogEntry(term, entry);
            }
          });
    }

    @Override
    public void confirmLeadership(long term, Runnable onConfirmed) {
      onConfirmed.run();
    }
  }
}
