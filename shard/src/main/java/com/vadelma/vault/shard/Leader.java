package com.vadelma.vault.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.Outcome.RefusalCause;
import com.vadelma.vault.shard.ShardStatus.LeaderStatus;
import com.vadelma.vault.shard.ShardStatus.NodeStatus;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one shard for one epoch. All its state is in memory and is discarded when it stops.
 *
 * <pre>
 * BEGINNING -> CHECKING  the epoch's first entry is applied, and with it all earlier entries
 * CHECKING  -> SERVING   the keyring is complete and the providers hold nothing unknown
 * any       -> stopped   leadership or a log entry is lost
 * </pre>
 *
 * Operations that arrive before it serves wait, up to their timeout.
 */
final class Leader {
  private static final long FAST_TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final long SLOW_TICK_NANOS = MILLISECONDS.toNanos(500);
  private static final int MAX_PENDING_OPERATIONS = 32_768;

  private enum Phase {
    BEGINNING,
    CHECKING,
    SERVING
  }

  private final LeaderContext context;
  private final LeaderParts parts;
  private final RoundScheduler rounds;
  private final Runnable onFailure;
  private final ArrayDeque<PendingOperation> earlyOperations = new ArrayDeque<>();
  private Phase phase = Phase.BEGINNING;

  /** {@code onFailure} must stop this leader; another may start in the same term. */
  Leader(
      ShardEnvironment environment,
      Directory directory,
      BackupTail backupTail,
      ReplicatedLog log,
      long term,
      Runnable onFailure) {
    this.onFailure = onFailure;
    context = new LeaderContext(environment, directory, backupTail);
    parts = new LeaderParts(context, new Proposer(context, log, term, onFailure));
    rounds = new RoundScheduler(context, parts);
  }

  void start() {
    context.environment.observer().onLeaderStarted(context.environment.shard());
    context.setAfterEvent(this::advance);
    context.runEvent(() -> context.repeat(FAST_TICK_NANOS, this::runFastTick));
  }

  void stop() {
    context.deactivate();
    parts.tracker.abandonAll(RefusalCause.NOT_LEADER);
  }

  /** Runs {@code event}, then whatever work it has made possible. */
  void runEvent(Runnable event) {
    context.runEvent(event);
  }

  /** {@code results} is null if the directory ignored the entry. */
  void onEntryApplied(LogEntry entry, @Nullable List<Result> results) {
    boolean own = entry.epoch() == context.epoch;
    if (own && results != null) {
      phase = phase == Phase.BEGINNING ? Phase.CHECKING : phase;
      parts.backup.onEntryApplied(entry);
      context.runEvent(() -> parts.proposer.onEntryApplied(results));
    } else if (own || (results != null && phase != Phase.BEGINNING)) {
      onFailure.run();
    }
  }

  void submit(Operation operation, Consumer<Outcome> callback) {
    RefusalCause cause = findRefusalCause(operation);
    if (cause != null) {
      callback.accept(new Outcome.Refused(cause));
    } else if (phase == Phase.SERVING) {
      dispatchOperation(
          parts.tracker.track(
              operation,
              context.isEnabled(Mechanism.WRITE_ORDER_SWEEP)
                  ? callback
                  : EagerDeletion.watchPage(context, parts, operation.tag()).andThen(callback)));
    } else {
      earlyOperations.add(parts.tracker.track(operation, callback));
    }
  }

  private void dispatchOperation(PendingOperation pending) {
    switch (pending.operation) {
      case Operation.Fetch fetch -> parts.fetches.addFetch(pending, fetch);
      case Operation.Store store -> parts.stores.addStore(pending, store);
      case Operation.Delete delete ->
          context.barrier.await(
              () -> parts.backup.admitDelete(() -> proposeDelete(pending, delete)));
    }
  }

  private void proposeDelete(PendingOperation pending, Operation.Delete delete) {
    if (pending.finished) {
      return;
    }
    parts.writes.proposeWrite(
        pending,
        Precondition.ABSENT,
        new Command.Delete(delete.tag(), delete.precondition(), delete.idempotencyKey()),
        result -> {
          if (result.status() != Result.Status.DELETED) {
            parts.tracker.finish(pending, result);
            return;
          }
          if (!result.repeated()) {
            parts.fetches.onRecordChanged(delete.tag(), null);
          }
          parts.awaitBackup(() -> parts.tracker.finish(pending, result));
        });
  }

  private void advance() {
    if (phase == Phase.CHECKING) {
      parts.inventory.listUnverifiedNodes();
      if (parts.inventory.hasCheckedProviders() && hasAllKeys()) {
        beginServing();
      }
    }
    if (phase == Phase.SERVING && !parts.inventory.hasFoundUnknownExtent()) {
      context.barrier.releaseWaiters();
      parts.committer.bypassStalledRounds(parts.allocator);
      rounds.sendDueRounds();
    }
    parts.proposer.proposeEntries();
  }

