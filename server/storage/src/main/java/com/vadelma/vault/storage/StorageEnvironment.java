package com.vadelma.vault.storage;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What one thread needs to reach a shard's extents.
 *
 * @param shardCount the shards that share the nodes, over which placement spreads the load
 * @param scheduler runs all callbacks and timers
 */
public record StorageEnvironment(
    int shard,
    IntSupplier shardCount,
    Scheduler scheduler,
    RandomGenerator random,
    Supplier<Keyring> keyring,
    Supplier<Membership> membership,
    StorageTransport transport,
    StorageMetrics metrics) {
  /** Returns this environment for {@code thread}, which must not use {@link #random}. */
  public StorageEnvironment moveToThread(ReadThread thread) {
    return new StorageEnvironment(
        shard,
        shardCount,
        thread.scheduler(),
        random,
        keyring,
        membership,
        thread.transport(),
        metrics);
  }
}
