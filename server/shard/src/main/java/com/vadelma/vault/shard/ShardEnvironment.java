package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.RecordCache;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.pages.StoreEnvironment;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Everything that a shard replica takes from outside.
 *
 * @param shardCount read for each new extent; a split increases it
 * @param scheduler the shard's own thread
 * @param keyring read again periodically; the leader moves to a new key generation by itself
 * @param membership read again periodically; the leader uses new nodes and drains others by itself
 * @param mechanisms {@link Mechanisms#DEFAULT} in production
 * @param backgroundExecutor serializes the directory for full backups
 * @param workerExecutor one thread, which seals flushes and log pads
 */
public record ShardEnvironment(
    int shard,
    IntSupplier shardCount,
    ShardSettings settings,
    Scheduler scheduler,
    SecureRandom random,
    Supplier<Keyring> keyring,
    Supplier<Membership> membership,
    StorageTransport transport,
    RecordCache cache,
    ShardMetrics metrics,
    ShardObserver observer,
    Mechanisms mechanisms,
    Executor backgroundExecutor,
    Executor workerExecutor) {

  /** Creates a single-threaded environment for a cluster's last shard, as a simulation needs. */
  public ShardEnvironment(
      int shard,
      ShardSettings settings,
      Scheduler scheduler,
      SecureRandom random,
      Supplier<Keyring> keyring,
      Supplier<Membership> membership,
      StorageTransport transport,
      RecordCache cache,
      ShardMetrics metrics,
      ShardObserver observer) {
    this(
        shard,
        () -> shard + 1,
        settings,
        scheduler,
        random,
        keyring,
        membership,
        transport,
        cache,
        metrics,
        observer,
        Mechanisms.DEFAULT,
        scheduler,
        scheduler);
  }

  /** Returns a copy with other mechanisms and another cache, for a control run. */
  public ShardEnvironment replaceMechanisms(Mechanisms newMechanisms, RecordCache newCache) {
    return new ShardEnvironment(
        shard,
        shardCount,
        settings,
        scheduler,
        random,
        keyring,
        membership,
        transport,
        newCache,
        metrics,
        observer,
        newMechanisms,
        backgroundExecutor,
        workerExecutor);
  }

  LeaderContext createLeaderContext(Directory directory) {
    return new LeaderContext(shard, settings, directory, scheduler, random, metrics, observer);
  }

  StoreEnvironment createStoreEnvironment() {
    return new StoreEnvironment(
        shardCount, random, keyring, membership, transport, backgroundExecutor, workerExecutor);
  }
}
