package com.vadelma.vault.shard;

import java.util.LinkedHashSet;
import java.util.Set;

/** Bounds the stores, or the fetches, of large records in progress. Smaller ones never wait. */
final class LargeTransfers {
  private static final long MAX_BYTES = 128L << 20;
  private static final int LARGE_RECORD_BYTES = 64 << 10;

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

  /** Idempotent. */
  void removeTransfer(Transfer transfer) {
    if (isLarge(transfer) && transfers.remove(transfer)) {
      totalBytes -= transfer.getRecordSize();
    }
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
