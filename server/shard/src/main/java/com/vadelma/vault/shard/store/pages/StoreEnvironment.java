package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.StorageTransport;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What the code that talks to providers takes from outside. It holds no record and no cache.
 *
 * @param secureRandom the source of pad seeds
 * @param backgroundExecutor serializes the directory for full backups
 * @param workerExecutor one thread, which seals flushes, log pads and the backup, and computes
 *     labels in bulk
 */
public record StoreEnvironment(
    IntSupplier shardCount,
    SecureRandom secureRandom,
    Supplier<Keyring> keyring,
    Supplier<Membership> membership,
    StorageTransport transport,
    Executor backgroundExecutor,
    Executor workerExecutor) {}
