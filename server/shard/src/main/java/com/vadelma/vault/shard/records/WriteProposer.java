package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proposes clients' stores and deletes, and predicts their effect. Only the leader proposes, so the
 * applied state and the unapplied writes determine what the directory will decide for the next one.
 * A prediction selects which command to propose, and never answers a request.
 */
final class WriteProposer {
  private final LeaderContext context;
  private final Directory directory;
  private final Proposer proposer;
  private final OperationTracker tracker;
  private final AbsenceVersions absenceVersions;
  private final Map<RecordTag, UnappliedChange> lastChanges = new HashMap<>();
  private final Set<IdempotencyKey> unappliedKeys = new HashSet<>();

  /**
   * The version that a proposed write gives its record. {@code operation} tells two deletes apart,
   * since their versions are equal.
   */
  private record UnappliedChange(PendingOperation operation, long version) {}

  WriteProposer(
      LeaderContext context,
      Directory directory,
      Proposer proposer,
      OperationTracker tracker,
      AbsenceVersions absenceVersions) {
    this.absenceVersions = absenceVersions;
    this.tracker = tracker;
    this.directory = directory;
    this.context = context;
    this.proposer = proposer;
  }

  /** Returns the version that the record has once all proposed writes are applied. */
  long predictVersion(RecordTag tag) {
    UnappliedChange change = lastChanges.get(tag);
    return change == null ? directory.getRecords().findVersion(tag) : change.version();
  }

  /** Returns whether {@code write} would change its record if it were proposed now. */
  boolean wouldTakeEffect(Operation.Write write) {
    return !isUsed(write.idempotencyKey())
        && (write.precondition().isUnconditional()
            || resolvePrecondition(write).allowsWrite(predictVersion(write.tag())));
  }

  /** Returns the precondition for the command of {@code write}, which must be proposed at once. */
  Precondition resolvePrecondition(Operation.Write write) {
    return absenceVersions.resolvePrecondition(write);
  }

  private boolean isUsed(@Nullable IdempotencyKey key) {
    return key != null
        && (unappliedKeys.contains(key.withoutFingerprint()) || directory.hasResultFor(key));
  }

  /**
   * Returns whether {@code pending} may be proposed. A write past its deadline makes no further
   * progress, so the tracker's timeout answers it. One whose key is expiring gets its first result.
   */
  boolean admitProposal(PendingOperation pending) {
    if (pending.isFinished() || pending.operation.hasExpired()) {
      return false;
    }
    IdempotencyKey key = ((Operation.Write) pending.operation).idempotencyKey();
    Result firstResult = key == null ? null : directory.findExpiringResult(key);
    if (firstResult != null) {
      context.barrier.addWaiter(() -> tracker.finishWithoutProposal(pending, firstResult));
    }
    return firstResult == null;
  }

  /**
   * Proposes {@code command} for {@code pending}, which can then no longer be refused.
   *
   * @param version the version of the record if the write takes effect
   */
  void proposeWrite(
      PendingOperation pending, long version, Command command, Consumer<Result> callback) {
    var write = (Operation.Write) pending.operation;
    var change = new UnappliedChange(pending, version);
    if (wouldTakeEffect(write)) {
      lastChanges.put(write.tag(), change);
    }
    if (write instanceof Operation.Delete) {
      // Does not wait for the result, since a store may be proposed before it.
      absenceVersions.removeVersion(write.tag());
    }
    IdempotencyKey key = write.idempotencyKey();
    if (key != null) {
      unappliedKeys.add(key.withoutFingerprint());
    }
    pending.markProposed(context.nanoTime());
    proposer.enqueueCommand(
        command,
        result -> {
          lastChanges.remove(write.tag(), change);
          if (key != null) {
            unappliedKeys.remove(key.withoutFingerprint());
          }
          if (result.changesRecord()) {
            absenceVersions.removeVersion(write.tag());
          }
          tracker.recordEffect(pending, result);
          callback.accept(result);
        });
  }
}
