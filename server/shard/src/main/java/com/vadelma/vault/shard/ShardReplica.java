package com.vadelma.vault.shard;

import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.api.SplitStatus;
import com.vadelma.vault.shard.records.PoolReplicator;
import com.vadelma.vault.shard.split.SplitCodec;
import com.vadelma.vault.shard.split.SplitReply;
import com.vadelma.vault.shard.split.SplitRequest;
import com.vadelma.vault.shard.split.SplitService;
import com.vadelma.vault.shard.store.backup.BackupTail;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies a shard's log to its directory, and runs a {@link Leader} while this gateway leads. */
public final class ShardReplica implements Shard {
  private static final long RESTART_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  static final int MAX_DRAINED_SUBMISSIONS = 256;

  private final ShardEnvironment environment;
  private final SplitEnvironment splitEnvironment;
  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final PoolReplicator poolReplicator;
  private Directory directory;
  private BackupTail backupTail = new BackupTail(0);
  private @Nullable Leader leader;

  /** Counts changes of leadership, so that a delayed restart can tell that it is outdated. */
  private long leadershipChanges;

  private record Submission(Operation operation, Consumer<Outcome> callback, long nanos) {}

  /** Creates a replica of an initial shard that never splits. */
  public ShardReplica(ShardEnvironment environment) {
    this(environment, SplitEnvironment.NONE);
  }

  public ShardReplica(ShardEnvironment environment, SplitEnvironment splitEnvironment) {
    this.splitEnvironment = splitEnvironment;
    this.environment = environment;
    directory = new Directory(PageCodec.getCapacity(environment.settings().pageBytes()));
    poolReplicator =
        new PoolReplicator(
            environment.scheduler(), directory, environment.mechanisms().getRefillChunkPages());
  }

  /** Returns the applied state, for checkers. Use it only on the shard thread. */
  public Directory getDirectory() {
    return directory;
  }

  /**
   * Throws IllegalStateException if state that events maintain differs from a scan of the shard.
   * For checkers; use it only on the shard thread, between two tasks.
   */
  public void checkMaintainedState() {
    if (leader != null) {
      leader.checkMaintainedState();
    }
  }

  /** Submits an operation that has waited in no earlier queue. */
  public void submit(Operation operation, Consumer<Outcome> callback) {
    submit(operation, callback, environment.scheduler().nanoTime());
  }

  @Override
  public void submit(Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    submissions.add(new Submission(operation, callback, submissionNanos));
    scheduleDrain();
  }

