package com.vadelma.vault.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardStatus.LeaderStatus;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.ProviderHealth;
import com.vadelma.vault.shard.records.HandoverOperations;
import com.vadelma.vault.shard.records.OperationTracker;
import com.vadelma.vault.shard.records.PendingOperation;
import com.vadelma.vault.shard.records.PoolReplicator;
import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.rounds.DeferredShares;
import com.vadelma.vault.shard.rounds.RoundScheduler;
import com.vadelma.vault.shard.split.SplitService;
import com.vadelma.vault.shard.store.backup.BackupTail;
import com.vadelma.vault.shard.store.pages.PageStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one shard for one epoch. All its state is in memory and is discarded when it stops.
 *
 * <pre>
 * BEGINNING -> CHECKING  the epoch's first log entry is applied, and with it all earlier ones
 * CHECKING  -> SERVING   the keyring is complete and the providers hold nothing unknown
 * any       -> STOPPED   leadership or a log entry is lost
 * </pre>
 *
 * Operations that arrive before it serves wait, up to their timeout.
 */
final class Leader {
  private static final long FAST_TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final long SLOW_TICK_NANOS = MILLISECONDS.toNanos(500);
  private static final int MAX_PENDING_OPERATIONS = 32_768;

  /** As many as one task of {@link ShardReplica} submits, so that the queue cannot keep growing. */
  private static final int EARLY_OPERATIONS_PER_SLICE = ShardReplica.MAX_DRAINED_SUBMISSIONS;

  private enum Phase implements Invariants.State<Phase> {
    BEGINNING,
    CHECKING,
    SERVING,
    STOPPED;

    @Override
    public boolean canPrecede(Phase next) {
      return switch (this) {
        case BEGINNING -> next == CHECKING || next == STOPPED;
        case CHECKING -> next == SERVING || next == STOPPED;
        case SERVING -> next == STOPPED;
        case STOPPED -> false;
      };
    }
  }

  private final LeaderContext context;
  private final Proposer proposer;
  private final PageStore store;
  private final ProviderHealth providers;
  private final RecordService records;
  private final OperationTracker tracker;
  private final RoundScheduler rounds;
  private final SplitService splits;
  private final Runnable onFailure;
  private final long startTerm;
  private final ArrayDeque<PendingOperation> earlyOperations = new ArrayDeque<>();
  private Phase phase = Phase.BEGINNING;
  private long inheritedWindowRemovalCount;

  /** Creates a leader. {@code onFailure} must stop it, and may start another in the same term. */
  Leader(
      ShardEnvironment environment,
      SplitEnvironment splitEnvironment,
      Directory directory,
      BackupTail backupTail,
      PoolReplicator poolReplicator,
      ReplicatedLog log,
      long term,
      Runnable onFailure) {
    this.onFailure = onFailure;
    startTerm = log.getStartTerm();
    Mechanisms mechanisms = environment.mechanisms();
    context = environment.createLeaderContext(directory);
    proposer = new Proposer(context, log, term, onFailure);
    var deferredShares = new DeferredShares(context.random, context::nanoTime);
    store =
        new PageStore(
            context,
            environment.createStoreEnvironment(),
            mechanisms,
            proposer,
            backupTail,
            directory::createBackupSnapshot,
            deferredShares);
    providers = store.getProviders();
    records =
        new RecordService(
            context,
            mechanisms,
            directory,
            environment.cache(),
            () -> new RecordLocator(environment.keyring().get()),
            proposer,
            store.getBackup(),
            poolReplicator.getCopy(),
            () -> {
              poolReplicator.dropCopy();
              onFailure.run();
            });
    tracker = records.getTracker();
    splits = new SplitService(context, directory, splitEnvironment, createHandoverOperations());
    rounds =
        new RoundScheduler(context, mechanisms.createPlanner(), store, records, deferredShares);
  }

