package com.vadelma.vault.engine.records;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.engine.core.Barrier;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteEffect;
import com.vadelma.vault.storage.backup.DirectoryBackup;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Decides whether a store or delete may be proposed, and answers it with its applied result. */
final class WriteProposer {
  private final LeaderContext context;
  private final Barrier barrier;
  private final Proposer proposer;
  private final DirectoryBackup backup;
  private final OperationTracker tracker;
  private final FetchTable fetches;
  private final AbsenceVersions absenceVersions;
  private BiConsumer<Operation.Write, Result> writeListener = (_, _) -> {};
  private long appliedWriteCount;

  WriteProposer(
      LeaderContext context,
      Barrier barrier,
      Proposer proposer,
      DirectoryBackup backup,
      OperationTracker tracker,
      FetchTable fetches,
      AbsenceVersions absenceVersions) {
    this.context = context;
    this.barrier = barrier;
    this.proposer = proposer;
    this.backup = backup;
    this.tracker = tracker;
    this.fetches = fetches;
    this.absenceVersions = absenceVersions;
  }

  void setWriteListener(BiConsumer<Operation.Write, Result> listener) {
    writeListener = listener;
  }

  /** A delete writes nothing, so only the barrier shows that all four providers reply. */
  void addDelete(PendingOperation pending, Operation.Delete delete) {
    pending.trace.enterStage(Stage.PROVIDERS, context.nanoTime());
    barrier.addWaiter(() -> backup.admitDelete(() -> proposeDelete(pending, delete)));
  }

  private void proposeDelete(PendingOperation pending, Operation.Delete delete) {
    if (tryMarkProposed(pending)) {
      // Does not wait for the result, since a store may be proposed before it.
      absenceVersions.removeVersion(delete.tag());
      proposer.enqueueCommand(
          new Command.Delete(delete.tag(), delete.precondition(), delete.idempotencyKey()),
          result -> answerWrite(pending, ((CommandResult.Deleted) result).result(), null));
    }
  }

  /**
   * Returns whether the caller must now propose {@code pending}, which can then not be refused. A
   * write past its deadline is left to its timeout. One whose key is expiring gets its first
   * result.
   */
  boolean tryMarkProposed(PendingOperation pending) {
    if (pending.isFinished() || pending.operation.hasExpired()) {
      return false;
    }
    IdempotencyKey key = ((Operation.Write) pending.operation).idempotencyKey();
    Result firstResult = key == null ? null : context.directory.findExpiringResult(key);
    if (firstResult != null) {
      Outcome outcome = createOutcome(firstResult);
      barrier.addWaiter(() -> awaitBackup(outcome, () -> tracker.finishEarly(pending, outcome)));
      return false;
    }
    pending.markProposed(context.nanoTime());
    return true;
  }

  /** Must be called for each applied write in the order of the log, even after its timeout. */
  void answerWrite(PendingOperation pending, Result result, @Nullable PendingStore store) {
    Outcome outcome = createOutcome(result);
    if (result.changesRecord()) {
      absenceVersions.removeVersion(pending.operation.tag());
      fetches.onRecordChanged(pending.operation.tag(), store);
    }
    writeListener.accept((Operation.Write) pending.operation, result);
    pending.trace.enterStage(Stage.BACKUP, context.nanoTime());
    awaitBackup(outcome, () -> tracker.finishOperation(pending, outcome));
  }

  private void awaitBackup(Outcome outcome, Runnable answer) {
    if (outcome instanceof Outcome.Deleted) {
      // A recovery must not undo an acknowledged delete.
      backup.awaitProvenBackup(answer);
    } else if (outcome instanceof Outcome.Stored) {
      backup.awaitRecentBackup(answer);
    } else {
      answer.run();
    }
  }

  private Outcome createOutcome(Result result) {
    return switch (result.status()) {
      case CREATED -> new Outcome.Stored(result.version(), true, createEffect(result));
      case REPLACED -> new Outcome.Stored(result.version(), false, createEffect(result));
      case DELETED -> new Outcome.Deleted(createEffect(result));
      case PRECONDITION_FAILED -> new Outcome.PreconditionFailed();
      case IDEMPOTENCY_CONFLICT -> new Outcome.IdempotencyConflict();
      case APPLIED, REJECTED ->
          throw new IllegalStateException("status " + result.status() + " answers no request");
    };
  }

  private WriteEffect createEffect(Result result) {
    return result.repeated()
        ? WriteEffect.REPEATED
        : new WriteEffect(
            false,
            context.shard,
            context.directory.getClockMillis(),
            appliedWriteCount++,
            result.previousVersion());
  }
}
