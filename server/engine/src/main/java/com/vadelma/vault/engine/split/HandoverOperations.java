package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a split needs from a serving leader. Its operations take the path of clients' operations,
 * without the check of ownership, so providers see only their volume.
 *
 * <p>Used on the shard thread only. Each callback is an event of its own, and none runs after the
 * leader has stopped.
 */
public interface HandoverOperations {
  void submitOperation(Operation operation, Consumer<Outcome> callback);

  /**
   * Runs {@code store} under {@code version}.
   *
   * @param version not zero, and not that of another unfinished import, since it names the upload
   */
  void importRecord(Operation.Store store, long version, Consumer<Outcome> callback);

  /** Returns whether a store or delete of {@code hashClass} has no answer yet. */
  boolean hasPendingWrite(HashClass hashClass);

  /** Ends the operations in progress on {@code hashClass}. */
  void abandonOperations(HashClass hashClass);

  /** Runs {@code action} once {@code commands}, and all that were enqueued before, are applied. */
  void commitCommands(List<? extends Command.SplitCommand> commands, Runnable action);

  /**
   * Runs {@code action} once everything applied so far would survive a recovery, or its loss by one
   * provider would be reported.
   */
  void awaitProvenBackup(Runnable action);

  /** Returns how often a damaged slot has returned to this leader. */
  long getReturnedSlotCount();
}
