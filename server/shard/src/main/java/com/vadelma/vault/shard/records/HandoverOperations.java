package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the fetches, stores and deletes of a split. They take the path of clients' operations, so
 * providers see the same rounds, cover and delays. Each callback is an event of its own.
 */
public final class HandoverOperations {
  private final LeaderContext context;
  private final RecordService records;
  private final OperationTracker tracker;
  private final Proposer proposer;
  private final DirectoryBackup backup;
  private final Function<Operation, Outcome.@Nullable RefusalCause> findRefusalCause;

  /** {@code findRefusalCause} is the leader's admission check, without that of ownership. */
  public HandoverOperations(
      LeaderContext context,
      RecordService records,
      Proposer proposer,
      DirectoryBackup backup,
      Function<Operation, Outcome.@Nullable RefusalCause> findRefusalCause) {
    this.context = context;
    this.records = records;
    this.proposer = proposer;
    this.backup = backup;
    this.findRefusalCause = findRefusalCause;
    tracker = records.getTracker();
  }

  public void submitOperation(Operation operation, Consumer<Outcome> callback) {
    admitOperation(operation, callback, records::dispatchOperation);
  }

  /** Stores a record under {@code version}, which must not be its current one. */
  public void importRecord(Operation.Store store, long version, Consumer<Outcome> callback) {
    admitOperation(
        store, callback, pending -> records.getStores().addStore(pending, store, version));
  }

  private void admitOperation(
      Operation operation, Consumer<Outcome> callback, Consumer<PendingOperation> dispatcher) {
    Consumer<Outcome> deferred = outcome -> context.executeInBatch(() -> callback.accept(outcome));
    Outcome.RefusalCause cause = findRefusalCause.apply(operation);
    if (cause == null) {
      dispatcher.accept(tracker.trackOperation(operation, deferred, context.nanoTime()));
    } else {
      deferred.accept(new Outcome.Refused(cause));
    }
  }

  /** Runs a client's operation if this shard {@code isOwner} of its record, or else refuses it. */
  public void dispatchOperation(PendingOperation pending, Predicate<Operation> isOwner) {
    if (isOwner.test(pending.operation)) {
      records.dispatchOperation(pending);
    } else {
      tracker.abandonOperation(pending, Outcome.RefusalCause.WRONG_SHARD);
    }
  }

  public boolean hasPendingWrite(HashClass hashClass) {
    return !tracker
        .listOperations(
            operation ->
                operation instanceof Operation.Write && hashClass.containsTag(operation.tag()))
        .isEmpty();
  }

  /** Ends the operations in progress on {@code hashClass}. */
  public void abandonOperations(HashClass hashClass) {
    tracker
        .listOperations(operation -> hashClass.containsTag(operation.tag()))
        .forEach(pending -> tracker.abandonOperation(pending, Outcome.RefusalCause.WRONG_SHARD));
  }

  /** Runs {@code action} once {@code commands}, and all that were enqueued before, are applied. */
  public void commitCommands(List<? extends Command> commands, Runnable action) {
    commands.forEach(proposer::enqueueCommand);
    // No store has version ABSENT, so this command only marks a position in the log.
    proposer.enqueueCommand(
        new Command.AbortStore(Precondition.ABSENT), _ -> context.execute(action));
  }

  /**
   * Runs {@code action} once everything applied so far would survive a recovery, or its loss by one
   * provider would be reported.
   */
  public void awaitBackup(Runnable action) {
    backup.awaitProvenBackup(() -> context.execute(action));
  }
}
