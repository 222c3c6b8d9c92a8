package com.vadelma.vault.shard;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operation that a leader has accepted and not yet answered. */
final class PendingOperation {
  final Operation operation;
  final Consumer<Outcome> callback;
  final long arrivalNanos;
  long lastProgressNanos;
  boolean finished;

  /** Whether the log may hold the store or delete, which rules out a refusal. */
  boolean proposed;

  /** A fetch is answered when it has both passed the barrier and found its outcome. */
  boolean passedBarrier;

  @Nullable Outcome outcome;

  /** Releases what the operation holds if it is refused or its outcome is unknown. */
  @Nullable Runnable onAbandoned;

  PendingOperation(Operation operation, Consumer<Outcome> callback, long nowNanos) {
    this.operation = operation;
    this.callback = callback;
    arrivalNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }
}
