package com.vadelma.vault.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.backup.BackedUpState;
import com.vadelma.vault.engine.failover.CacheReplicator;
import com.vadelma.vault.engine.split.SplitCodec;
import com.vadelma.vault.engine.split.SplitReply;
import com.vadelma.vault.engine.split.SplitRequest;
import com.vadelma.vault.engine.split.SplitService;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PostingListing;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.api.SplitStatus;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies a shard's log to its directory, and runs a {@link Leader} while this gateway leads. */
public final class ShardReplica implements Shard {
  private static final long RESTART_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_DRAINED_SUBMISSIONS = 256;

  private final EngineEnvironment environment;
  private final SplitEnvironment splitEnvironment;
  private final CacheReplicator replicator;
  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private BackedUpState state = BackedUpState.createEmpty();
  private ShardDirectory directory = state.directory();
  private @Nullable Leader leader;
  private Runnable restartLeader = () -> {};

  /** Counts changes of leadership, so that a delayed restart can tell that it is outdated. */
  private long leadershipChangeCount;

  private record Submission(Operation operation, Consumer<Outcome> callback, long nanos) {}

  /** Creates a replica of an initial shard that never splits. */
  public ShardReplica(EngineEnvironment environment) {
    this(environment, SplitEnvironment.NONE);
  }

  public ShardReplica(EngineEnvironment environment, SplitEnvironment splitEnvironment) {
    this.splitEnvironment = splitEnvironment;
    this.environment = environment;
    replicator = new CacheReplicator(environment.scheduler(), directory);
  }

  /** Returns the applied state, for checkers. Use it only on the shard thread. */
  public ShardDirectory getDirectory() {
    return directory;
  }

  /** Returns the present leader's importer, or null. Use it only on the shard thread. */
  public @Nullable RecordImporter getImporter() {
    return leader;
  }

  @Override
  public void submit(Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    submissions.add(new Submission(operation, callback, submissionNanos));
    scheduleDrain();
  }

