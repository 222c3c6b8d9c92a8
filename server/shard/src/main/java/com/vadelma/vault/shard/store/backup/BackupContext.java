package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What all parts of one leader's backup share.
 *
 * @param snapshots freezes the directory
 * @param backgroundExecutor serializes those snapshots
 * @param workerExecutor one thread, which seals and splits the batches
 * @param padPools creates the pad pool of each backup extent
 */
public record BackupContext(
    LeaderContext leader,
    StorageNodes nodes,
    ShardKeys keys,
    BackupTail tail,
    Supplier<Snapshot> snapshots,
    Executor backgroundExecutor,
    Executor workerExecutor,
    SecureRandom secureRandom,
    BackupPadPool.Factory padPools) {
  /** Runs {@code task} on the worker, and then {@code onComplete} on the shard thread. */
  void runOnWorker(Runnable task, Runnable onComplete) {
    workerExecutor.execute(
        () -> {
          task.run();
          leader.execute(onComplete);
        });
  }
}
