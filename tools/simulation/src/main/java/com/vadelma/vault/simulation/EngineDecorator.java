package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PostingListing;
import com.vadelma.vault.shard.api.Shard;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Wraps the interfaces of each replica. A control breaks the engine with one. */
interface EngineDecorator {
  EngineDecorator NONE = new EngineDecorator() {};

  /** Wraps the transport of the shard's thread and that of its jobs. */
  default StorageTransport decorateTransport(StorageTransport transport, Scheduler scheduler) {
    return transport;
  }

  default ReplicatedLog decorateLog(ReplicatedLog log) {
    return log;
  }

  default JobRunner decorateJobRunner(JobRunner runner) {
    return runner;
  }

  /** Returns what the replica applies in place of a committed log entry. */
  default byte[] decorateLogEntry(byte[] logEntry, boolean isLeader) {
    return logEntry;
  }

  default CompletableFuture<PostingListing> listPostings(Shard shard, PostingRequest request) {
    return shard.listPostings(request);
  }

  default void submitOperation(
      Shard shard, Scheduler scheduler, Operation operation, Consumer<Outcome> callback) {
    shard.submit(operation, callback, scheduler.nanoTime());
  }
}
