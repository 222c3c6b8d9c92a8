package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.WriteEffect;
import com.vadelma.vault.shard.core.LeaderContext;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Answers each operation exactly once: with its result, a refusal or "outcome unknown". */
public class OperationTracker {
  public static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * An operation gets one more timeout for each such part of its record. A large record takes
   * hundreds of rounds and waits for the flushes that it causes. On a busy machine one of those
   * waits would exceed a single timeout in every attempt.
   */
  private static final int BYTES_PER_TIMEOUT = 2 << 20;

  private final LeaderContext context;
  private final ReferenceLinkedOpenHashSet<PendingOperation> pending =
      new ReferenceLinkedOpenHashSet<>();
  private long lastArrivalNanos;
  private long appliedWriteCount;

  public OperationTracker(LeaderContext context) {
    this.context = context;
    lastArrivalNanos = context.nanoTime() - TIMEOUT_NANOS;
  }

  public int size() {
    return pending.size();
  }

  List<PendingOperation> listOperations(Predicate<Operation> filter) {
    return pending.stream().filter(tracked -> filter.test(tracked.operation)).toList();
  }

  public boolean hasUnproposed() {
    return !pending.stream().allMatch(PendingOperation::isProposed);
  }

  /**
   * Returns whether an operation of any type arrived within the timeout, or is still in progress. A
   * large record takes longer than that, and writes more than the budget of an idle shard.
   */
  public boolean hasRecentArrival() {
    return !pending.isEmpty() || context.nanoTime() - lastArrivalNanos < TIMEOUT_NANOS;
  }

  public PendingOperation trackOperation(
      Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    var tracked = new PendingOperation(operation, callback, submissionNanos, context.nanoTime());
    pending.add(tracked);
    lastArrivalNanos = tracked.arrivalNanos;
    return tracked;
  }

  void finishOperation(PendingOperation operation, Outcome outcome) {
    if (!operation.isFinished()) {
      pending.remove(operation);
      operation.sendAnswer(outcome);
      operation.trace.endStage(context.nanoTime());
      context.metrics.recordTrace(operation.operation, operation.trace);
    }
  }

  /** Gives a write its position. Call it when {@code result} is applied, in the log's order. */
  void recordEffect(PendingOperation operation, Result result) {
    if (result.changesRecord()) {
      operation.effect =
          new WriteEffect(
              false,
              context.shard,
              context.getClockMillis(),
              appliedWriteCount++,
              result.previousVersion());
    }
  }

  /** Answers a store or delete with the directory's result. */
  void finishOperation(PendingOperation operation, Result result) {
    WriteEffect effect = result.repeated() ? WriteEffect.REPEATED : operation.effect;
    finishOperation(
        operation,
        switch (result.status()) {
          case CREATED -> new Outcome.Stored(result.version(), true, effect);
          case REPLACED -> new Outcome.Stored(result.version(), false, effect);
          case DELETED -> new Outcome.Deleted(effect);
          case PRECONDITION_FAILED -> new Outcome.PreconditionFailed();
          case IDEMPOTENCY_CONFLICT -> new Outcome.IdempotencyConflict();
          case APPLIED, REJECTED ->
              throw new IllegalStateException("status " + result.status() + " answers no request");
        });
  }

  /** Answers a repeated write with its first {@code result}, and releases what it holds. */
  void finishWithoutProposal(PendingOperation operation, Result result) {
    if (!operation.isFinished()) {
      finishOperation(operation, result);
      releaseResources(operation);
    }
  }

  /** Refuses the operation, unless it was proposed and may still take effect. */
  void abandonOperation(PendingOperation operation, RefusalCause cause) {
    if (operation.isFinished()) {
      return;
    }
    finishOperation(
        operation, operation.isProposed() ? new Outcome.Unknown() : new Outcome.Refused(cause));
    releaseResources(operation);
  }

  private static void releaseResources(PendingOperation operation) {
    if (operation.onAbandoned != null) {
      operation.onAbandoned.run();
    }
  }

  public void abandonAll(RefusalCause cause) {
    List.copyOf(pending).forEach(operation -> abandonOperation(operation, cause));
  }

  /** Refuses the operations that have not reached the log. The others may still get a result. */
  public void abandonUnproposed(RefusalCause cause) {
    pending.stream()
        .filter(operation -> !operation.isProposed())
        .toList()
        .forEach(operation -> abandonOperation(operation, cause));
  }

  /** Abandons the operations that have made no progress within the timeout. */
  public void abandonStalled(RefusalCause cause) {
    long limit = context.nanoTime() - TIMEOUT_NANOS;
    pending.stream()
        .takeWhile(operation -> operation.arrivalNanos - limit < 0)
        .filter(
            operation ->
                operation.lastProgressNanos + computeExtraNanos(operation, cause) - limit < 0)
        .toList()
        .forEach(operation -> abandonOperation(operation, cause));
  }

  private static long computeExtraNanos(PendingOperation operation, RefusalCause cause) {
    return cause == RefusalCause.PROVIDER_UNAVAILABLE
        ? 0
        : operation.recordBytes / BYTES_PER_TIMEOUT * TIMEOUT_NANOS;
  }
}
