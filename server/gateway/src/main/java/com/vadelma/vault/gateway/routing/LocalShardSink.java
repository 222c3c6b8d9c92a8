package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.function.Consumer;

/** Carries operations from one event loop to one shard thread, and their outcomes back. */
final class LocalShardSink implements OperationSink {
  private final HostedShard shard;
  private final BatchingExecutor toShard;
  private final BatchingExecutor toLoop;

  LocalShardSink(Scheduler loop, HostedShard shard) {
    this.shard = shard;
    toShard = new BatchingExecutor(loop, shard.getScheduler());
    toLoop = new BatchingExecutor(shard.getScheduler(), loop);
  }

  boolean leadsTo(HostedShard candidate) {
    return shard == candidate;
  }

  @Override
  public void submitOperation(Operation operation, Consumer<Outcome> callback) {
    long submissionNanos = shard.getScheduler().nanoTime();
    toShard.execute(
        () ->
            shard.submitOperation(
                operation,
                outcome -> toLoop.execute(() -> callback.accept(outcome)),
                submissionNanos));
  }
}
