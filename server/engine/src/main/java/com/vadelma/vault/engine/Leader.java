package com.vadelma.vault.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.backup.BackedUpState;
import com.vadelma.vault.engine.backup.LeaderBackupHost;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.Barrier;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.core.ShardCreation;
import com.vadelma.vault.engine.failover.CacheReplicator;
import com.vadelma.vault.engine.records.OperationTracker;
import com.vadelma.vault.engine.records.RecordService;
import com.vadelma.vault.engine.refresh.GrowthLimit;
import com.vadelma.vault.engine.split.SplitService;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.backup.BackupTail;
import com.vadelma.vault.storage.backup.BackupWriter;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one shard for one epoch. All its state is in memory, and all but the cache is discarded
 * when it stops.
 *
 * <pre>
 * BEGINNING -> CHECKING  the epoch's first log entry is applied, and with it all earlier ones
 * CHECKING  -> CREATING  the providers hold nothing that the directory does not know
 * CREATING  -> SERVING   the shard has its first arrays, and a recovered one its first full backup
 * </pre>
 *
 * Operations that arrive before it serves wait, up to their timeout.
 */
final class Leader implements RecordImporter {
  private static final long TIMEOUT_CHECK_NANOS = MILLISECONDS.toNanos(50);
  private static final long SPACE_CHECK_NANOS = MILLISECONDS.toNanos(200);

  /**
   * An operation that is not proposed this long into a transfer starts again at the next leader.
   */
  private static final long TRANSFER_GRACE_NANOS = MILLISECONDS.toNanos(40);

  private static final int MAX_PENDING_OPERATIONS = 32_768;

  private enum Phase {
    BEGINNING,
    CHECKING,
    CREATING,
    SERVING
  }

  private final EngineEnvironment environment;
  private final ShardDirectory directory;
  private final LeaderContext context;
  private final Barrier barrier = new Barrier();
  private final CacheReplicator replicator;
  private final BlockCache cache;
  private final Proposer proposer;
  private final ShardStorage storage;
  private final BackupTail tail;
  private final BackupWriter backup;
  private final ReplicatedLog log;
  private final RecordService records;
  private final OperationTracker tracker;
  private final SplitService splits;
  private final GrowthLimit growthLimit;
  private @Nullable DataPath dataPath;
  private Phase phase = Phase.BEGINNING;
  private boolean hasProposedFormat;
  private long finishedTransferCount;

  /** {@code onFailure} must stop this leader, and may start another in the same term. */
  Leader(
      EngineEnvironment environment,
      SplitEnvironment splitEnvironment,
      BackedUpState state,
      CacheReplicator replicator,
      ReplicatedLog log,
      long term,
      Runnable onFailure) {
    this.environment = environment;
    this.log = log;
    directory = state.directory();
    tail = state.tail();
    this.replicator = replicator;
    cache = replicator.getCache();
    context =
        new LeaderContext(
            environment.shard(),
            environment.settings(),
            directory,
            environment.scheduler(),
            environment.random(),
            environment.keyring(),
            environment.metrics());
    proposer = new Proposer(context, barrier, log, term, onFailure);
    storage =
        new ShardStorage(
            new StorageEnvironment(
                environment.shard(),
                environment.shardCount(),
                context,
                context.random,
                environment.keyring(),
                environment.membership(),
                environment.transport(),
                environment.storageMetrics()),
            environment.readThread(),
            new StorageHost(),
            new LeaderBackupHost(context, proposer, tail, term, environment.snapshotExecutor()));
    backup = storage.getBackup();
    records =
        new RecordService(
            context,
            barrier,
            proposer,
            cache,
            backup,
            environment.backgroundExecutor(),
            environment.random());
    tracker = records.getTracker();
    splits =
        new SplitService(
            context,
            splitEnvironment,
            new LeaderHandoverOperations(this, context, tracker),
            () -> phase == Phase.SERVING && !storage.hasFoundUnknownExtent());
    records.connectSplits(splits::isOwner, splits::onWriteApplied);
    growthLimit =
        new GrowthLimit(
            directory,
            storage,
            environment.membership(),
            () -> Math.ceilDiv(environment.shardCount().getAsInt(), splits.countParts()),
            splits::computeUnreservedFraction);
  }

