package com.vadelma.vault.engine.records;

import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An operation that a leader has accepted.
 *
 * <pre>
 * ACCEPTED -> PROPOSED  the Raft log may hold the store or delete, which rules out a refusal
 * ACCEPTED -> ANSWERED  a fetch has its result, or any operation is refused
 * PROPOSED -> ANSWERED  a write has its result, or its outcome is unknown
 * </pre>
 */
public final class PendingOperation {
  private enum State {
    ACCEPTED,
    PROPOSED,
    ANSWERED
  }

  final Operation operation;
  final OperationTrace trace;
  final long arrivalNanos;
  long lastProgressNanos;

  /** The size of the record that the operation moves; 0 until a fetch has found it. */
  int recordBytes;

  /** The version that an imported store keeps; 0 for a client's operation. */
  long importedVersion;

  /** False for the shard's own operations, which may use records that it does not serve. */
  boolean isFromClient;

  /** A fetch is answered when it has both passed the barrier and found its outcome. */
  boolean hasPassedBarrier;

  @Nullable Outcome outcome;

  /** Releases what the operation holds if it ends without its own result. */
  @Nullable Runnable onAbandoned;

  private final Consumer<Outcome> callback;
  private State state = State.ACCEPTED;

  PendingOperation(
      Operation operation, Consumer<Outcome> callback, long submissionNanos, long nowNanos) {
    this.operation = operation;
    this.callback = callback;
    trace = new OperationTrace(submissionNanos);
    trace.enterStage(Stage.ROUND, nowNanos);
    recordBytes = operation instanceof Operation.Store store ? store.body().length : 0;
    arrivalNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }

  boolean isFinished() {
    return state == State.ANSWERED;
  }

  boolean isProposed() {
    return state == State.PROPOSED;
  }

  void markProposed(long nowNanos) {
    if (state != State.ACCEPTED) {
      throw new IllegalStateException("an operation in state " + state + " cannot be proposed");
    }
    state = State.PROPOSED;
    trace.enterStage(Stage.COMMIT, nowNanos);
    lastProgressNanos = nowNanos;
  }

  void sendAnswer(Outcome answer) {
    if (isFinished() || (isProposed() && answer instanceof Outcome.Refused)) {
      throw new IllegalStateException(
          "an operation in state " + state + " cannot be " + answer.getClass().getSimpleName());
    }
    state = State.ANSWERED;
    callback.accept(answer);
  }
}
