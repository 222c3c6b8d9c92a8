package com.vadelma.vault.engine.records;

import com.vadelma.vault.directory.Result;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.Barrier;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.log.WaitingWrites;
import com.vadelma.vault.engine.rounds.MissedBlocks;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.storage.backup.DirectoryBackup;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Connects the parts of one leader that know records, and hands each operation to its part. */
public final class RecordService {
  /** Bounds one task. It exceeds what one task submits, so that the queue cannot keep growing. */
  private static final int EARLY_OPERATIONS_PER_SLICE = 512;

  private final LeaderContext context;
  private final OperationTracker tracker;
  private final FetchTable fetches;
  private final WriteProposer writes;
  private final StoreQueue stores;

  /** The operations that arrived before the leader began to serve. */
  private final ArrayDeque<PendingOperation> earlyOperations = new ArrayDeque<>();

  private Predicate<Operation> isOwner = _ -> true;
  private boolean isServing;

  public RecordService(
      LeaderContext context,
      Barrier barrier,
      Proposer proposer,
      BlockCache cache,
      DirectoryBackup backup,
      Executor backgroundExecutor,
      SecureRandom secureRandom) {
    this.context = context;
    tracker = new OperationTracker(context);
    var cryptor = new RecordCryptor(context, backgroundExecutor, secureRandom);
    var absenceVersions = new AbsenceVersions(context.random);
    var pacer = new BulkPacer(context::nanoTime);
    fetches = new FetchTable(context, barrier, cache, tracker, cryptor, absenceVersions, pacer);
    writes =
        new WriteProposer(context, barrier, proposer, backup, tracker, fetches, absenceVersions);
    stores =
        new StoreQueue(context, proposer, cache, tracker, cryptor, writes, absenceVersions, pacer);
  }

  public OperationTracker getTracker() {
    return tracker;
  }

  public MissedBlocks getMissedBlocks() {
    return fetches.getMisses();
  }

  public WaitingWrites getWaitingWrites() {
    return stores;
  }

  /**
   * Must precede the first operation.
   *
   * @param ownerTest decides, once the leader serves, whether a client's operation may run
   * @param writeListener gets each applied store and delete, in the order of the log
   */
  public void connectSplits(
      Predicate<Operation> ownerTest, BiConsumer<Operation.Write, Result> writeListener) {
    isOwner = ownerTest;
    writes.setWriteListener(writeListener);
  }

  /** Until {@link #beginServing}, an operation waits, up to its timeout. */
  public void submit(Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    PendingOperation pending = tracker.trackOperation(operation, callback, submissionNanos);
    pending.isFromClient = true;
    admitOperation(pending);
  }

  /** Like {@link #submit}, but also for a record that the shard does not own. */
  public void submitOwnOperation(Operation operation, Consumer<Outcome> callback) {
    admitOperation(tracker.trackOperation(operation, callback, context.nanoTime()));
  }

  /** Like {@link #submitOwnOperation}, but the record keeps {@code version}, which is not zero. */
  public void importRecord(Operation.Store store, long version, Consumer<Outcome> callback) {
    if (version == 0) {
      throw new IllegalArgumentException("version 0 denotes an absent record");
    }
    PendingOperation pending = tracker.trackOperation(store, callback, context.nanoTime());
    pending.importedVersion = version;
    admitOperation(pending);
  }

  private void admitOperation(PendingOperation pending) {
    if (isServing && earlyOperations.isEmpty()) {
      dispatchOperation(pending);
      return;
    }
    while (!earlyOperations.isEmpty() && earlyOperations.element().isFinished()) {
      earlyOperations.remove();
    }
    earlyOperations.add(pending);
  }

  /** Dispatches the early operations, one slice per task. Later ones queue behind them. */
  public void beginServing() {
    isServing = true;
    for (int count = 0; count < EARLY_OPERATIONS_PER_SLICE && !earlyOperations.isEmpty(); count++) {
      PendingOperation pending = earlyOperations.remove();
      if (!pending.isFinished()) {
        dispatchOperation(pending);
      }
    }
    if (!earlyOperations.isEmpty()) {
      context.execute(this::beginServing);
    }
  }

  private void dispatchOperation(PendingOperation pending) {
    if (pending.isFromClient && !isOwner.test(pending.operation)) {
      tracker.abandonOperation(pending, Outcome.RefusalCause.WRONG_SHARD);
      return;
    }
    switch (pending.operation) {
      case Operation.Fetch _ -> fetches.addFetch(pending);
      case Operation.Store store -> stores.addStore(pending, store);
      case Operation.Delete delete -> writes.addDelete(pending, delete);
    }
  }
}