  private boolean hasAllKeys() {
    int generation = context.environment.keyring().get().getNewestGeneration();
    return context.pages.getExtents().stream()
        .allMatch(extent -> extent.getKeyGeneration() <= generation);
  }

  private void beginServing() {
    phase = Phase.SERVING;
    parts.padPool.updateTargetSize(parts.sweeper.getAllowedPages());
    parts.padPool.loadPads();
    parts.retirement.beginRefill();
    parts.backup.start();
    context.repeat(SLOW_TICK_NANOS, this::runSlowTick);
    context.repeat(Inventory.LISTING_PERIOD_NANOS, parts.inventory::listNodes);
    earlyOperations.stream().filter(pending -> !pending.finished).forEach(this::dispatchOperation);
    earlyOperations.clear();
  }

  private void runFastTick() {
    parts.nodes.refreshMembership();
    context.barrier.expediteCommit();
    if (phase != Phase.BEGINNING) {
      parts.nodes.probeSilentNodes();
    }
    RefusalCause outage = findOutage();
    if (outage == RefusalCause.PROVIDER_UNAVAILABLE || outage == RefusalCause.RECOVERY_REQUIRED) {
      parts.tracker.abandonUnproposed(outage);
    }
    parts.tracker.abandonStalled(diagnoseStall());
    earlyOperations.removeIf(pending -> pending.finished);
    if (phase == Phase.SERVING && outage == null) {
      parts.inventory.listUnverifiedNodes();
      parts.retirement.refuseBlockedFetches();
      parts.sweeper.updateBudget(parts.tracker.hasRecentArrival());
      parts.sweeper.releaseExtents();
    }
  }

  private void runSlowTick() {
    parts.keys.forgetRetiredKeys();
    if (findOutage() != null) {
      return;
    }
    parts.keys.forgetSpentSeeds(context.pages);
    parts.retirement.scheduleRetries();
    parts.repairer.startRepairs();
    parts.sweeper.findUrgentExtents();
    parts.allocator.abandonExtents(parts.sweeper.getLastUrgentExtent());
    parts.pool.flushEntriesThrough(parts.sweeper.findLastOverdueExtent());
  }

  /** Returns why every operation is refused now, if it is. */
  private @Nullable RefusalCause findOutage() {
    if (parts.inventory.hasFoundUnknownExtent()) {
      return parts.inventory.isRecoveryRequired()
          ? RefusalCause.RECOVERY_REQUIRED
          : RefusalCause.NO_QUORUM;
    }
    if (!parts.nodes.getUnreachableProviders().isEmpty()) {
      return RefusalCause.PROVIDER_UNAVAILABLE;
    }
    return parts.proposer.isStalledFor(OperationTracker.TIMEOUT_NANOS)
        ? RefusalCause.NO_QUORUM
        : null;
  }

  private @Nullable RefusalCause findRefusalCause(Operation operation) {
    RefusalCause outage = findOutage();
    if (outage != null) {
      return outage;
    }
    if (operation instanceof Operation.Store && parts.sweeper.isSpaceLow()) {
      return RefusalCause.DISK_FULL;
    }
    if (!(operation instanceof Operation.Fetch) && !parts.nodes.isWritable()) {
      return parts.nodes.isSpaceLow() ? RefusalCause.DISK_FULL : RefusalCause.PROVIDER_UNAVAILABLE;
    }
    return parts.tracker.size() >= MAX_PENDING_OPERATIONS ? RefusalCause.OVERLOADED : null;
  }

  private RefusalCause diagnoseStall() {
    if (parts.proposer.isStalledFor(OperationTracker.TIMEOUT_NANOS / 2)) {
      return RefusalCause.NO_QUORUM;
    }
    return phase == Phase.SERVING && parts.nodes.isWritable()
        ? RefusalCause.OVERLOADED
        : RefusalCause.PROVIDER_UNAVAILABLE;
  }

  LeaderStatus getStatus() {
    RefusalCause cause = findOutage();
    if (cause == null
        && (phase != Phase.SERVING
            || parts.padPool.getAvailablePages() <= 0
            || parts.backup.isInterrupted())) {
      cause = phase == Phase.BEGINNING ? RefusalCause.NO_QUORUM : RefusalCause.PROVIDER_UNAVAILABLE;
    }
    Int2IntMap extentCounts = parts.inventory.countExtentsByNode();
    List<NodeStatus> nodes =
        parts.nodes.getNodes().stream()
            .map(
                node ->
                    new NodeStatus(
                        node.member.name(),
                        node.reachable && node.verified,
                        node.isLowOnSpace(),
                        extentCounts.get(node.getId()) + parts.backup.countExtentsOn(node)))
            .toList();
    return new LeaderStatus(
        cause,
        parts.nodes.getUnreachableProviders(),
        parts.padPool.size(),
        parts.pool.size(),
        Math.max(0, parts.sweeper.getBacklog()),
        parts.copyChecker.countBacklog(),
        parts.backup.countBacklog(),
        nodes);
  }
}
