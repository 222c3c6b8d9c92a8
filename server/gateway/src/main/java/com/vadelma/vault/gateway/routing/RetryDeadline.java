package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.util.concurrent.TimeUnit;

/** Decides whether one operation is routed again after a failed attempt. */
final class RetryDeadline {
  private static final long ROUTING_DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(1750);

  /**
   * A shard gives up on an operation after 1.5 s. When it is the shard that reports an unknown
   * outcome or a lost quorum later than this, a second such wait would exceed 2 s.
   */
  private static final long SHARD_RETRY_DEADLINE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * No attempt starts later, however many transfers follow each other. A shard may hold the last
   * one for 1.5 s before its proposal and 1.5 s after, and clients time out at 10 s.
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
      // Only a large record runs this long. Its progress must not count as time spent routing.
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

  /** A leader that starts slowly reports the log or the providers as the cause. */
  private static boolean mayBeCausedByTransfer(Outcome failure) {
    return failure instanceof Outcome.Refused(RefusalCause cause)
        && (cause == RefusalCause.NOT_LEADER
            || cause == RefusalCause.NO_QUORUM
            || cause == RefusalCause.PROVIDER_UNAVAILABLE);
  }

  /**
   * An attempt can spend its timeout while the new leader starts. The refusal then arrives after
   * the transfer has ended, and names overload as its cause.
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
        case NOT_LEADER -> ROUTING_DEADLINE_NANOS;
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
