package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.concurrent.Executor;

/**
 * Everything that a {@link StorageService} takes from outside. A task that throws must stop the
 * node. A simulation may pass one scheduler for both threads, and {@code Runnable::run} as readers.
 *
 * @param provider the node's provider, 0 to 3
 * @param incarnation random, and different at each start
 * @param writer the thread that appends, syncs and owns all mutable state
 * @param maintenance the thread for the disk I/O of scrub, compaction and erasure
 * @param readers serves reads; recovery waits for the tasks that it submits here
 * @param peers reaches the other nodes of the provider, for repair
 */
public record StorageEnvironment(
    int provider,
    long incarnation,
    StorageSettings settings,
    Disk disk,
    Scheduler writer,
    Scheduler maintenance,
    Executor readers,
    StorageTransport peers) {}
