package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.records.SavedResult;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.split.SplitRequest.Activate;
import com.vadelma.vault.engine.split.SplitRequest.PutResults;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One session's attempt to bring a child up to date and activate it. The session may end in any
 * phase, and the next attempt then starts from the beginning.
 *
 * <pre>
 * OPENING  -> COPYING   the child is inactive, and any earlier freeze is revoked
 * COPYING  -> BLOCKING  little is left to copy; new writes of the class are refused
 * BLOCKING -> SETTLING  the writes that were accepted before have their answers
 * SETTLING -> DRAINING  their commands are applied, even if their outcome was unknown
 * DRAINING -> FREEZING  the child has everything; the freeze is committed and backed up,
 *                       and then the child is activated
 * BLOCKING, DRAINING -> COPYING  writes were refused for too long
 * </pre>
 *
 * Each attempt commits its own freeze after it has opened its session. A deposed leader can
 * therefore activate the child only in a session that its successor's has not yet ended.
 */
final class HandoverAttempt {
  private static final long MIN_BLOCKING_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BLOCKING_NANOS = TimeUnit.SECONDS.toNanos(32);
  private static final long CUTOVER_RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A cutover may wait for a client's store, a copy in progress, and the copy of that store. */
  private static final int COPIES_PER_CUTOVER = 3;

  private enum Phase {
    OPENING,
    COPYING,
    BLOCKING,
    SETTLING,
    DRAINING,
    FREEZING
  }

  private final LeaderContext context;
  private final HandoverOperations operations;
  private final Handover handover;
  private final ChildSession session;
  private Phase phase = Phase.OPENING;
  private @Nullable RecordCopier records;

  /** Starts after the scan of the records, since most earlier results expire during it. */
  private @Nullable ResultCopier results;

  /** When the present cutover began, or while copying, when the next may begin. */
  private long cutoverNanos;

  /** At least doubles after each cutover that ran out of time although no copy failed. */
  private long blockingTimeoutNanos = MIN_BLOCKING_NANOS;

  /**
   * Whether the child has answered the probe at the start of this cutover, and failed no later one.
   */
  private boolean hasChildReplied;

  private boolean isChildReachable;
  private boolean isCommitting;

  HandoverAttempt(
      LeaderContext context,
      HandoverOperations operations,
      Handover handover,
      SplitEnvironment.Transport transport) {
    this.context = context;
    this.operations = operations;
    this.handover = handover;
    session = new ChildSession(context, transport, handover.child());
    cutoverNanos = context.nanoTime();
  }

  void startAttempt(int expectedBlockCount) {
    session.openSession(
        expectedBlockCount,
        reply -> commitState(Handover.State.COPYING, () -> beginCopying(reply.recordCount())));
  }

  /** An attempt outlasts its unapplied freeze, because until then only it refuses writes. */
  boolean hasEnded() {
    return session.hasEnded() && !isCommitting;
  }

  /** Returns whether the child has answered with a session, and so has written its arrays. */
  boolean hasOpened() {
    return phase != Phase.OPENING;
  }

  boolean isChildActive() {
    return session.isChildActive();
  }

  boolean isBlocked(Operation operation) {
    return phase != Phase.OPENING
        && phase != Phase.COPYING
        && operation instanceof Operation.Write
        && handover.hashClass().containsTag(operation.tag());
  }

  int getScannedPercent() {
    return records == null ? 0 : records.getScannedPercent();
  }

  int getFailedRecordCount() {
    return records == null ? 0 : records.getFailedRecordCount();
  }

  void onWriteApplied(Operation.Write write, Result result) {
    if (records == null || result.repeated()) {
      return;
    }
    boolean isInClass = handover.hashClass().containsTag(write.tag());
    if (isInClass && phase == Phase.FREEZING) {
      throw new IllegalStateException("a write was applied in phase FREEZING of " + handover);
    }
    if (result.changesRecord()) {
      records.onRecordChanged(write.tag());
    }
    IdempotencyKey key = write.idempotencyKey();
    // The child's backup would show the class of a write whose result it alone received.
    if (results != null && key != null && (isInClass || records.sendsCover())) {
      results.onResultSaved(new SavedResult(key, result.status(), result.version()));
    }
  }

  void runTick() {
    if (records == null) {
      return;
    }
    records.runTick();
    if (results == null && records.isScanFinished()) {
      results = new ResultCopier(context, operations, session);
    }
    if (results != null) {
      results.startDueRequests();
      advanceCutover(
          records.isNearlyComplete() && results.isNearlyComplete(),
          records.isComplete() && results.isComplete());
    }
  }

  private void beginCopying(long childRecordCount) {
    phase = Phase.COPYING;
    records =
        new RecordCopier(context, operations, session, handover.hashClass(), childRecordCount);
  }

  private void advanceCutover(boolean isNearlyComplete, boolean isComplete) {
    long now = context.nanoTime();
    if (phase == Phase.COPYING && isNearlyComplete && now - cutoverNanos >= 0) {
      phase = Phase.BLOCKING;
      cutoverNanos = now;
      hasChildReplied = false;
      session.sendRequest(new PutResults(List.of()), _ -> hasChildReplied = true, () -> {});
    }
    if (phase == Phase.BLOCKING && !operations.hasPendingWrite(handover.hashClass())) {
      phase = Phase.SETTLING;
      // From now on no write of the class is applied, so none needs to be hidden.
      Objects.requireNonNull(records).setSendsCover(false);
      operations.commitCommands(List.of(), this::beginDraining);
    } else if (phase == Phase.DRAINING && isComplete && isChildReachable) {
      phase = Phase.FREEZING;
      commitState(Handover.State.FROZEN, () -> operations.awaitProvenBackup(this::activateChild));
    } else if (phase == Phase.BLOCKING || phase == Phase.DRAINING) {
      abortOverdueCutover(now);
    }
  }

  /** A large record may need more than the least timeout. A faulty child never gets more. */
  private void abortOverdueCutover(long now) {
    boolean isHealthy = hasChildReplied && getFailedRecordCount() == 0;
    if (now - cutoverNanos > (isHealthy ? blockingTimeoutNanos : MIN_BLOCKING_NANOS)) {
      phase = Phase.COPYING;
      cutoverNanos = now + CUTOVER_RETRY_NANOS;
      RecordCopier copier = Objects.requireNonNull(records);
      copier.setSendsCover(true);
      if (isHealthy) {
        blockingTimeoutNanos =
            Math.min(
                Math.max(2 * blockingTimeoutNanos, COPIES_PER_CUTOVER * copier.getMaxCopyNanos()),
                MAX_BLOCKING_NANOS);
      }
    }
  }

  /** Only the child can end a freeze, so it must first show that it still commits. */
  private void beginDraining() {
    phase = Phase.DRAINING;
    isChildReachable = false;
    session.sendRequest(
        new PutResults(List.of()), _ -> isChildReachable = true, () -> hasChildReplied = false);
  }

  private void activateChild() {
    session.sendRequest(new Activate(), _ -> session.endSession(), session::endSession);
  }

  private void commitState(Handover.State state, Runnable action) {
    isCommitting = true;
    operations.commitCommands(
        List.of(new Command.AdvanceHandover(handover, state)),
        () -> {
          isCommitting = false;
          action.run();
        });
  }
}