  private void scheduleDrain() {
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      environment.scheduler().execute(this::drainSubmissions);
    }
  }

  private void drainSubmissions() {
    isDrainScheduled.set(false);
    var batch = new ArrayList<Submission>();
    while (batch.size() < MAX_DRAINED_SUBMISSIONS && !submissions.isEmpty()) {
      batch.add(submissions.remove());
    }
    if (!submissions.isEmpty()) {
      scheduleDrain();
    }
    // A loop of its own, so that the cache misses of the lookups overlap.
    for (Submission submission : batch) {
      directory.prefetchRecord(submission.operation().tag());
    }
    for (Submission submission : batch) {
      if (leader == null) {
        submission.callback().accept(new Outcome.Refused(Outcome.RefusalCause.NOT_LEADER));
      } else {
        leader.submit(submission.operation(), submission.callback(), submission.nanos());
      }
    }
  }

  @Override
  public CompletableFuture<TagListing> listTags(int partition) {
    var tags = new CompletableFuture<TagListing>();
    awaitCurrentState(
        () -> {
          Ownership ownership = directory.getOwnership();
          var ownedTags = new ArrayList<>(directory.listTags(partition));
          ownedTags.removeIf(ownership::isRelinquished);
          tags.complete(new TagListing(ownedTags, ownership.listChildren()));
        },
        cause ->
            tags.completeExceptionally(new IllegalStateException("the shard refused: " + cause)));
    return tags;
  }

  @Override
  public CompletableFuture<PostingListing> listPostings(PostingRequest request) {
    var listing = new CompletableFuture<PostingListing>();
    awaitCurrentState(
        () -> {
          var postings =
              new PostingListing(
                  directory.listPostings(request), directory.getOwnership().listChildren(), null);
          if (!request.awaitsBackup()) {
            listing.complete(postings);
          } else if (leader == null) {
            listing.complete(PostingListing.ofRefusal(Outcome.RefusalCause.NOT_LEADER));
          } else {
            leader.awaitProvenBackup(() -> listing.complete(postings));
          }
        },
        cause -> listing.complete(PostingListing.ofRefusal(cause)));
    return listing;
  }

  /** Runs {@code action} once applied state has all writes that were acknowledged before. */
  private void awaitCurrentState(Runnable action, Consumer<Outcome.RefusalCause> onRefused) {
    // Sends a fetch only to pass the barrier. No handover moves hash 0, so only an inactive child
    // refuses this tag as another shard's.
    submit(
        new Operation.Fetch(new RecordTag(0, 0), Precondition.NONE, true),
        outcome -> {
          if (outcome instanceof Outcome.Refused(var cause)) {
            onRefused.accept(cause);
          } else {
            action.run();
          }
        },
        environment.scheduler().nanoTime());
  }

  @Override
  public CompletableFuture<ShardStatus> getStatus() {
    return CompletableFuture.supplyAsync(this::buildStatus, environment.scheduler());
  }

  private int findOldestKeyGeneration() {
    int storedGeneration =
        Math.min(
            directory.getOldestKeyGeneration(), state.tail().getConfirmation().keyGeneration());
    return Math.min(storedGeneration, environment.keyring().get().getCurrentGeneration());
  }

  private ShardStatus buildStatus() {
    return new ShardStatus(
        environment.shard(),
        directory.getRecordCount(),
        directory.getBodyBytes(),
        directory.getStoredSlotCount(),
        countUnreadableBlocks() + (int) directory.getPlaceholderCount(),
        findOldestKeyGeneration(),
        new ShardStatus.ExtentCounts(
            countStripedExtents(), MILLISECONDS.toSeconds(directory.getOldestExtentAgeMillis())),
        leader != null && leader.getSplitService().mayHoldMovedRecords()
            ? null
            : new ShardStatus.ExtentRange(
                directory.getOldestPlannedCounter(), directory.getCounterAtLastUse()),
        leader == null ? null : leader.getStatus());
  }

  private long countStripedExtents() {
    long[] count = {0};
    directory.forEachArray(array -> count[0] += array.layout().width() > 1 ? 1 : 0);
    return count[0]
        + directory.listLogExtents().stream()
            .filter(extent -> extent.layouts().stream().anyMatch(layout -> layout.width() > 1))
            .count();
  }

  /** An evicted block can be in both counts, so the result is at least half the true count. */
  private int countUnreadableBlocks() {
    return (int)
        Math.max(
            directory.getDamage().countUnreadableBlocks(),
            replicator.getCache().getIncompleteCount());
  }

  /**
   * Gives up all missing slots, so that their extents can be deleted. A record that lacks one stays
   * unreadable until it is overwritten or deleted.
   *
   * @return the count of those slots. It never completes if the leader stops first.
   */
  @Override
  public CompletableFuture<Long> abandonMissingSlots() {
    var slotCount = new CompletableFuture<Long>();
    environment
        .scheduler()
        .execute(
            () -> {
              if (leader != null && leader.maySlotsReturn()) {
                slotCount.completeExceptionally(
                    new IllegalStateException(
                        "the missing slots of shard "
                            + environment.shard()
                            + " may still return; try again in a minute"));
              } else if (leader == null || !leader.tryAbandonMissingSlots(slotCount::complete)) {
                slotCount.completeExceptionally(
                    new IllegalStateException(
                        "this replica does not serve shard " + environment.shard()));
              }
            });
    return slotCount;
  }

  @Override
  public CompletableFuture<SplitStatus> getSplitStatus() {
    return CompletableFuture.supplyAsync(
        () ->
            SplitService.buildStatus(
                splitEnvironment,
                directory.getOwnership(),
                leader == null ? null : leader.getSplitService()),
        environment.scheduler());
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
    if (leader == null) {
      callback.accept(SplitReply.of(SplitReply.Status.FAILED));
    } else {
      leader.getSplitService().handleRequest(request, callback);
    }
  }

  @Override
  public Executor getExecutor() {
    return environment.scheduler();
  }

  @Override
  public void applyLogEntry(long term, byte[] bytes) {
    LogEntry entry = LogEntryCodec.decodeLogEntry(bytes);
    state.recordLogEntry(term, entry, bytes);
    Leader current = leader;
    if (current != null && entry.epoch() == current.getEpoch()) {
      if (directory.applyLogEntry(term, entry, current::onCommandApplied)) {
        replicator.onLogEntryApplied(entry);
        current.onLogEntryApplied();
      } else {
        restartLeader.run();
      }
      return;
    }
    // Stops before another leader's entry takes effect, since the cache follows the directory.
    if (current != null && current.hasBegun() && entry.sequence() == 0) {
      restartLeader.run();
    }
    if (directory.applyLogEntry(term, entry, _ -> {})) {
      replicator.onLogEntryApplied(entry);
    }
  }

  @Override
  public CacheReplicator getWarmState() {
    return replicator;
  }

  /** The caller waits for the running operations, and then flushes the successor's stream. */
  @Override
  public CompletableFuture<?> prepareTransfer() {
    if (leader != null) {
      leader.prepareTransfer();
    }
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public void finishTransfer() {
    if (leader != null) {
      leader.finishTransfer();
    }
  }

  @Override
  public void startLeading(ReplicatedLog log, long term) {
    stopLeading();
    restartLeader = () -> scheduleRestart(log, term);
    leader = new Leader(environment, splitEnvironment, state, replicator, log, term, restartLeader);
    leader.start();
  }

  /** Begins a new epoch, whose first log entry makes the directory ignore the rest of this one. */
  private void scheduleRestart(ReplicatedLog log, long term) {
    stopLeading();
    long expectedChangeCount = leadershipChangeCount;
    environment
        .scheduler()
        .schedule(
            RESTART_DELAY_NANOS,
            () -> {
              if (leadershipChangeCount == expectedChangeCount) {
                startLeading(log, term);
              }
            });
  }

  @Override
  public void stopLeading() {
    leadershipChangeCount++;
    Leader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.stop();
    }
  }

  @Override
  public Checkpoint captureCheckpoint() {
    return state.captureCheckpoint();
  }

  @Override
  public Runnable readCheckpoint(InputStream input) throws IOException {
    BackedUpState restored = BackedUpState.readFrom(new DataInputStream(input));
    return () -> {
      stopLeading();
      state = restored;
      directory = restored.directory();
      replicator.replaceDirectory(directory);
    };
  }
}
