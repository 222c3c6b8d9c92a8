package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.shard.core.LeaderContext;
import java.util.concurrent.TimeUnit;

/**
 * Limits the writes that a provider makes useless, by failing them or by losing them afterwards.
 * Each leaves shares at the other three providers.
 *
 * <p>A failed batch spends its bytes, and a durable one earns a quarter of its bytes. Once the
 * budget is spent, each failure suspends writes for twice as long as the previous one. Suspensions
 * stop growing at 8 s, so that service soon resumes, until the retries have also spent a reserve.
 */
public final class FailedWriteBudget {
  /** An outage fails at most one write window of 1,024 slots. */
  private static final int MIN_CAPACITY_SHARES = 8192;

  private static final int CAPACITY_IN_PAD_POOLS = 8;

  private static final int DURABLE_BYTES_PER_FAILED_BYTE = 4;
  private static final long MIN_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SHORT_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The reserve is this multiple of the budget, plus the stored bytes divided by it. */
  private static final int RESERVE_FACTOR = 8;

  private static final long MAX_SUSPENSION_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final long EARLY_END_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(50);

  /** Allows a burst of four early ends. */
  private static final long MAX_EARLY_END_CREDIT_NANOS = 3 * EARLY_END_PERIOD_NANOS;

  private final LeaderContext context;
  private final Runnable onChange;
  private final long capacityBytes;
  private final long retryBytes;
  private long spentBytes;
  private long spentReserveBytes;
  private long suspensionNanos = MIN_SUSPENSION_NANOS;
  private long nextEarlyEndNanos;
  private long suspensionCount;
  private long suspendedSinceNanos;
  private boolean isSuspended;

  /**
   * Creates a budget.
   *
   * @param retryShares how many shares may fail after a suspension before the next one begins
   * @param onChange runs when {@link #isSuspended} has changed
   */
  public FailedWriteBudget(LeaderContext context, int retryShares, Runnable onChange) {
    retryBytes = (long) retryShares * context.settings.pageBytes();
    this.context = context;
    this.onChange = onChange;
    nextEarlyEndNanos = context.nanoTime() - MAX_EARLY_END_CREDIT_NANOS;
    capacityBytes =
        Math.max(
                MIN_CAPACITY_SHARES,
                (long) CAPACITY_IN_PAD_POOLS * context.settings.minPadPoolSize())
            * context.settings.pageBytes();
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  public void recordBatch(long batchBytes, boolean isDurable) {
    spentBytes =
        Math.clamp(
            spentBytes + (isDurable ? -batchBytes / DURABLE_BYTES_PER_FAILED_BYTE : batchBytes),
            0,
            capacityBytes);
    spentReserveBytes += spentBytes == capacityBytes ? batchBytes : 0;
    if (spentBytes < capacityBytes / 2) {
      spentReserveBytes = 0;
      suspensionNanos = MIN_SUSPENSION_NANOS;
    } else if (spentBytes == capacityBytes && !isSuspended) {
      long suspensionNumber = ++suspensionCount;
      suspendedSinceNanos = context.nanoTime();
      context.schedule(suspensionNanos, () -> endSuspension(suspensionNumber));
      suspensionNanos =
          Math.min(
              2 * suspensionNanos,
              hasReserve() ? MAX_SHORT_SUSPENSION_NANOS : MAX_SUSPENSION_NANOS);
      setSuspended(true);
    }
  }

  /** Returns whether the present suspension has outlasted the longest short one. */
  boolean isSuspensionLong() {
    return isSuspended && context.nanoTime() - suspendedSinceNanos > MAX_SHORT_SUSPENSION_NANOS;
  }

  /**
   * Ends a long suspension, given evidence that its cause is gone. A provider can forge that, so
   * early ends are rate-limited. The budget stays spent, so a failure starts the next suspension.
   */
  public void onRecoveryObserved() {
    long now = context.nanoTime();
    long sinceDueNanos = now - nextEarlyEndNanos;
    if (isSuspensionLong() && sinceDueNanos >= 0) {
      nextEarlyEndNanos =
          now - Math.min(sinceDueNanos, MAX_EARLY_END_CREDIT_NANOS) + EARLY_END_PERIOD_NANOS;
      endSuspension(suspensionCount);
    }
  }

  private void endSuspension(long suspensionNumber) {
    if (!isSuspended || suspensionNumber != suspensionCount) {
      return;
    }
    spentBytes = Math.max(0, spentBytes - retryBytes);
    spentReserveBytes += retryBytes;
    setSuspended(false);
  }

  private boolean hasReserve() {
    long storedBytes =
        context.pages.getTotals().getWrittenSlotCount() * context.settings.pageBytes();
    return spentReserveBytes < RESERVE_FACTOR * capacityBytes + storedBytes / RESERVE_FACTOR;
  }

  private void setSuspended(boolean suspended) {
    isSuspended = suspended;
    onChange.run();
  }
}
