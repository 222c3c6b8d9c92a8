package com.vadelma.vault.gateway;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PostingListing;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.SplitStatus;
import com.vadelma.vault.shard.api.WriteEffect;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A replica whose records are in a {@link Store} that all replicas share. */
final class FakeShard implements Shard {
  private record FirstResult(long fingerprint, Outcome outcome) {}

  /** The records of the shard, and the faults that a test injects. */
  static final class Store {
    private final Map<RecordTag, Outcome.Found> records = new HashMap<>();
    private final Map<IdempotencyKey, FirstResult> firstResults = new HashMap<>();
    private long lastVersion;
    volatile long delayNanos;
    volatile IndexHasher hasher;
    volatile Outcome.RefusalCause listingRefusal;
    volatile List<Integer> unreachableProviders = List.of();
    volatile List<Integer> children = List.of();
    volatile int oldestKeyGeneration = 1;
    volatile int followerKeyGenerationLag;
    volatile boolean isStatusFailing;
    volatile boolean isBackupLate;
    volatile CompletableFuture<Long> abandonedSlots = CompletableFuture.completedFuture(0L);
    volatile UnaryOperator<Outcome> outcomeEditor = UnaryOperator.identity();

    synchronized long countWrites() {
      return lastVersion;
    }

    synchronized void forgetIdempotencyKeys() {
      firstResults.clear();
    }

    synchronized void replaceFingerprints(long fingerprint) {
      firstResults.replaceAll((_, first) -> new FirstResult(fingerprint, first.outcome()));
    }

    synchronized List<RecordTag> listTags(int partition) {
      return records.keySet().stream()
          .filter(tag -> Math.floorMod(tag.high(), PARTITION_COUNT) == partition)
          .toList();
    }

    /** Without a {@link #hasher}, lists each record that has any key, as if all hashes collided. */
    synchronized PostingListing listPostings(PostingRequest request) {
      if (request.awaitsBackup() && isBackupLate) {
        return PostingListing.ofRefusal(Outcome.RefusalCause.PROVIDER_UNAVAILABLE);
      }
      List<Posting> postings =
          records.entrySet().stream()
              .filter(
                  entry ->
                      entry.getValue().indexKeys().getKeys().stream()
                          .anyMatch(
                              key ->
                                  hasher == null
                                      || request.keyHashes().contains(hasher.hashKey(key))))
              .map(entry -> new Posting(0, entry.getKey()))
              .filter(posting -> posting.compareTo(request.after()) > 0)
              .sorted()
              .limit(request.limit())
              .toList();
      return new PostingListing(postings, List.of(), listingRefusal);
    }

    synchronized Outcome applyOperation(Operation operation) {
      if (!(operation instanceof Operation.Write write) || write.idempotencyKey() == null) {
        return executeOperation(operation);
      }
      IdempotencyKey key = write.idempotencyKey();
      FirstResult first = firstResults.get(key.withoutFingerprint());
      if (first == null) {
        Outcome outcome = executeOperation(operation);
        firstResults.put(key.withoutFingerprint(), new FirstResult(key.fingerprint(), outcome));
        return outcome;
      }
      if (first.fingerprint() != key.fingerprint()) {
        return new Outcome.IdempotencyConflict();
      }
      return first.outcome() instanceof Outcome.Stored stored
          ? new Outcome.Stored(stored.version(), stored.created(), WriteEffect.REPEATED)
          : first.outcome();
    }

    private Outcome executeOperation(Operation operation) {
      Outcome.Found record = records.get(operation.tag());
      long version = record == null ? Precondition.ABSENT : record.version();
      boolean unmatched = operation.precondition().passesIfNoneMatch(version);
      boolean passes = operation.precondition().passesIfMatch(version) && unmatched;
      return switch (operation) {
        case Operation.Fetch _ when record == null -> new Outcome.NotFound();
        case Operation.Fetch _ when !unmatched -> new Outcome.NotModified(version);
        case Operation _ when !passes -> new Outcome.PreconditionFailed();
        case Operation.Fetch fetch ->
            fetch.metadataOnly() || record.body().length > fetch.maxBodyBytes()
                ? new Outcome.Metadata(version, record.body().length, record.mediaType())
                : record;
        case Operation.Store store -> storeRecord(store, record == null);
        case Operation.Delete _ -> {
          records.remove(operation.tag());
          yield new Outcome.Deleted();
        }
      };
    }

    private Outcome storeRecord(Operation.Store store, boolean created) {
      records.put(
          store.tag(),
          new Outcome.Found(
              ++lastVersion, store.id(), store.body(), store.mediaType(), store.indexKeys()));
      return new Outcome.Stored(lastVersion, created);
    }
  }

  private final Store store;
  private final Scheduler scheduler;
  private volatile boolean leading;

  FakeShard(Store store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  @Override
  public void submit(Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    Outcome outcome =
        leading
            ? store.outcomeEditor.apply(store.applyOperation(operation))
            : new Outcome.Refused(Outcome.RefusalCause.NOT_LEADER);
    scheduler.schedule(store.delayNanos, () -> callback.accept(outcome));
  }

  @Override
  public CompletableFuture<TagListing> listTags(int partition) {
    return CompletableFuture.completedFuture(new TagListing(store.listTags(partition), List.of()));
  }

  @Override
  public CompletableFuture<PostingListing> listPostings(PostingRequest request) {
    return CompletableFuture.completedFuture(
        leading
            ? store.listPostings(request)
            : PostingListing.ofRefusal(Outcome.RefusalCause.NOT_LEADER));
  }

  @Override
  public CompletableFuture<Long> abandonMissingSlots() {
    return store.abandonedSlots;
  }

  @Override
  public CompletableFuture<SplitStatus> getSplitStatus() {
    return CompletableFuture.completedFuture(new SplitStatus(true, List.of(), store.children));
  }

  @Override
  public CompletableFuture<byte[]> handleSplitRequest(byte[] request) {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("FakeShard has no parent"));
  }

  @Override
  public CompletableFuture<ShardStatus> getStatus() {
    if (store.isStatusFailing) {
      return CompletableFuture.failedFuture(new IllegalStateException("injected"));
    }
    var leader =
        new ShardStatus.LeaderStatus(
            null,
            store.unreachableProviders,
            0,
            0,
            0,
            List.of(),
            ShardStatus.WriteFaults.NONE,
            null,
            null,
            null);
    return CompletableFuture.completedFuture(
        new ShardStatus(
            0,
            0,
            0,
            0,
            0,
            store.oldestKeyGeneration - (leading ? 0 : store.followerKeyGenerationLag),
            ShardStatus.ExtentCounts.NONE,
            null,
            leading ? leader : null));
  }

  @Override
  public Executor getExecutor() {
    return scheduler;
  }

  @Override
  public void startLeading(ReplicatedLog log, long term) {
    leading = true;
  }

  @Override
  public void stopLeading() {
    leading = false;
  }

  @Override
  public void applyLogEntry(long term, byte[] entry) {
    throw new UnsupportedOperationException("the fake has no log");
  }

  @Override
  public Checkpoint captureCheckpoint() {
    throw new UnsupportedOperationException("the fake has no log");
  }

  @Override
  public Runnable readCheckpoint(InputStream input) {
    throw new UnsupportedOperationException("the fake has no log");
  }
}
