package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LeaderContext;

/**
 * Proposes and answers deletes. A delete writes no page. It waits for the barrier, which shows that
 * all four providers reply, is then proposed, and is answered once the backup holds it, so that a
 * recovery cannot undo it.
 */
final class DeleteProposer {
  private final LeaderContext context;
  private final OperationTracker tracker;
  private final WriteProposer writes;
  private final FetchTable fetches;
  private final DirectoryBackup backup;

  DeleteProposer(
      LeaderContext context,
      OperationTracker tracker,
      WriteProposer writes,
      FetchTable fetches,
      DirectoryBackup backup) {
    this.context = context;
    this.tracker = tracker;
    this.writes = writes;
    this.fetches = fetches;
    this.backup = backup;
  }

  void addDelete(PendingOperation pending, Operation.Delete delete) {
    pending.trace.enterStage(Stage.PROVIDERS, context.nanoTime());
    context.barrier.addWaiter(() -> backup.admitDelete(() -> proposeDelete(pending, delete)));
  }

  private void proposeDelete(PendingOperation pending, Operation.Delete delete) {
    if (writes.admitProposal(pending)) {
      writes.proposeWrite(
          pending,
          Precondition.ABSENT,
          new Command.Delete(delete.tag(), delete.precondition(), delete.idempotencyKey()),
          result -> answerDelete(pending, delete, result));
    }
  }

  private void answerDelete(PendingOperation pending, Operation.Delete delete, Result result) {
    if (result.status() != Result.Status.DELETED) {
      tracker.finishOperation(pending, result);
      return;
    }
    if (!result.repeated()) {
      fetches.onRecordChanged(delete.tag(), null);
    }
    pending.trace.enterStage(Stage.BACKUP, context.nanoTime());
    backup.awaitProvenBackup(() -> tracker.finishOperation(pending, result));
  }
}
