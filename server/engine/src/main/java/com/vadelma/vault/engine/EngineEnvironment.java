package com.vadelma.vault.engine;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.ReadThread;
import com.vadelma.vault.storage.StorageMetrics;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Everything that a replica of a shard takes from outside.
 *
 * @param scheduler the shard's own thread
 * @param keyring read again for each new extent
 * @param membership read again periodically
 * @param transport should call back on the shard's thread, which then needs no hand-over
 * @param backgroundExecutor encrypts and decrypts large records
 * @param snapshotExecutor serializes the directory for full backups
 * @param refillThreads should not include {@code readThread}, where a refill would delay rounds
 */
public record EngineEnvironment(
    int shard,
    IntSupplier shardCount,
    ShardSettings settings,
    Scheduler scheduler,
    SecureRandom random,
    Supplier<Keyring> keyring,
    Supplier<Membership> membership,
    StorageTransport transport,
    JobRunner jobRunner,
    CacheMemory cacheMemory,
    ShardMetrics metrics,
    StorageMetrics storageMetrics,
    Executor backgroundExecutor,
    Executor snapshotExecutor,
    ReadThread readThread,
    List<ReadThread> refillThreads) {
  /** Creates an environment that reads rounds and refills on the shard's own thread. */
  public EngineEnvironment(
      int shard,
      IntSupplier shardCount,
      ShardSettings settings,
      Scheduler scheduler,
      SecureRandom random,
      Supplier<Keyring> keyring,
      Supplier<Membership> membership,
      StorageTransport transport,
      JobRunner jobRunner,
      CacheMemory cacheMemory,
      ShardMetrics metrics,
      StorageMetrics storageMetrics,
      Executor backgroundExecutor,
      Executor snapshotExecutor) {
    this(
        shard,
        shardCount,
        settings,
        scheduler,
        random,
        keyring,
        membership,
        transport,
        jobRunner,
        cacheMemory,
        metrics,
        storageMetrics,
        backgroundExecutor,
        snapshotExecutor,
        new ReadThread(scheduler, transport),
        List.of(new ReadThread(scheduler, transport)));
  }
}
