package com.vadelma.vault.shard;

import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.Outcome.RefusalCause;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Answers each operation exactly once: with its result, a refusal or "outcome unknown". */
final class OperationTracker {
  static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final LeaderContext context;
  private final ReferenceLinkedOpenHashSet<PendingOperation> pending =
      new ReferenceLinkedOpenHashSet<>();
  private long lastArrivalNanos;

  OperationTracker(LeaderContext context) {
    this.context = context;
    lastArrivalNanos = context.nanoTime() - TIMEOUT_NANOS;
  }

  int size() {
    return pending.size();
  }

  /** Returns whether an operation of any type arrived within the timeout. */
  boolean hasRecentArrival() {
    return context.nanoTime() - lastArrivalNanos < TIMEOUT_NANOS;
  }

  PendingOperation track(Operation operation, Consumer<Outcome> callback) {
    var tracked = new PendingOperation(operation, callback, context.nanoTime());
    pending.add(tracked);
    lastArrivalNanos = tracked.arrivalNanos;
    return tracked;
  }

  void finish(PendingOperation operation, Outcome outcome) {
    if (!operation.finished) {
      operation.finished = true;
      pending.remove(operation);
      operation.callback.accept(outcome);
    }
  }

  /** Answers a store or delete with the directory's result. */
  void finish(PendingOperation operation, Result result) {
    finish(
        operation,
        switch (result.status()) {
          case CREATED -> new Outcome.Stored(result.version(), true);
          case REPLACED -> new Outcome.Stored(result.version(), false);
          case DELETED -> new Outcome.Deleted();
          case PRECONDITION_FAILED -> new Outcome.PreconditionFailed();
          case IDEMPOTENCY_CONFLICT -> new Outcome.IdempotencyConflict();
          case APPLIED, REJECTED ->
              throw new IllegalStateException("status " + result.status() + " answers no request");
        });
  }

  /** Refuses the operation, unless it was proposed and may still take effect. */
  void abandon(PendingOperation operation, RefusalCause cause) {
    if (operation.finished) {
      return;
    }
    finish(operation, operation.proposed ? new Outcome.Unknown() : new Outcome.Refused(cause));
    if (operation.onAbandoned != null) {
      operation.onAbandoned.run();
    }
  }

  void abandonAll(RefusalCause cause) {
    List.copyOf(pending).forEach(operation -> abandon(operation, cause));
  }

  /** Refuses the operations that have not reached the log. The others may still get a result. */
  void abandonUnproposed(RefusalCause cause) {
    pending.stream()
        .filter(operation -> !operation.proposed)
        .toList()
        .forEach(operation -> abandon(operation, cause));
  }

  /** Abandons the operations that have made no progress within the timeout. */
  void abandonStalled(RefusalCause cause) {
    long limit = context.nanoTime() - TIMEOUT_NANOS;
    pending.stream()
        .takeWhile(operation -> operation.arrivalNanos - limit < 0)
        .filter(operation -> operation.lastProgressNanos - limit < 0)
        .toList()
        .forEach(operation -> abandon(operation, cause));
  }
}
