package com.vadelma.vault.shard.records;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;

/** Bounds and prioritizes the stores, or the fetches, of large records in progress. */
final class LargeTransfers {
  private static final long MAX_BYTES = 128L << 20;
  private static final int LARGE_RECORD_BYTES = 64 << 10;
  private static final int PRIORITY_TRANSFERS = 4;

  /** The most operations that take a turn between two turns of a transfer with priority. */
  private static final int PRIORITY_QUEUE_INDEX = 64;

  /** A store or fetch of one record. */
  interface Transfer {
    int getRecordSize();

    /** Returns the fragments that no round has taken yet. */
    int countRemainingFragments();
  }

  private final Set<Transfer> transfers = new LinkedHashSet<>();
  private long totalBytes;

  /** Returns false if {@code transfer} is large and would exceed the bound. */
  boolean tryAddTransfer(Transfer transfer) {
    if (!isLarge(transfer)) {
      return true;
    }
    if (totalBytes + transfer.getRecordSize() > MAX_BYTES) {
      return false;
    }
    totalBytes += transfer.getRecordSize();
    return transfers.add(transfer);
  }

  /** Releases the bytes of {@code transfer}. Idempotent. */
  void removeTransfer(Transfer transfer) {
    if (isLarge(transfer) && transfers.remove(transfer)) {
      totalBytes -= transfer.getRecordSize();
    }
  }

  /**
   * Adds {@code element}, which represents {@code transfer}, to {@code queue} for its next turn. A
   * record of 1 MiB needs about 60 turns, and would wait for a whole saturated queue before each.
   * So the oldest large transfers are inserted near the head.
   */
  <T> void enqueueTurn(Deque<T> queue, T element, Transfer transfer) {
    if (queue.size() <= PRIORITY_QUEUE_INDEX || !hasPriority(transfer)) {
      queue.addLast(element);
      return;
    }
    var predecessors = new ArrayDeque<T>(PRIORITY_QUEUE_INDEX);
    while (predecessors.size() < PRIORITY_QUEUE_INDEX) {
      predecessors.addFirst(queue.removeFirst());
    }
    queue.addFirst(element);
    predecessors.forEach(queue::addFirst);
  }

  private boolean hasPriority(Transfer transfer) {
    return isLarge(transfer)
        && transfers.stream().limit(PRIORITY_TRANSFERS).anyMatch(transfer::equals);
  }

  int getMaxRemainingFragments() {
    int maxCount = 0;
    for (Transfer transfer : transfers) {
      maxCount = Math.max(maxCount, transfer.countRemainingFragments());
    }
    return maxCount;
  }

  private static boolean isLarge(Transfer transfer) {
    return transfer.getRecordSize() > LARGE_RECORD_BYTES;
  }
}
