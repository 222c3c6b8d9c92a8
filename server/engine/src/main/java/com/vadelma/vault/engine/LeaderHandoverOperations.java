package com.vadelma.vault.engine;

import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.records.OperationTracker;
import com.vadelma.vault.engine.split.HandoverOperations;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.List;
import java.util.function.Consumer;

/** Runs a split's operations on one leader. */
record LeaderHandoverOperations(Leader leader, LeaderContext context, OperationTracker tracker)
    implements HandoverOperations {
  @Override
  public void submitOperation(Operation operation, Consumer<Outcome> callback) {
    leader.submitOwnOperation(operation, deferCallback(callback));
  }

  @Override
  public void importRecord(Operation.Store store, long version, Consumer<Outcome> callback) {
    leader.importRecord(store, version, deferCallback(callback));
  }

  private Consumer<Outcome> deferCallback(Consumer<Outcome> callback) {
    return outcome -> context.execute(() -> callback.accept(outcome));
  }

  @Override
  public boolean hasPendingWrite(HashClass hashClass) {
    return tracker.hasOperation(
        operation ->
            operation instanceof Operation.Write && hashClass.containsTag(operation.tag()));
  }

  @Override
  public void abandonOperations(HashClass hashClass) {
    tracker.abandonOperations(
        operation -> hashClass.containsTag(operation.tag()), Outcome.RefusalCause.WRONG_SHARD);
  }

  @Override
  public void commitCommands(List<? extends Command.SplitCommand> commands, Runnable action) {
    leader.commitCommands(commands, action);
  }

  @Override
  public void awaitProvenBackup(Runnable action) {
    leader.awaitProvenBackup(action);
  }

  @Override
  public long getReturnedSlotCount() {
    return leader.getReturnedSlotCount();
  }
}
