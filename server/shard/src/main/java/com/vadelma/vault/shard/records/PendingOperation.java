package com.vadelma.vault.shard.records;

import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteEffect;
import com.vadelma.vault.shard.core.Invariants;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An operation that a leader has accepted.
 *
 * <pre>
 * ACCEPTED -> PROPOSED  the log may hold the store or delete, which rules out a refusal
 * PROPOSED -> PROPOSED  the directory rejected a page of the store, which is proposed again
 * ACCEPTED -> ANSWERED  a fetch has its result, or any operation is refused
 * PROPOSED -> ANSWERED  a write has its result, or its outcome is unknown
 * </pre>
 */
public final class PendingOperation {
  private enum State implements Invariants.State<State> {
    ACCEPTED,
    PROPOSED,
    ANSWERED;

    @Override
    public boolean canPrecede(State next) {
      return this != ANSWERED && next != ACCEPTED;
    }
  }

  final Operation operation;
  final OperationTrace trace;
  final long arrivalNanos;
  long lastProgressNanos;

  /** The size of the record that the operation moves; 0 until a fetch has found it. */
  int recordBytes;

  /** A fetch is answered when it has both passed the barrier and found its outcome. */
  boolean passedBarrier;

  @Nullable Outcome outcome;

  /** Set when the directory has changed the record for this operation. */
  @Nullable WriteEffect effect;

  /** Releases what the operation holds if it is refused or its outcome is unknown. */
  @Nullable Runnable onAbandoned;

  private final Consumer<Outcome> callback;
  private State state = State.ACCEPTED;

  PendingOperation(
      Operation operation, Consumer<Outcome> callback, long submissionNanos, long nowNanos) {
    trace = new OperationTrace(submissionNanos);
    trace.enterStage(Stage.ROUND, nowNanos);
    this.operation = operation;
    this.callback = callback;
    recordBytes = operation instanceof Operation.Store store ? store.body().length : 0;
    arrivalNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }

  public boolean isFinished() {
    return state == State.ANSWERED;
  }

  boolean isProposed() {
    return state == State.PROPOSED;
  }

  void markProposed(long nowNanos) {
    trace.enterStage(Stage.COMMIT, nowNanos);
    state = Invariants.checkTransition("an operation", state, State.PROPOSED);
    lastProgressNanos = nowNanos;
  }

  void sendAnswer(Outcome answer) {
    if (isProposed() && answer instanceof Outcome.Refused) {
      throw new IllegalStateException("an operation in state " + state + " cannot be " + answer);
    }
    state = Invariants.checkTransition("an operation", state, State.ANSWERED);
    callback.accept(answer);
  }
}