  private void scheduleDrain() {
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      environment.scheduler().execute(this::drainSubmissions);
    }
  }

  private void drainSubmissions() {
    drainScheduled.set(false);
    List<Submission> batch = takeSubmissions();
    Leader current = leader;
    if (current == null) {
      for (Submission submission : batch) {
        submission.callback().accept(new Outcome.Refused(Outcome.RefusalCause.NOT_LEADER));
      }
      return;
    }
    for (Submission submission : batch) {
      current.prefetchRecord(submission.operation().tag());
    }
    current.runEvent(
        () -> {
          for (Submission submission : batch) {
            current.submit(submission.operation(), submission.callback(), submission.nanos());
          }
        });
  }

  private List<Submission> takeSubmissions() {
    var batch = new ArrayList<Submission>();
    while (batch.size() < MAX_DRAINED_SUBMISSIONS && !submissions.isEmpty()) {
      batch.add(submissions.remove());
    }
    if (!submissions.isEmpty()) {
      scheduleDrain();
    }
    return batch;
  }

  @Override
  public CompletableFuture<TagListing> listTags(int partition) {
    var tags = new CompletableFuture<TagListing>();
    // Sends a fetch only to pass the barrier, after which applied state is known to be current.
    // No handover moves hash 0, so only an inactive child refuses this tag as another shard's.
    submit(
        new Operation.Fetch(new RecordTag(0, 0), Precondition.NONE, true),
        outcome -> {
          if (outcome instanceof Outcome.Refused refused) {
            tags.completeExceptionally(
                new IllegalStateException("the shard refused: " + refused.cause()));
          } else {
            Ownership ownership = directory.getOwnership();
            var owned = new ArrayList<>(directory.getRecords().listTags(partition));
            owned.removeIf(ownership::isRelinquished);
            tags.complete(new TagListing(owned, ownership.listChildren()));
          }
        });
    return tags;
  }

  @Override
  public CompletableFuture<ShardStatus> getStatus() {
    return CompletableFuture.supplyAsync(this::buildStatus, environment.scheduler());
  }

  @Override
  public CompletableFuture<SplitStatus> getSplitStatus() {
    return CompletableFuture.supplyAsync(
        () ->
            SplitService.buildStatus(
                splitEnvironment, directory.getOwnership(), findSplitService()),
        environment.scheduler());
  }

  private @Nullable SplitService findSplitService() {
    return leader == null ? null : leader.findSplitService();
  }

  @Override
  public CompletableFuture<byte[]> handleSplitRequest(byte[] request) {
    return CompletableFuture.completedFuture(request)
        .thenApply(SplitCodec::decodeRequest)
        .thenCompose(this::submitSplitRequest)
        .thenApply(SplitCodec::encodeReply);
  }

  private CompletableFuture<SplitReply> submitSplitRequest(SplitRequest request) {
    var reply = new CompletableFuture<SplitReply>();
    environment.scheduler().execute(() -> runSplitRequest(request, reply::complete));
    return reply;
  }

  private void runSplitRequest(SplitRequest request, Consumer<SplitReply> callback) {
    SplitService splits = findSplitService();
    if (leader == null || splits == null) {
      callback.accept(SplitReply.of(SplitReply.Status.FAILED));
    } else {
      leader.runEvent(() -> splits.handleRequest(request, callback));
    }
  }

  private int findOldestKeyGeneration() {
    Keyring keyring = environment.keyring().get();
    if (leader != null && leader.mayBackupNeedOlderKeys()) {
      return Collections.min(keyring.getGenerations());
    }
    return Math.min(
        directory.getPages().getTotals().getOldestKeyGeneration(),
        Math.min(backupTail.getKeyGeneration(), keyring.getCurrentGeneration()));
  }

  private ShardStatus buildStatus() {
    PageTable pages = directory.getPages();
    Extent oldest = pages.findExtentFrom(0);
    SplitService splits = findSplitService();
    return new ShardStatus(
        environment.shard(),
        directory.getRecordCount(),
        directory.getRecords().getLiveBytes(),
        pages.getTotals().getWrittenSlotCount(),
        pages.getQuarantinedPageCount() + directory.getRecords().getPlaceholderCount(),
        findOldestKeyGeneration(),
        new ShardStatus.ExtentCounts(
            pages.getTotals().getOldFormatCount(),
            pages.getTotals().getStripedCount(),
            oldest == null
                ? 0
                : TimeUnit.MILLISECONDS.toSeconds(
                    directory.getClockMillis() - oldest.getOpenedAtMillis())),
        splits != null && splits.mayHoldMovedRecords() ? null : ShardStatus.ExtentRange.of(pages),
        leader == null ? null : leader.getStatus());
  }

  @Override
  public Executor getExecutor() {
    return environment.scheduler();
  }

  @Override
  public void applyLogEntry(long term, byte[] bytes) {
    LogEntry logEntry = LogEntryCodec.decodeLogEntry(bytes);
    List<Result> results = directory.applyLogEntry(term, logEntry);
    if (results != null) {
      backupTail.addLogEntry(logEntry, bytes);
    }
    if (leader != null) {
      leader.onLogEntryApplied(logEntry, results);
    }
    if (results != null) {
      poolReplicator.onLogEntryApplied(logEntry);
    }
  }

  @Override
  public PoolReplicator getWarmState() {
    return poolReplicator;
  }

  @Override
  public void startLeading(ReplicatedLog log, long term) {
    poolReplicator.startLeading();
    startEpoch(log, term);
  }

  private void startEpoch(ReplicatedLog log, long term) {
    stopEpoch();
    leader =
        new Leader(
            environment,
            splitEnvironment,
            directory,
            backupTail,
            poolReplicator,
            log,
            term,
            () -> restartLeader(log, term));
    leader.start();
  }

  /**
   * Begins a new epoch, whose first log entry makes the directory ignore what is left of this one.
   */
  private void restartLeader(ReplicatedLog log, long term) {
    stopEpoch();
    long expectedChanges = leadershipChanges;
    environment
        .scheduler()
        .schedule(
            RESTART_DELAY_NANOS,
            () -> {
              if (leadershipChanges == expectedChanges) {
                startEpoch(log, term);
              }
            });
  }

  @Override
  public CompletableFuture<?> prepareTransfer() {
    return leader == null
        ? CompletableFuture.completedFuture(true)
        : leader.prepareTransfer(environment.scheduler());
  }

  @Override
  public void finishTransfer() {
    if (leader != null) {
      leader.finishTransfer();
    }
  }

  @Override
  public void stopLeading() {
    stopEpoch();
    // Only a leader invalidates cached records, so a follower would retain deleted bodies.
    environment.cache().clear();
    poolReplicator.stopLeading();
  }

  private void stopEpoch() {
    leadershipChanges++;
    Leader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.stop();
    }
  }

  @Override
  public Checkpoint captureCheckpoint() {
    return backupTail.createCheckpoint(directory);
  }

  @Override
  public Runnable readCheckpoint(InputStream input) throws IOException {
    var restored = new Directory(new DataInputStream(input));
    BackupTail restoredTail = BackupTail.readFrom(new DataInputStream(input));
    restored.readCopyDigests(new DataInputStream(input));
    return () -> {
      stopLeading();
      directory = restored;
      poolReplicator.replaceDirectory(restored);
      backupTail = restoredTail;
    };
  }
}
