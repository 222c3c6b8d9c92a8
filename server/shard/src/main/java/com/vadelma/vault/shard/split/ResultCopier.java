package com.vadelma.vault.shard.split;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.records.HandoverOperations;
import com.vadelma.vault.shard.split.SplitRequest.PutResults;
import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Copies the results of idempotency keys to a child, during one session, so that a write that the
 * parent applied is not applied again. A saved key does not name its record, so the scan copies
 * all.
 *
 * <p>A result is sent only once the parent's backup holds it. Otherwise a recovery of the parent
 * could undo a write whose repetition the child would answer as done.
 */
final class ResultCopier {
  private static final int MAX_RESULTS_PER_REQUEST = 1024;

  /** Beyond this the session ends, and the next one's scan finds the results. */
  private static final int MAX_QUEUED_RESULTS = 65_536;

  private final Directory directory;
  private final HandoverOperations operations;
  private final ChildSession session;
  private final SliceCursor cursor;

  /** A result stays here until the child has committed it. */
  private final ArrayDeque<Command.ImportResult> queue = new ArrayDeque<>();

  private boolean isSending;
  private boolean isCoverDue;

  ResultCopier(
      Directory directory,
      HandoverOperations operations,
      ChildSession session,
      RandomGenerator random) {
    this.directory = directory;
    this.operations = operations;
    this.session = session;
    cursor = new SliceCursor(directory.getSavedResultCount(), random);
  }

  boolean isNearlyComplete() {
    return cursor.isFinished() && queue.size() <= MAX_RESULTS_PER_REQUEST;
  }

  boolean isComplete() {
    return cursor.isFinished() && queue.isEmpty();
  }

  void onResultSaved(IdempotencyKey key, Result result) {
    queue.add(new Command.ImportResult(key, result.status(), result.version()));
    if (queue.size() > MAX_QUEUED_RESULTS) {
      session.endSession();
    }
  }

  /** Causes a request even if no result is queued. */
  void requestCover() {
    isCoverDue = true;
  }

  void startDueRequests() {
    if (isSending) {
      return;
    }
    if (!cursor.isFinished() && queue.size() < MAX_RESULTS_PER_REQUEST) {
      queue.addAll(directory.listSavedResults(cursor.getSlice()));
      cursor.advanceSlice();
    }
    if (!queue.isEmpty() || isCoverDue) {
      isCoverDue = false;
      List<Command.ImportResult> batch = queue.stream().limit(MAX_RESULTS_PER_REQUEST).toList();
      isSending = true;
      operations.awaitBackup(() -> sendResults(batch));
    }
  }

  private void sendResults(List<Command.ImportResult> batch) {
    session.sendRequest(
        new PutResults(batch),
        _ -> {
          batch.forEach(_ -> queue.remove());
          isSending = false;
          startDueRequests();
        },
        () -> isSending = false);
  }
}
