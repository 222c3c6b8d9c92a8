package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.protocol.StorageTransport;

/**
 * The documents of a stopped cluster, and this process's access to its providers.
 *
 * @param transport must be thread-safe
 * @param shardThreadCount how many shards this process converts at once
 */
public record ConversionCluster(
    ShardSettings settings,
    Keyring keyring,
    Membership membership,
    int shardCount,
    int replicaCount,
    StorageTransport transport,
    EngineFactory engineFactory,
    int shardThreadCount) {

  Tombstones getTombstones() {
    return new Tombstones(keyring, membership, transport);
  }

  /** Provides the threads and connections of one shard's engine. */
  public interface EngineFactory {
    EngineHandle openEngine(int shard, ShardSettings settings);
  }

  /** {@code closer} ends the threads of {@code environment}. */
  public record EngineHandle(EngineEnvironment environment, Runnable closer)
      implements AutoCloseable {
    @Override
    public void close() {
      closer.run();
    }
  }
}