  private HandoverOperations createHandoverOperations() {
    return new HandoverOperations(
        context, records, proposer, store.getBackup(), this::findRefusalCause);
  }

  /** Returns null until this leader serves. */
  @Nullable SplitService findSplitService() {
    return phase == Phase.SERVING ? splits : null;
  }

  void start() {
    context.observer.onLeaderStarted(context.shard);
    context.setAfterEvent(this::startPendingWork);
    context.runEvent(() -> context.runPeriodically(FAST_TICK_NANOS, this::runFastTick));
  }

  void stop() {
    enterPhase(Phase.STOPPED);
    context.deactivate();
    records.getPool().close();
    tracker.abandonAll(RefusalCause.NOT_LEADER);
  }

  CompletableFuture<Boolean> prepareTransfer(Scheduler scheduler) {
    rounds.setTransferring(true);
    return new TransferPreparation(context, records).start(scheduler);
  }

  void finishTransfer() {
    rounds.setTransferring(false);
  }

  private void enterPhase(Phase next) {
    phase = Invariants.checkTransition("a leader", phase, next);
  }

  /** Runs {@code event}, then whatever work it has made possible. */
  void runEvent(Runnable event) {
    context.runEvent(event);
  }

  /**
   * Delivers the results of this leader's log entry, or stops the leader if that one was ignored or
   * another leader's took effect. {@code results} is null for an ignored log entry.
   */
  void onLogEntryApplied(LogEntry logEntry, @Nullable List<Result> results) {
    boolean isOwn = logEntry.epoch() == context.epoch;
    if (isOwn && results != null) {
      if (phase == Phase.BEGINNING) {
        enterPhase(Phase.CHECKING);
      }
      for (Command command : logEntry.commands()) {
        if (command instanceof Command.Store applied) {
          records.prefetchRecord(applied.tag());
        }
      }
      store.onLogEntryApplied(logEntry);
      splits.onCommandsApplied(logEntry.commands(), results);
      proposer.onLogEntryApplied(results);
      records.getInheritance().onCommandsApplied(logEntry.commands(), results);
      if (isServing()) {
        context.barrier.releaseWaiters();
      }
      // Leaves the next round to another task, behind those that hand over these answers.
      context.execute(() -> {});
    } else if (isOwn || (results != null && phase != Phase.BEGINNING)) {
      onFailure.run();
    }
  }

  void prefetchRecord(RecordTag tag) {
    records.prefetchRecord(tag);
  }

  void submit(Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    RefusalCause cause = findRefusalCause(operation);
    if (cause != null) {
      callback.accept(new Outcome.Refused(cause));
    } else if (phase == Phase.SERVING && earlyOperations.isEmpty()) {
      splits.dispatchOperation(tracker.trackOperation(operation, callback, submissionNanos));
    } else {
      earlyOperations.add(tracker.trackOperation(operation, callback, submissionNanos));
    }
  }

  private void startPendingWork() {
    if (phase == Phase.CHECKING && store.checkProviders(startTerm)) {
      beginServing();
    }
    if (isServing()) {
      context.barrier.releaseWaiters();
      store.prepareWrites();
      rounds.sendDueRequests();
    }
    proposer.proposeLogEntries();
  }

  private boolean isServing() {
    return phase == Phase.SERVING && !store.hasFoundUnknownExtent();
  }

  private void beginServing() {
    enterPhase(Phase.SERVING);
    store.loadPads();
    inheritedWindowRemovalCount = context.pages.getWindowRemovalCount();
    records.getRetiredPages().beginRefill();
    store.startBackup();
    context.runPeriodically(SLOW_TICK_NANOS, this::runSlowTick);
    store.startPeriodicListings();
    dispatchEarlyOperations();
  }

