package com.vadelma.vault.engine.split;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.split.SplitRequest.FillPlaceholder;
import com.vadelma.vault.engine.split.SplitRequest.ListPlaceholders;
import com.vadelma.vault.engine.split.SplitRequest.PutRecord;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Requester;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes a parent's copies of the records that its child serves. Each tag of the class is in one
 * of these states, and the directory keeps none, so each leader scans again.
 *
 * <pre>
 * unchecked -> deleting  the child has no placeholder for it
 * unchecked -> filling   the child has a placeholder
 * filling   -> deleting  the child has stored the record
 * filling   -> retained  the record is unreadable, or the child did not store it
 * retained  -> unchecked periodically, since a client may replace the placeholder
 * </pre>
 */
final class RecordDropper {
  private static final int SLICES_PER_TICK = 4;

  /** A listing and a delete each wait for a backup, so many must share that wait. */
  private static final int BATCH_TAG_COUNT = 1024;

  private static final int MAX_PENDING_FILLS = 32;
  private static final long MAX_PENDING_FILL_BYTES = 2L * Operation.MAX_BODY_BYTES;
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);
  private static final long RECHECK_DELAY_NANOS = SECONDS.toNanos(2);

  private final LeaderContext context;
  private final HandoverOperations operations;
  private final Handover handover;
  private final RecordSource source;
  private final ChildSession child;
  private final SliceCursor cursor;
  private final ArrayDeque<RecordTag> uncheckedTags = new ArrayDeque<>();
  private final ArrayDeque<RecordTag> deleteQueue = new ArrayDeque<>();
  private final ArrayDeque<RecordTag> fillQueue = new ArrayDeque<>();
  private final List<RecordTag> retainedTags = new ArrayList<>();
  private int pendingDeleteCount;
  private int pendingFillCount;
  private long pendingFillBytes;
  private long recheckNanos;
  private boolean isListing;
  private boolean hasFinishedFirstPass;

  RecordDropper(
      LeaderContext context,
      HandoverOperations operations,
      Handover handover,
      SplitEnvironment.Transport transport) {
    this.context = context;
    this.operations = operations;
    this.handover = handover;
    source = new RecordSource(context.directory, operations);
    child = new ChildSession(context, transport, handover.child());
    cursor = new SliceCursor(context.directory.getRecordCount(), context.random);
  }

  int getScannedPercent() {
    return cursor.getVisitedPercent();
  }

  /** Returns whether each record of the class has been deleted or retained. */
  boolean hasFinishedFirstPass() {
    return hasFinishedFirstPass;
  }

  /** Returns whether the parent has no record of the class. */
  boolean isComplete() {
    return isPassComplete() && retainedTags.isEmpty();
  }

  private boolean isPassComplete() {
    return cursor.isFinished()
        && uncheckedTags.isEmpty()
        && deleteQueue.isEmpty()
        && fillQueue.isEmpty()
        && pendingDeleteCount + pendingFillCount == 0;
  }

  void runTick() {
    scanSlices();
    if (!isPassComplete()) {
      recheckNanos = context.nanoTime() + RECHECK_DELAY_NANOS;
      startDueRequests();
      return;
    }
    hasFinishedFirstPass = true;
    if (context.nanoTime() - recheckNanos >= 0) {
      uncheckedTags.addAll(retainedTags);
      retainedTags.clear();
    }
  }

  private void scanSlices() {
    for (int count = 0;
        count < SLICES_PER_TICK && !cursor.isFinished() && uncheckedTags.size() < BATCH_TAG_COUNT;
        count++) {
      context.directory.listVersions(cursor.getSlice()).keySet().stream()
          .filter(handover.hashClass()::containsTag)
          .forEach(uncheckedTags::add);
      cursor.advanceSlice();
    }
  }

  private void startDueRequests() {
    if (!isListing
        && uncheckedTags.size() >= (cursor.isFinished() ? 1 : BATCH_TAG_COUNT)
        && deleteQueue.size() + fillQueue.size() < BATCH_TAG_COUNT) {
      listPlaceholders(uncheckedTags.stream().limit(BATCH_TAG_COUNT).toList());
    }
    while (!fillQueue.isEmpty()
        && pendingFillCount < MAX_PENDING_FILLS
        && pendingFillBytes <= MAX_PENDING_FILL_BYTES) {
      fillPlaceholder(fillQueue.remove());
    }
    while (!deleteQueue.isEmpty() && pendingDeleteCount < BATCH_TAG_COUNT) {
      deleteRecord(deleteQueue.remove());
    }
  }

  /** {@code tags} are the first unchecked ones, and stay there until the child has answered. */
  private void listPlaceholders(List<RecordTag> tags) {
    isListing = true;
    child.sendRequest(
        new ListPlaceholders(tags),
        reply -> {
          for (RecordTag tag : tags) {
            uncheckedTags.remove();
            (reply.versions().containsKey(tag) ? fillQueue : deleteQueue).add(tag);
          }
          isListing = false;
        },
        () -> context.schedule(RETRY_DELAY_NANOS, () -> isListing = false));
  }

  private void deleteRecord(RecordTag tag) {
    pendingDeleteCount++;
    operations.submitOperation(
        new Operation.Delete(tag, Precondition.NONE, null).withRequester(Requester.SPLIT),
        outcome -> {
          if (outcome instanceof Outcome.Deleted) {
            pendingDeleteCount--;
            return;
          }
          context.schedule(
              RETRY_DELAY_NANOS,
              () -> {
                pendingDeleteCount--;
                deleteQueue.add(tag);
              });
        });
  }

  private void fillPlaceholder(RecordTag tag) {
    if (!source.mayBeReadable(tag)) {
      retainedTags.add(tag);
      return;
    }
    int bodyBytes = source.findBodyBytes(tag);
    pendingFillCount++;
    pendingFillBytes += bodyBytes;
    source.fetchRecord(
        tag,
        Requester.SPLIT,
        record -> {
          if (record != null && record.request() instanceof PutRecord put) {
            child.sendRequest(
                new FillPlaceholder(put),
                _ -> finishFill(tag, bodyBytes, true),
                () -> finishFill(tag, bodyBytes, false));
          } else {
            finishFill(tag, bodyBytes, false);
          }
        });
  }

  private void finishFill(RecordTag tag, int bodyBytes, boolean isStored) {
    pendingFillCount--;
    pendingFillBytes -= bodyBytes;
    (isStored ? deleteQueue : retainedTags).add(tag);
  }
}
