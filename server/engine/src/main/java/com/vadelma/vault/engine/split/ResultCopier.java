package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.records.SavedResult;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.split.SplitRequest.PutResults;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Copies the results of idempotency keys to a child, during one session, so that a write that the
 * parent applied is not applied again. A saved key does not name its record, so it copies all.
 *
 * <p>A result is sent only once the parent's backup holds it. Otherwise a recovery of the parent
 * could undo a write whose repetition the child would answer as done.
 */
final class ResultCopier {
  /** Each request waits for the backup, so this bounds the rate at about 15,000 a second. */
  private static final int MAX_RESULTS_PER_REQUEST = 2048;

  /** Beyond this the session ends, and the next one's scan finds the results. */
  private static final int MAX_QUEUED_RESULTS = 65_536;

  private final ShardDirectory directory;
  private final HandoverOperations operations;
  private final ChildSession session;
  private final SliceCursor cursor;

  /** A result stays here until the child has committed it. */
  private final ArrayDeque<SavedResult> queue = new ArrayDeque<>();

  private boolean isSending;

  ResultCopier(LeaderContext context, HandoverOperations operations, ChildSession session) {
    this.operations = operations;
    this.session = session;
    directory = context.directory;
    cursor = new SliceCursor(directory.getSavedResultCount(), context.random);
  }

  boolean isNearlyComplete() {
    return cursor.isFinished() && queue.size() <= MAX_RESULTS_PER_REQUEST;
  }

  boolean isComplete() {
    return cursor.isFinished() && queue.isEmpty();
  }

  void onResultSaved(SavedResult result) {
    queue.add(result);
    if (queue.size() > MAX_QUEUED_RESULTS) {
      session.endSession();
    }
  }

  void startDueRequests() {
    if (!cursor.isFinished() && queue.size() < 2 * MAX_RESULTS_PER_REQUEST) {
      directory.listSavedResults(cursor.getSlice()).forEach(each -> queue.add(each.result()));
      cursor.advanceSlice();
    }
    if (!isSending && !queue.isEmpty()) {
      List<SavedResult> batch = queue.stream().limit(MAX_RESULTS_PER_REQUEST).toList();
      isSending = true;
      operations.awaitProvenBackup(() -> sendResults(batch));
    }
  }

  private void sendResults(List<SavedResult> batch) {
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