  SplitService getSplitService() {
    return splits;
  }

  long getReturnedSlotCount() {
    return dataPath == null ? 0 : dataPath.getReturnedSlotCount();
  }

  long getEpoch() {
    return context.epoch;
  }

  boolean hasBegun() {
    return phase != Phase.BEGINNING;
  }

  void start() {
    replicator.startLeading();
    environment.cacheMemory().addLeader();
    context.setPoller(this::startPendingWork);
    context.schedulePeriodically(TIMEOUT_CHECK_NANOS, this::runPeriodicChecks);
    context.schedulePeriodically(SPACE_CHECK_NANOS, growthLimit::updateLimit);
    context.requestPoll();
  }

  void stop() {
    context.deactivate();
    storage.stop();
    if (dataPath != null) {
      dataPath.stop();
    }
    replicator.stopLeading();
    environment.cacheMemory().removeLeader();
    tracker.abandonAll(RefusalCause.NOT_LEADER);
  }

  /** Keeps slow operations, such as large records, from delaying all that wait for a transfer. */
  void prepareTransfer() {
    long expectedCount = finishedTransferCount;
    context.schedule(
        TRANSFER_GRACE_NANOS,
        () -> {
          if (finishedTransferCount == expectedCount) {
            tracker.abandonUnproposed(RefusalCause.NOT_LEADER);
          }
        });
  }

  void finishTransfer() {
    finishedTransferCount++;
  }

  boolean maySlotsReturn() {
    return dataPath != null && dataPath.maySlotsReturn();
  }

  boolean tryAbandonMissingSlots(LongConsumer onApplied) {
    if (phase != Phase.SERVING || storage.hasFoundUnknownExtent()) {
      return false;
    }
    proposer.enqueueCommand(
        new Command.AbandonDamage(),
        result -> onApplied.accept(((CommandResult.DamageAbandoned) result).slotCount()));
    return true;
  }

  /** Delivers the result of this leader's oldest unapplied command. */
  void onCommandApplied(CommandResult result) {
    proposer.onCommandApplied(result);
  }

  /** Follows the results of all commands of one of this leader's log entries. */
  void onLogEntryApplied() {
    backup.onLogEntryApplied();
    proposer.onLogEntryApplied();
    if (phase == Phase.BEGINNING) {
      phase = Phase.CHECKING;
      storage.start();
    }
    context.requestPoll();
  }

  void submit(Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    backup.recordRequest();
    // A child may wait long for its arrays, and its parent serves meanwhile.
    RefusalCause cause =
        splits.isOwner(operation) ? findRefusalCause(operation) : RefusalCause.WRONG_SHARD;
    if (cause == null) {
      records.submit(operation, callback, submissionNanos);
      context.requestPoll();
    } else {
      callback.accept(new Outcome.Refused(cause));
    }
  }

  /** Like {@link #submit}, but also for a record that the shard does not own. */
  void submitOwnOperation(Operation operation, Consumer<Outcome> callback) {
    backup.recordRequest();
    RefusalCause cause = findRefusalCause(operation);
    if (cause == null) {
      records.submitOwnOperation(operation, callback);
      context.requestPoll();
    } else {
      callback.accept(new Outcome.Refused(cause));
    }
  }

  @Override
  public void importRecord(Operation.Store store, long version, Consumer<Outcome> callback) {
    backup.recordRequest();
    RefusalCause cause = context.isActive() ? findRefusalCause(store) : RefusalCause.NOT_LEADER;
    if (cause == null) {
      records.importRecord(store, version, callback);
      context.requestPoll();
    } else {
      callback.accept(new Outcome.Refused(cause));
    }
  }

  @Override
  public void commitCommands(List<? extends Command.SplitCommand> commands, Runnable action) {
    backup.recordRequest();
    commands.forEach(command -> proposer.enqueueCommand(command, _ -> {}));
    // No upload has version 0, so this command only marks a position in the log.
    proposer.enqueueCommand(new Command.AbortUpload(0), _ -> context.execute(action));
    proposer.expediteLogEntry();
  }

