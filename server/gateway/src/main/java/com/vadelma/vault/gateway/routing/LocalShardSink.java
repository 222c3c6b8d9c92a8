package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries operations from one event loop to one shard thread, and their outcomes back. Confined to
 * that loop.
 *
 * <p>A shard's own timeouts run on its thread. So while operations are unanswered, the sink sends
 * that thread probes, and answers the operations itself if a probe stays queued.
 */
final class LocalShardSink implements OperationSink {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Counting checks, not time, keeps a pause of the whole process from looking like a stall. */
  private static final int MAX_MISSED_CHECKS = 12;

  private final Scheduler loop;
  private final HostedShard shard;
  private final BatchingExecutor toShard;
  private final BatchingExecutor toLoop;
  private final Set<Submission> unanswered = new LinkedHashSet<>();
  private volatile boolean isProbeQueued;
  private boolean isCheckScheduled;
  private int missedCheckCount;

  LocalShardSink(Scheduler loop, HostedShard shard) {
    this.loop = loop;
    this.shard = shard;
    toShard = new BatchingExecutor(loop, shard.getScheduler());
    toLoop = new BatchingExecutor(shard.getScheduler(), loop);
  }

  boolean leadsTo(HostedShard candidate) {
    return shard == candidate;
  }

  @Override
  public void submitOperation(Operation operation, Consumer<Outcome> callback) {
    if (isStalled()) {
      callback.accept(Router.NOT_LEADER);
      return;
    }
    var submission = new Submission(operation, callback);
    unanswered.add(submission);
    toShard.execute(submission);
    scheduleCheck();
  }

  private boolean isStalled() {
    return missedCheckCount >= MAX_MISSED_CHECKS && isProbeQueued;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !unanswered.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(CHECK_INTERVAL_NANOS, this::checkShardThread);
    }
  }

  private void checkShardThread() {
    isCheckScheduled = false;
    if (isProbeQueued) {
      missedCheckCount++;
    } else if (!unanswered.isEmpty()) {
      missedCheckCount = 0;
      isProbeQueued = true;
      toShard.execute(() -> isProbeQueued = false);
    }
    if (isStalled()) {
      List.copyOf(unanswered).forEach(Submission::abandonOperation);
    }
    scheduleCheck();
  }

  private final class Submission implements Runnable {
    /** Either the shard thread or {@link #abandonOperation} takes it, never both. */
    private final AtomicReference<@Nullable Operation> queuedOperation;

    private final Consumer<Outcome> callback;
    private final boolean isFetch;
    private final long submissionNanos = shard.getScheduler().nanoTime();

    Submission(Operation operation, Consumer<Outcome> callback) {
      queuedOperation = new AtomicReference<>(operation);
      this.callback = callback;
      isFetch = operation instanceof Operation.Fetch;
    }

    /** Runs on the shard thread. */
    @Override
    public void run() {
      Operation operation = queuedOperation.getAndSet(null);
      if (operation != null) {
        shard.submitOperation(
            operation, outcome -> toLoop.execute(() -> sendOutcome(outcome)), submissionNanos);
      }
    }

    void abandonOperation() {
      boolean wasQueued = queuedOperation.getAndSet(null) != null;
      sendOutcome(wasQueued || isFetch ? Router.NOT_LEADER : Router.UNKNOWN);
    }

    private void sendOutcome(Outcome outcome) {
      if (unanswered.remove(this)) {
        callback.accept(outcome);
      }
    }
  }
}
