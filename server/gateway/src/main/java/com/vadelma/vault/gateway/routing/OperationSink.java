package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.function.Consumer;

/** Runs operations for one event loop, and calls each callback exactly once on that loop. */
interface OperationSink {
  void submitOperation(Operation operation, Consumer<Outcome> callback);
}
