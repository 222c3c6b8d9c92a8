package com.vadelma.vault.shard.split;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.HandoverOperations;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Gives the parent's writes outside the hash class the traffic of a {@link RecordCopier}'s copy, so
 * that providers cannot tell which records move. The child receives no id and no content, and none
 * of its records changes. No cutover waits for cover, and failed cover is not retried.
 */
final class CoverCopier {
  /** A backlog of this size already saturates the child, so further cover is dropped. */
  private static final int MAX_QUEUED_TAGS = 4096;

  private final LeaderContext context;
  private final RecordTable records;
  private final HandoverOperations operations;
  private final ChildSession session;
  private final Runnable onCopyEnded;
  private final Map<RecordTag, Cause> queue = new LinkedHashMap<>();
  private final Set<RecordTag> tagsInProgress = new HashSet<>();
  private long bytesInProgress;

  private enum Cause {
    WRITE,
    EMPTY_BATCH
  }

  CoverCopier(
      LeaderContext context,
      RecordTable records,
      HandoverOperations operations,
      ChildSession session,
      Runnable onCopyEnded) {
    this.context = context;
    this.records = records;
    this.operations = operations;
    this.session = session;
    this.onCopyEnded = onCopyEnded;
  }

  /** {@code tag} must be outside the child's hash class. */
  void onRecordChanged(RecordTag tag) {
    queueCopy(tag, Cause.WRITE);
  }

  /** A quiet parent logs such a batch for each miss, which must look like a store. */
  void onEmptyBatchLogged() {
    queueCopy(drawTag(), Cause.EMPTY_BATCH);
  }

  private void queueCopy(RecordTag tag, Cause cause) {
    if (session.allowsCover() && queue.size() < MAX_QUEUED_TAGS) {
      queue.put(tag, cause);
    }
  }

  void clearQueue() {
    queue.clear();
  }

  void startDueRequests() {
    var entries = queue.entrySet().iterator();
    while (entries.hasNext()
        && tagsInProgress.size() < RecordCopier.MAX_CHANGE_COPIES
        && bytesInProgress < RecordCopier.MAX_BYTES_IN_PROGRESS
        && !session.hasEnded()) {
      Map.Entry<RecordTag, Cause> entry = entries.next();
      if (tagsInProgress.add(entry.getKey())) {
        startCopy(entry.getKey(), entry.getValue());
        entries.remove();
      }
    }
  }

  private void startCopy(RecordTag tag, Cause cause) {
    RecordLocation location = records.findRecord(tag);
    int size = location == null ? 0 : location.size();
    bytesInProgress += size;
    Runnable endCopy =
        () -> {
          tagsInProgress.remove(tag);
          bytesInProgress -= size;
          onCopyEnded.run();
        };
    operations.submitOperation(
        new Operation.Fetch(tag, Precondition.NONE, false),
        outcome -> {
          if (outcome instanceof Outcome.Refused) {
            endCopy.run();
          } else {
            session.sendRequest(createRequest(tag, cause, outcome), _ -> endCopy.run(), endCopy);
          }
        });
  }

  private SplitRequest.Body createRequest(RecordTag tag, Cause cause, Outcome outcome) {
    if (outcome instanceof Outcome.Found found) {
      return createStore(found.id().length, found.body().length, found.mediaType());
    }
    return cause == Cause.WRITE
        ? new SplitRequest.RemoveRecord(tag)
        : createStore(1, 0, MediaType.NONE);
  }

  private SplitRequest.Body createStore(int idBytes, int bodyBytes, MediaType mediaType) {
    var record =
        new Outcome.Found(
            context.random.nextLong() | 1, new byte[idBytes], new byte[bodyBytes], mediaType);
    return new SplitRequest.PutCover(new SplitRequest.PutRecord(drawTag(), record));
  }

  private RecordTag drawTag() {
    return new RecordTag(context.random.nextLong(), context.random.nextInt());
  }
}