  @Override
  public void awaitProvenBackup(Runnable action) {
    backup.recordRequest();
    backup.awaitProvenBackup(() -> context.execute(action));
  }

  private void startPendingWork() {
    if (phase == Phase.CHECKING
        && storage.hasCheckedProviders()
        && !storage.hasFoundUnknownExtent()
        && hasAllKeys()) {
      startDataPath();
    }
    if (dataPath != null && !storage.hasFoundUnknownExtent()) {
      if (phase == Phase.CREATING && directory.isCreated() && !backup.isAwaitingFullBackup()) {
        phase = Phase.SERVING;
        growthLimit.updateLimit();
        records.beginServing();
      }
      boolean hasRequests = tracker.size() > 0;
      barrier.releaseWaiters();
      dataPath.poll(tracker.getArrivalCount(), hasRequests);
    } else if (proposer.hasQueuedWork()) {
      proposer.expediteLogEntry();
    }
    proposer.proposeLogEntries();
  }

  /** The last leader may have learned of a key generation before this gateway. */
  private boolean hasAllKeys() {
    Set<Integer> missingGenerations = new HashSet<>();
    directory.forEachArray(array -> missingGenerations.add(array.name().keyGeneration()));
    directory.listLogExtents().forEach(log -> missingGenerations.add(log.name().keyGeneration()));
    missingGenerations.removeAll(context.getKeyring().getGenerations());
    return missingGenerations.isEmpty();
  }

  private void startDataPath() {
    if (directory.getFormat() == null) {
      proposeFormat();
      return;
    }
    phase = Phase.CREATING;
    backup.start();
    resizeCache();
    dataPath = new DataPath(context, barrier, proposer, storage, environment, replicator, records);
    dataPath.start();
  }

  private void proposeFormat() {
    OptionalInt reservedBlockCount = splits.findReservedBlockCount();
    if (!hasProposedFormat && reservedBlockCount.isPresent()) {
      hasProposedFormat = true;
      proposer.enqueueCommand(
          ShardCreation.createFormat(
              context.shard,
              context.settings,
              environment.membership().get(),
              reservedBlockCount.getAsInt()),
          _ -> {});
    }
  }

  private void resizeCache() {
    cache.setCapacityBytes(
        environment.cacheMemory().getFairShareBytes(BlockCache.weighShard(directory)));
  }

  private void runPeriodicChecks() {
    resizeCache();
    if (dataPath != null) {
      dataPath.getMonitor().sampleProgress();
    }
    splits.runPeriodicCheck();
    RefusalCause outage = findOutage();
    if (outage == RefusalCause.PROVIDER_UNAVAILABLE || outage == RefusalCause.RECOVERY_REQUIRED) {
      tracker.abandonUnproposed(outage);
    }
    tracker.abandonStalled(diagnoseStall());
    if (tracker.size() == 0) {
      barrier.clearWaiters();
    }
  }

  /** Returns why every operation is refused now, if it is. */
  private @Nullable RefusalCause findOutage() {
    if (storage.hasFoundUnknownExtent()) {
      return storage.isRecoveryRequired() ? RefusalCause.RECOVERY_REQUIRED : RefusalCause.NO_QUORUM;
    }
    if (!storage.getUnreachableProviders().isEmpty()) {
      return RefusalCause.PROVIDER_UNAVAILABLE;
    }
    return proposer.isStalledFor(OperationTracker.TIMEOUT_NANOS) ? RefusalCause.NO_QUORUM : null;
  }

  private @Nullable RefusalCause findRefusalCause(Operation operation) {
    RefusalCause outage = findOutage();
    if (outage != null) {
      return outage;
    }
    if (operation instanceof Operation.Store store && phase == Phase.SERVING) {
      // The space of a child's copy was checked when its split was accepted.
      if (isFull() || (splits.isActive() && !growthLimit.admitsStore(store))) {
        return RefusalCause.DISK_FULL;
      }
      if (!storage.mayBecomeWritable()) {
        return RefusalCause.PROVIDER_UNAVAILABLE;
      }
    }
    return tracker.size() >= MAX_PENDING_OPERATIONS ? RefusalCause.OVERLOADED : null;
  }

