package com.vadelma.vault.shard;

/** Bounds the bytes of the large records in progress. Smaller records never wait for it. */
final class LargeRecordBudget {
  private static final long MAX_BYTES = 128L << 20;
  private static final int LARGE_RECORD_BYTES = 64 << 10;

  private long reservedBytes;

  boolean isUnused() {
    return reservedBytes == 0;
  }

  /** Returns false, and reserves nothing, if a record of {@code size} bytes exceeds the budget. */
  boolean tryReserveBytes(int size) {
    if (reservedBytes + countBytes(size) > MAX_BYTES) {
      return false;
    }
    reservedBytes += countBytes(size);
    return true;
  }

  /** Call once for each successful {@link #tryReserveBytes}, with the same {@code size}. */
  void releaseBytes(int size) {
    reservedBytes -= countBytes(size);
  }

  private static int countBytes(int size) {
    return size > LARGE_RECORD_BYTES ? size : 0;
  }
}
