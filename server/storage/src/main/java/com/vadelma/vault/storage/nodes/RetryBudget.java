package com.vadelma.vault.storage.nodes;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits the bytes of failed writes at one provider, which a provider that stores the write probes
 * and fails the real puts could otherwise cause without end.
 *
 * <p>A failed write spends its bytes, and a durable one earns a quarter of its bytes. While the
 * budget is spent, each failure suspends writes for twice as long as the previous one.
 */
final class RetryBudget {
  static final long CAPACITY_BYTES = 64 << 20;

  private static final int DURABLE_BYTES_PER_FAILED_BYTE = 4;
  private static final long MIN_SUSPENSION_NANOS = SECONDS.toNanos(1);

  /** Writes resume within a minute of a fault's end. */
  private static final long MAX_SUSPENSION_NANOS = SECONDS.toNanos(32);

  private final NodeTable table;
  private long spentBytes;
  private long suspensionNanos = MIN_SUSPENSION_NANOS;
  private boolean isSuspended;

  RetryBudget(NodeTable table) {
    this.table = table;
  }

  boolean isSuspended() {
    return isSuspended;
  }

  void recordWrite(long byteCount, boolean isDurable) {
    long costBytes = isDurable ? -byteCount / DURABLE_BYTES_PER_FAILED_BYTE : byteCount;
    spentBytes = Math.clamp(spentBytes + costBytes, 0, CAPACITY_BYTES);
    if (spentBytes < CAPACITY_BYTES / 2) {
      suspensionNanos = MIN_SUSPENSION_NANOS;
    } else if (spentBytes == CAPACITY_BYTES && !isDurable && !isSuspended) {
      table.schedule(suspensionNanos, () -> setSuspended(false));
      suspensionNanos = Math.min(2 * suspensionNanos, MAX_SUSPENSION_NANOS);
      setSuspended(true);
    }
  }

  private void setSuspended(boolean suspended) {
    isSuspended = suspended;
    table.reportHealthChange();
  }
}
