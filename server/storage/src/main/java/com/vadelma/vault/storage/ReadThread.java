package com.vadelma.vault.storage;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.StorageTransport;

/**
 * A thread that reads slots for a shard's leader.
 *
 * @param transport should call back on that thread, which then needs no hand-over
 */
public record ReadThread(Scheduler scheduler, StorageTransport transport) {}