  /** Dispatches one slice per task. Later operations queue behind them. */
  private void dispatchEarlyOperations() {
    for (int count = 0; count < EARLY_OPERATIONS_PER_SLICE && !earlyOperations.isEmpty(); count++) {
      PendingOperation pending = earlyOperations.remove();
      if (!pending.isFinished()) {
        splits.dispatchOperation(pending);
      }
    }
    if (!earlyOperations.isEmpty()) {
      context.execute(this::dispatchEarlyOperations);
    }
  }

  private void runFastTick() {
    store.refreshMembership();

    if (phase != Phase.BEGINNING) {
      store.probeSilentNodes();
    }
    RefusalCause outage = findOutage();
    if (outage == RefusalCause.PROVIDER_UNAVAILABLE || outage == RefusalCause.RECOVERY_REQUIRED) {
      tracker.abandonUnproposed(outage);
    }
    tracker.abandonStalled(diagnoseStall());
    earlyOperations.removeIf(PendingOperation::isFinished);
    if (phase == Phase.SERVING && outage == null) {
      store.maintainSpace(tracker.hasRecentArrival());
      // Any other release would make the refill skip pages, and so show that they are dead.
      if (records.getInheritance().isRefilling()) {
        store.getLog().releaseExtentsOutsideRefill(inheritedWindowRemovalCount);
      } else {
        store.releaseExtents();
      }
      records.getRetiredPages().refuseBlockedFetches();
      splits.runTick();
    }
  }

  private void runSlowTick() {
    store.forgetSecrets();
    if (findOutage() == null) {
      records.getRetiredPages().scheduleRetries();
      store.maintainExtents();
      rounds.vacateExtents();
      records
          .getPool()
          .rewriteEntriesThrough(store.findLastExtentToRewrite(), store::isOutdatedLogPage);
    }
  }

  /** Returns why every operation is refused now, if it is. */
  private @Nullable RefusalCause findOutage() {
    if (store.hasFoundUnknownExtent()) {
      return store.isRecoveryRequired() ? RefusalCause.RECOVERY_REQUIRED : RefusalCause.NO_QUORUM;
    }
    if (!providers.getUnreachableProviders().isEmpty()) {
      return RefusalCause.PROVIDER_UNAVAILABLE;
    }
    return proposer.isStalledFor(OperationTracker.TIMEOUT_NANOS) ? RefusalCause.NO_QUORUM : null;
  }

  private @Nullable RefusalCause findRefusalCause(Operation operation) {
    RefusalCause outage = findOutage();
    if (outage != null) {
      return outage;
    }
    if (operation instanceof Operation.Store && store.getSweeper().isSpaceLow()) {
      return RefusalCause.DISK_FULL;
    }
    if (!(operation instanceof Operation.Fetch) && !providers.isWritable()) {
      return providers.isSpaceLow() ? RefusalCause.DISK_FULL : RefusalCause.PROVIDER_UNAVAILABLE;
    }
    return tracker.size() >= MAX_PENDING_OPERATIONS ? RefusalCause.OVERLOADED : null;
  }

  private RefusalCause diagnoseStall() {
    if (proposer.isStalledFor(OperationTracker.TIMEOUT_NANOS / 2)) {
      return RefusalCause.NO_QUORUM;
    }
    return phase == Phase.SERVING && providers.isWritable()
        ? RefusalCause.OVERLOADED
        : RefusalCause.PROVIDER_UNAVAILABLE;
  }

  void checkMaintainedState() {
    store.checkMaintainedState();
  }

  boolean mayBackupNeedOlderKeys() {
    return store.mayBackupNeedOlderKeys();
  }

  LeaderStatus getStatus() {
    RefusalCause cause = findOutage();
    if (cause == null && (phase != Phase.SERVING || !store.isReady())) {
      cause = phase == Phase.BEGINNING ? RefusalCause.NO_QUORUM : RefusalCause.PROVIDER_UNAVAILABLE;
    }
    if (cause == null && store.getSweeper().isSpaceLow()) {
      cause = RefusalCause.DISK_FULL;
    }
    return store.getStatus(cause, records.getPool().size());
  }
}
