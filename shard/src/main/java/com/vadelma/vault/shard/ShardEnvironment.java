package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.StorageTransport;
import java.security.SecureRandom;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Everything that a shard replica takes from outside.
 *
 * @param scheduler the shard's own thread
 * @param keyring read again periodically; the leader moves to a new key generation by itself
 * @param membership read again periodically; the leader uses new nodes and drains others by itself
 * @param disabledMechanisms empty in production
 * @param backgroundExecutor serializes the checkpoints of the backup
 */
public record ShardEnvironment(
    int shard,
    int shardCount,
    ShardSettings settings,
    Scheduler scheduler,
    SecureRandom random,
    Supplier<Keyring> keyring,
    Supplier<Membership> membership,
    StorageTransport transport,
    RecordCache cache,
    ShardMetrics metrics,
    ShardObserver observer,
    Set<Mechanism> disabledMechanisms,
    Executor backgroundExecutor) {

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
      ShardObserver observer,
      Set<Mechanism> disabledMechanisms) {
    this(
        shard,
        shard + 1,
        settings,
        scheduler,
        random,
        keyring,
        membership,
        transport,
        cache,
        metrics,
        observer,
        disabledMechanisms,
        scheduler);
  }

  public boolean isEnabled(Mechanism mechanism) {
    return !disabledMechanisms.contains(mechanism);
  }
}