  private boolean isFull() {
    return storage.isSpaceLow() || directory.getBlockCount() > ShardCreation.MAX_ADMITTED_BLOCKS;
  }

  private RefusalCause diagnoseStall() {
    if (proposer.isStalledFor(OperationTracker.TIMEOUT_NANOS / 2)) {
      return RefusalCause.NO_QUORUM;
    }
    return phase == Phase.SERVING && storage.isWritable()
        ? RefusalCause.OVERLOADED
        : RefusalCause.PROVIDER_UNAVAILABLE;
  }

  /** Routers repeat the operations that time out in a transfer until this has ended. */
  private boolean isStarting() {
    return phase != Phase.SERVING
        || (dataPath != null
            && dataPath.isAwaitingFirstLogExtent()
            && storage.mayBecomeWritable()
            && !isFull());
  }

  ShardStatus.LeaderStatus getStatus() {
    RefusalCause cause = findOutage();
    // An inactive child has no clients, and gets its arrays only when its handover starts.
    if (cause == null && isStarting() && splits.isActive()) {
      cause = phase == Phase.BEGINNING ? RefusalCause.NO_QUORUM : RefusalCause.PROVIDER_UNAVAILABLE;
    }
    if (cause == null && (isFull() || (splits.isActive() && !growthLimit.admitsBlocks(1)))) {
      cause = RefusalCause.DISK_FULL;
    }
    List<ShardStorage.NodeReport> nodes = storage.listNodes();
    return new ShardStatus.LeaderStatus(
        cause,
        storage.getUnreachableProviders(),
        dataPath == null ? 0 : dataPath.countReadyLogCells(),
        storage.countDegradedExtents(),
        backup.countBacklog(),
        nodes.stream()
            .map(
                node ->
                    new ShardStatus.NodeStatus(
                        node.name(), node.reachable(), node.lowSpace(), node.extentCount()))
            .toList(),
        new ShardStatus.WriteFaults(
            storage.getUnwritableProviders(),
            nodes.stream()
                .filter(ShardStorage.NodeReport::rejectsWrites)
                .map(ShardStorage.NodeReport::name)
                .toList(),
            backup.isBlocked() || backup.isProofOverdue(),
            dataPath != null && dataPath.getMonitor().areRoundsStalled()),
        growthLimit.getMinSpareRatio(),
        tail.getPosition(),
        dataPath == null
            ? null
            : dataPath.getMonitor().createStatus(growthLimit.listRequiredBytes()));
  }

  private final class StorageHost implements ShardStorage.Host {
    @Override
    public long getBarrierTicket() {
      return barrier.getLastTicket();
    }

    @Override
    public void onProviderReplied(int provider, long ticket) {
      barrier.onProviderReplied(provider, ticket);
      context.requestPoll();
    }

    @Override
    public void awaitBarrier(Runnable action) {
      proposer.awaitCommit(action);
    }

    @Override
    public boolean mayHaveRestarted() {
      return !tail.hasConfirmationAfter(log.getStartTerm());
    }

    @Override
    public long getNextExtentCounter() {
      return directory.getNextExtentCounter();
    }

    @Override
    public boolean isReferenced(long epoch, long counter) {
      return directory.isReferenced(epoch, counter);
    }

    @Override
    public void forEachArray(Consumer<StoredArray> action) {
      directory.forEachArray(action);
    }

    @Override
    public List<LogExtent> listLogExtents() {
      return directory.listLogExtents();
    }

    @Override
    public List<RetainedLog> listWrittenLogs() {
      return directory.listWrittenLogs();
    }

    @Override
    public boolean isSuperseded(long counter) {
      return directory.getDamage().isSuperseded(counter);
    }

    @Override
    public boolean isKeptForReturnedSlots(long counter) {
      return directory.getDamage().isKeptForReturnedSlots(counter);
    }
  }
}
