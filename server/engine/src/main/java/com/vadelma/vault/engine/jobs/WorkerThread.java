package com.vadelma.vault.engine.jobs;

import java.util.concurrent.atomic.AtomicLong;

/** The state of a thread that runs jobs, which the runners of all shards on it share. */
public final class WorkerThread {
  /** The output slots of the thread's unfinished jobs. */
  final AtomicLong pendingSlotCount = new AtomicLong();

  /** Confined to the thread. */
  final SlotBuffer.Pool bufferPool = new SlotBuffer.Pool();
}
