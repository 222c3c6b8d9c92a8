package com.vadelma.vault.engine;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives one leader the records and results of another shard or engine. Use it only on the shard
 * thread. After the leader has stopped, no {@code action} runs.
 */
public interface RecordImporter {
  /**
   * Runs {@code store} like a client's, but under {@code version} and without a check of ownership.
   * {@code callback} runs exactly once, possibly before this method returns.
   *
   * @param version not zero, and not that of another unfinished import, since it names the upload
   */
  void importRecord(Operation.Store store, long version, Consumer<Outcome> callback);

  /**
   * Runs {@code action} once {@code commands}, and all that were enqueued before, are applied. The
   * directory rejects them until the shard has its format.
   */
  void commitCommands(List<? extends Command.SplitCommand> commands, Runnable action);

  /** Runs {@code action} once the backup of everything applied so far is proven. */
  void awaitProvenBackup(Runnable action);
}
