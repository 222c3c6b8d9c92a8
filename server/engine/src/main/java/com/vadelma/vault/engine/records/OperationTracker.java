package com.vadelma.vault.engine.records;

import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Answers each operation exactly once: with its result, a refusal or "outcome unknown". */
public final class OperationTracker {
  public static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * An operation gets one more timeout for each such part of its record, since a large record waits
   * for the jobs that it causes.
   */
  private static final int BYTES_PER_TIMEOUT = 2 << 20;

  private final LeaderContext context;
  private final ReferenceLinkedOpenHashSet<PendingOperation> pending =
      new ReferenceLinkedOpenHashSet<>();
  private long arrivalCount;

  OperationTracker(LeaderContext context) {
    this.context = context;
  }

  public int size() {
    return pending.size();
  }

  /** Returns the operations that have ever been tracked. */
  public long getArrivalCount() {
    return arrivalCount;
  }

  PendingOperation trackOperation(
      Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    var tracked = new PendingOperation(operation, callback, submissionNanos, context.nanoTime());
    pending.add(tracked);
    arrivalCount++;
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

  /** Answers with {@code outcome}, which is not the operation's own result, and releases it. */
  void finishEarly(PendingOperation operation, Outcome outcome) {
    if (!operation.isFinished()) {
      finishOperation(operation, outcome);
      if (operation.onAbandoned != null) {
        operation.onAbandoned.run();
      }
    }
  }

  /** Refuses the operation, unless it was proposed and may still take effect. */
  void abandonOperation(PendingOperation operation, RefusalCause cause) {
    finishEarly(
        operation, operation.isProposed() ? new Outcome.Unknown() : new Outcome.Refused(cause));
  }

  public void abandonAll(RefusalCause cause) {
    List.copyOf(pending).forEach(operation -> abandonOperation(operation, cause));
  }

  public boolean hasOperation(Predicate<Operation> filter) {
    return pending.stream().anyMatch(each -> filter.test(each.operation));
  }

  public void abandonOperations(Predicate<Operation> filter, RefusalCause cause) {
    pending.stream()
        .filter(each -> filter.test(each.operation))
        .toList()
        .forEach(each -> abandonOperation(each, cause));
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
