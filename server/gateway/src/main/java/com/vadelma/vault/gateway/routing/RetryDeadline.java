package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.util.concurrent.TimeUnit;

/** Decides whether one operation is routed again after a failed attempt. */
final class RetryDeadline {
  private static final long ROUTING_DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(1750);

  /**
   * The age until which an operation is retried after a shard reports an unknown outcome or a lost
   * quorum. A shard gives up after 1.5 s, so a later retry would exceed 2 s in all.
   */
  private static final long SHARD_RETRY_DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * The age after which no attempt starts, however many transfers follow each other. A shard may
   * hold the last one for 1.5 s before its proposal and 1.5 s after, and clients time out at 10 s.
   */
  private static final long TOTAL_DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(6500);

  private final boolean isRepeatable;
  private long startNanos;
  private long routingStartNanos;
  private int failureCount;
  private boolean attemptBeganInTransfer;

  /** {@code isRepeatable} tells whether an attempt may follow one whose outcome is unknown. */
  RetryDeadline(boolean isRepeatable, long nowNanos) {
    this.isRepeatable = isRepeatable;
    startNanos = nowNanos;
    routingStartNanos = nowNanos;
  }

  void beginAttempt(boolean isTransferring) {
    attemptBeganInTransfer = isTransferring;
  }

  /** Call once for each refusal or unknown outcome. */
  boolean shouldRetry(Outcome failure, boolean isTransferring, long nowNanos) {
    if (++failureCount == 1
        && nowNanos - startNanos > ROUTING_DEADLINE_NANOS
        && failure.equals(Router.NOT_LEADER)) {
      // Restarts the deadlines if the first attempt outlasted them. Only a large record takes this
      // long, and its transfer must not count as time spent routing.
      startNanos = nowNanos;
      routingStartNanos = nowNanos;
    }
    if (nowNanos - startNanos >= TOTAL_DEADLINE_NANOS) {
      return false;
    }
    if ((isTransferring && mayBeCausedByTransfer(failure))
        || hasTimedOutAtNewLeader(failure, nowNanos)) {
      routingStartNanos = nowNanos;
      return true;
    }
    return nowNanos - routingStartNanos < getDeadlineNanos(failure);
  }

  /**
   * Returns whether a transfer explains {@code failure}. A new leader that is still starting
   * reports a lack of quorum or of providers.
   */
  private static boolean mayBeCausedByTransfer(Outcome failure) {
    return failure instanceof Outcome.Refused(RefusalCause cause)
        && (cause == RefusalCause.NOT_LEADER
            || cause == RefusalCause.NO_QUORUM
            || cause == RefusalCause.PROVIDER_UNAVAILABLE);
  }

  /**
   * Returns whether an attempt that began during a transfer was refused late. Such an attempt can
   * time out while the new leader starts; its refusal arrives after the transfer and names
   * overload.
   */
  private boolean hasTimedOutAtNewLeader(Outcome failure, long nowNanos) {
    return attemptBeganInTransfer
        && failure instanceof Outcome.Refused
        && nowNanos - routingStartNanos >= SHARD_RETRY_DEADLINE_NANOS;
  }

  /** Returns the age until which the operation is tried again after {@code failure}. */
  @SuppressWarnings("ReferenceEquality") // UNKNOWN is a lost connection; a shard makes its own.
  private long getDeadlineNanos(Outcome failure) {
    if (failure instanceof Outcome.Refused(RefusalCause cause)) {
      return switch (cause) {
        case NOT_LEADER, WRONG_SHARD -> ROUTING_DEADLINE_NANOS;
        case NO_QUORUM -> SHARD_RETRY_DEADLINE_NANOS;
        default -> 0;
      };
    }
    if (!isRepeatable) {
      return 0;
    }
    return failure == Router.UNKNOWN ? ROUTING_DEADLINE_NANOS : SHARD_RETRY_DEADLINE_NANOS;
  }
}
