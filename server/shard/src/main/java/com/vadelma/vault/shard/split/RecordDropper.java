package com.vadelma.vault.shard.split;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.HandoverOperations;
import java.util.ArrayDeque;
import java.util.List;

/**
 * One pass that deletes a parent's copies of the records that its child serves, at most one slice
 * per tick. A record of which the child has only a placeholder is sent to it first, or retained if
 * it is still unreadable.
 */
final class RecordDropper {
  private static final int MAX_PENDING_DELETES = 512;

  /** Each fill waits for the child's backup, so small records need many at once. */
  private static final int MAX_PENDING_FILLS = 32;

  private static final long MAX_PENDING_FILL_BYTES = 3L * Operation.MAX_BODY_BYTES;

  private final RecordTable records;
  private final HandoverOperations operations;
  private final Handover handover;
  private final ChildSession child;
  private final SliceCursor cursor;
  private final ArrayDeque<RecordTag> queue = new ArrayDeque<>();
  private final ArrayDeque<RecordTag> fillQueue = new ArrayDeque<>();
  private int pendingCount;
  private int pendingFillCount;
  private long pendingFillBytes;
  private boolean isListing;
  private boolean hasRetainedRecord;

  RecordDropper(
      LeaderContext context,
      RecordTable records,
      HandoverOperations operations,
      Handover handover,
      SplitEnvironment.Transport transport) {
    this.records = records;
    this.operations = operations;
    this.handover = handover;
    child = new ChildSession(context, transport, handover.child());
    cursor = new SliceCursor(records.getRecordCount(), context.random);
  }

  int getScannedPercent() {
    return cursor.getVisitedPercent();
  }

  boolean isComplete() {
    return cursor.isFinished()
        && queue.isEmpty()
        && pendingCount == 0
        && fillQueue.isEmpty()
        && pendingFillCount == 0;
  }

  /** Returns whether a later pass is needed. */
  boolean hasRetainedRecord() {
    return hasRetainedRecord;
  }

  void runTick() {
    if (queue.isEmpty() && fillQueue.isEmpty() && !isListing && !cursor.isFinished()) {
      scanSlice();
    }
    startDueRequests();
  }

  private void scanSlice() {
    List<RecordTag> tags =
        records.listVersions(cursor.getSlice()).keySet().stream()
            .filter(handover.hashClass()::containsTag)
            .toList();
    if (tags.isEmpty()) {
      cursor.advanceSlice();
      return;
    }
    isListing = true;
    child.sendRequest(
        new SplitRequest.ListPlaceholders(tags),
        reply -> {
          tags.forEach(tag -> (reply.versions().containsKey(tag) ? fillQueue : queue).add(tag));
          cursor.advanceSlice();
          isListing = false;
          startDueRequests();
        },
        () -> isListing = false);
  }

  private void startDueRequests() {
    while (!fillQueue.isEmpty()
        && pendingFillCount < MAX_PENDING_FILLS
        && pendingFillBytes <= MAX_PENDING_FILL_BYTES) {
      fillPlaceholder(fillQueue.remove());
    }
    while (!queue.isEmpty() && pendingCount < MAX_PENDING_DELETES) {
      RecordTag tag = queue.remove();
      pendingCount++;
      operations.submitOperation(
          new Operation.Delete(tag, Precondition.NONE, null),
          outcome -> {
            pendingCount--;
            if (!(outcome instanceof Outcome.Deleted)) {
              queue.add(tag);
            }
          });
    }
  }

  /** Fetches no unreadable record, since each fetch would cost a read round. */
  private void fillPlaceholder(RecordTag tag) {
    RecordLocation location = records.findRecord(tag);
    if (location == null || records.isUnreadable(tag, location)) {
      hasRetainedRecord = true;
      return;
    }
    pendingFillCount++;
    pendingFillBytes += location.size();
    operations.submitOperation(
        new Operation.Fetch(tag, Precondition.NONE, false),
        outcome -> {
          if (outcome instanceof Outcome.Found found) {
            child.sendRequest(
                new SplitRequest.FillPlaceholder(new SplitRequest.PutRecord(tag, found)),
                _ -> {
                  finishFill(location);
                  queue.add(tag);
                  startDueRequests();
                },
                () -> retainRecord(location));
          } else {
            retainRecord(location);
          }
        });
  }

  private void finishFill(RecordLocation location) {
    pendingFillCount--;
    pendingFillBytes -= location.size();
  }

  private void retainRecord(RecordLocation location) {
    finishFill(location);
    hasRetainedRecord = true;
  }
}
