package com.vadelma.vault.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.RecordService;
import java.util.concurrent.CompletableFuture;

/**
 * Waits, before a planned transfer, until a leader's reads have ended and the retirement of their
 * pages has committed. Its copy of the pool then covers the whole window, and the successor reads
 * nothing. All requests wait meanwhile, so each step has a short deadline.
 */
final class TransferPreparation {
  /** An operation that is not proposed by then, such as a large record, starts again elsewhere. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(40);

  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(100);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(2);

  private final LeaderContext context;
  private final RecordService records;
  private final long startNanos;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();

  TransferPreparation(LeaderContext context, RecordService records) {
    this.context = context;
    this.records = records;
    startNanos = context.nanoTime();
  }

  /** Completes with false at the timeout, which {@code scheduler} runs even if the leader stops. */
  CompletableFuture<Boolean> start(Scheduler scheduler) {
    scheduler.schedule(TIMEOUT_NANOS, () -> result.complete(false));
    context.execute(this::pollReads);
    return result;
  }

  private void pollReads() {
    if (result.isDone()) {
      return;
    }
    if (context.nanoTime() - startNanos >= GRACE_NANOS) {
      records.getTracker().abandonUnproposed(RefusalCause.NOT_LEADER);
    }
    if (records.getTracker().hasUnproposed() || records.getInheritance().hasUnsettledPages()) {
      context.schedule(POLL_NANOS, this::pollReads);
    } else {
      context.barrier.addCommitWaiter(() -> result.complete(true));
    }
  }
}
