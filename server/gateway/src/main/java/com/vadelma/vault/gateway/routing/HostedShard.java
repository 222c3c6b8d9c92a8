package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.SplitStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard replica of this gateway, with what routing must know about its leadership. */
public final class HostedShard implements LogStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(HostedShard.class);
  private static final long NOT_LEADING = -1;
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long ACTIVATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long START_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long QUIESCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
  private static final long QUIESCE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** How long after the start of a transfer the routers wait for the next leader to serve. */
  private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final int index;
  private final Shard shard;
  private final Scheduler scheduler;
  private final BooleanSupplier mayLead;
  private final Runnable onClaimChanged;
  private int pendingCount;
  private volatile long term = NOT_LEADING;
  private long electedTerm = NOT_LEADING;
  private volatile boolean suspended;
  private volatile long transferredTerm = NOT_LEADING;
  private long transferCount;
  private volatile @Nullable ShardStatus status;
  private volatile boolean isStatusFailing;
  private volatile boolean isActive;

  HostedShard(
      int index,
      Shard shard,
      Scheduler scheduler,
      BooleanSupplier mayLead,
      Runnable onClaimChanged) {
    this.mayLead = mayLead;
    this.index = index;
    this.shard = shard;
    this.scheduler = scheduler;
    this.onClaimChanged = onClaimChanged;
  }

  public Shard getShard() {
    return shard;
  }

  /** Returns a status that is at most a polling interval old, or null if there is none. */
  public @Nullable ShardStatus getRecentStatus() {
    return status;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  @Nullable LeaderClaim getClaim(String gateway) {
    long leadingTerm = term;
    if (leadingTerm != NOT_LEADING && !suspended) {
      return new LeaderClaim(index, leadingTerm, gateway, describeProblem());
    }
    long formerTerm = transferredTerm;
    return formerTerm == NOT_LEADING
        ? null
        : new LeaderClaim(index, formerTerm, gateway, LeaderClaim.TRANSFER);
  }

  /** Must be called on the shard thread, where it also calls {@code callback}. */
  void submitOperation(Operation operation, Consumer<Outcome> callback, long submissionNanos) {
    if (suspended) {
      callback.accept(Router.NOT_LEADER);
      return;
    }
    pendingCount++;
    shard.submit(
        operation,
        outcome -> {
          pendingCount--;
          callback.accept(outcome);
        },
        submissionNanos);
  }

  /** Polls until the shard is active, which it then stays. */
  void pollActivation() {
    shard
        .getSplitStatus()
        .whenComplete((split, _) -> scheduler.execute(() -> recordActivation(split)));
  }

  private void recordActivation(@Nullable SplitStatus split) {
    if (split != null && split.isActive()) {
      isActive = true;
      onClaimChanged.run();
    } else {
      scheduler.schedule(ACTIVATION_POLL_NANOS, this::pollActivation);
    }
  }

  void pollStatus() {
    // Runs recordStatus as a scheduler task, where an exception halts the process. A dependent
    // stage of the future would swallow it.
    shard
        .getStatus()
        .whenComplete(
            (current, failure) -> scheduler.execute(() -> recordStatus(current, failure)));
  }

  /**
   * Stores the status and schedules the next poll. The shard keeps serving after a {@code failure},
   * because reading the status changes no state.
   */
  private void recordStatus(@Nullable ShardStatus current, @Nullable Throwable failure) {
    if (failure != null && !isStatusFailing) {
      LOG.error("Shard {} cannot report its status", index, failure);
    }
    String previousProblem = describeProblem();
    status = current;
    isStatusFailing = failure != null;
    if (!previousProblem.equals(describeProblem())) {
      onClaimChanged.run();
    }
    scheduler.schedule(STATUS_INTERVAL_NANOS, this::pollStatus);
  }

  ShardStatus.@Nullable LeaderStatus getLeaderStatus() {
    ShardStatus recent = status;
    return recent == null ? null : recent.leader();
  }

  private boolean hasUnreachableProvider() {
    ShardStatus.LeaderStatus leader = getLeaderStatus();
    return leader != null && !leader.unreachableProviders().isEmpty();
  }

  private String describeProblem() {
    ShardStatus.LeaderStatus leader = getLeaderStatus();
    if (leader == null) {
      return isStatusFailing ? "its leader cannot report its status" : "its leader is starting";
    }
    if (!leader.unreachableProviders().isEmpty()) {
      return "providers " + leader.unreachableProviders() + " are unreachable";
    }
    if (!leader.servesFetches()) {
      return "operations are refused: " + leader.refusalCause();
    }
    return isActive ? "" : LeaderClaim.INACTIVE;
  }

  @Override
  public void startLeading(ReplicatedLog log, long newTerm) {
    electedTerm = newTerm;
    startLeadingWhenAllowed(log, newTerm);
  }

  private void startLeadingWhenAllowed(ReplicatedLog log, long newTerm) {
    if (electedTerm != newTerm) {
      return;
    }
    if (mayLead.getAsBoolean()) {
      shard.startLeading(log, newTerm);
      term = newTerm;
      onClaimChanged.run();
    } else {
      scheduler.schedule(START_RETRY_NANOS, () -> startLeadingWhenAllowed(log, newTerm));
    }
  }

  @Override
  public void stopLeading() {
    electedTerm = NOT_LEADING;
    term = NOT_LEADING;
    onClaimChanged.run();
    shard.stopLeading();
  }

  /**
   * Sends new operations back to the routers, and completes when the running ones have finished or
   * timed out. So the transfer makes no outcome unknown unless one is that slow.
   */
  @Override
  public CompletableFuture<?> prepareTransfer() {
    // Announces the transfer, so that routers wait for the next leader, except in a provider's
    // outage, when that leader could not serve either.
    transferredTerm = hasUnreachableProvider() ? NOT_LEADING : term;
    long transferNumber = ++transferCount;
    scheduler.schedule(TRANSFER_TIMEOUT_NANOS, () -> expireTransfer(transferNumber));
    suspended = true;
    onClaimChanged.run();
    CompletableFuture<?> prepared = shard.prepareTransfer();
    var idle = new CompletableFuture<Boolean>();
    completeWhenIdle(idle, scheduler.nanoTime() + QUIESCE_TIMEOUT_NANOS);
    return CompletableFuture.allOf(prepared, idle);
  }

  private void expireTransfer(long transferNumber) {
    if (transferNumber == transferCount) {
      transferredTerm = NOT_LEADING;
      onClaimChanged.run();
    }
  }

  private void completeWhenIdle(CompletableFuture<Boolean> idle, long deadlineNanos) {
    if (pendingCount == 0 || scheduler.nanoTime() - deadlineNanos > 0) {
      idle.complete(pendingCount == 0);
    } else {
      scheduler.schedule(QUIESCE_POLL_NANOS, () -> completeWhenIdle(idle, deadlineNanos));
    }
  }

  @Override
  public void finishTransfer() {
    suspended = false;
    onClaimChanged.run();
  }

  @Override
  public WarmState getWarmState() {
    return shard.getWarmState();
  }

  @Override
  public Executor getExecutor() {
    return shard.getExecutor();
  }

  @Override
  public void applyLogEntry(long entryTerm, byte[] logEntry) {
    shard.applyLogEntry(entryTerm, logEntry);
  }

  @Override
  public Checkpoint captureCheckpoint() {
    return shard.captureCheckpoint();
  }

  @Override
  public Runnable readCheckpoint(InputStream input) throws IOException {
    return shard.readCheckpoint(input);
  }
}
