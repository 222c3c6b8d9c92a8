package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One generator thread's source of operations. */
interface Traffic {
  /** Sends the next operation. Returns null if there is none at the moment. */
  @Nullable CompletableFuture<?> sendOperation(Arrival arrival);

  /** Returns the mean number of arrivals per operation, which bursts make less than 1. */
  default double getArrivalsPerOperation() {
    return 1;
  }
}
