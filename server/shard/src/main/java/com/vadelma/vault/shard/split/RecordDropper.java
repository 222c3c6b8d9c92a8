package com.vadelma.vault.shard.split;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.records.HandoverOperations;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** Deletes a parent's copies of the records that its child serves, one slice per tick. */
final class RecordDropper {
  private static final int MAX_PENDING_DELETES = 512;

  private final RecordTable records;
  private final HandoverOperations operations;
  private final Handover handover;
  private final SliceCursor cursor;
  private final ArrayDeque<RecordTag> queue = new ArrayDeque<>();
  private int pendingCount;

  RecordDropper(
      RandomGenerator random,
      RecordTable records,
      HandoverOperations operations,
      Handover handover) {
    this.records = records;
    this.operations = operations;
    this.handover = handover;
    cursor = new SliceCursor(records.getRecordCount(), random);
  }

  int getScannedPercent() {
    return cursor.getVisitedPercent();
  }

  boolean isComplete() {
    return cursor.isFinished() && queue.isEmpty() && pendingCount == 0;
  }

  void runTick() {
    if (queue.isEmpty() && !cursor.isFinished()) {
      records.listVersions(cursor.getSlice()).keySet().stream()
          .filter(handover.hashClass()::containsTag)
          .forEach(queue::add);
      cursor.advanceSlice();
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
}
