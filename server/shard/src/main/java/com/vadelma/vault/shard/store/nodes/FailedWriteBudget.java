package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.shard.core.LeaderContext;
import java.util.concurrent.TimeUnit;

/**
 * Limits the batches that one provider fails, since each leaves useless shares at the other three.
 * Only a provider that stores {@link WriteMonitor}'s probes and still fails batches can exhaust it.
 *
 * <p>A failed batch spends its bytes, and a durable one earns a quarter of its bytes. Once the
 * budget is spent, each failure suspends writes for twice as long as the previous one.
 */
final class FailedWriteBudget {
  /** An outage fails at most one write window of 1,024 slots. */
  static final int CAPACITY_SHARES = 8192;

  private static final int DURABLE_BYTES_PER_FAILED_BYTE = 4;
  private static final long MIN_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SUSPENSION_NANOS = TimeUnit.HOURS.toNanos(1);

  private final LeaderContext context;
  private final Runnable onChange;
  private final long capacityBytes;
  private long spentBytes;
  private long suspensionNanos = MIN_SUSPENSION_NANOS;
  private boolean isSuspended;

  /** Creates a budget. {@code onChange} runs when {@link #isSuspended} has changed. */
  FailedWriteBudget(LeaderContext context, Runnable onChange) {
    this.context = context;
    this.onChange = onChange;
    capacityBytes = (long) CAPACITY_SHARES * context.settings.pageBytes();
  }

  boolean isSuspended() {
    return isSuspended;
  }

  void recordBatch(long batchBytes, boolean isDurable) {
    spentBytes =
        Math.clamp(
            spentBytes + (isDurable ? -batchBytes / DURABLE_BYTES_PER_FAILED_BYTE : batchBytes),
            0,
            capacityBytes);
    if (spentBytes < capacityBytes / 2) {
      suspensionNanos = MIN_SUSPENSION_NANOS;
    } else if (spentBytes == capacityBytes && !isSuspended) {
      context.schedule(suspensionNanos, () -> setSuspended(false));
      suspensionNanos = Math.min(2 * suspensionNanos, MAX_SUSPENSION_NANOS);
      setSuspended(true);
    }
  }

  private void setSuspended(boolean suspended) {
    isSuspended = suspended;
    onChange.run();
  }
}
