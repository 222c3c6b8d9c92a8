package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.shard.Operation;
import com.vadelma.vault.shard.Outcome;
import com.vadelma.vault.shard.Shard;
import com.vadelma.vault.shard.ShardStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard replica of this gateway, with what routing must know about its leadership. */
public final class HostedShard implements LogStateMachine {
  private static final long NOT_LEADING = -1;
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long START_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final int index;
  private final Shard shard;
  private final Scheduler scheduler;
  private final BooleanSupplier mayLead;
  private final Runnable onClaimChanged;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private volatile long term = NOT_LEADING;
  private long electedTerm = NOT_LEADING;
  private volatile boolean suspended;
  private volatile @Nullable ShardStatus status;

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

  public int getIndex() {
    return index;
  }

  public Shard getShard() {
    return shard;
  }

  /** Returns a status that is at most a polling interval old, or null before the first. */
  public @Nullable ShardStatus getRecentStatus() {
    return status;
  }

  /**
   * While suspended, new operations wait in the routers. A transfer of leadership that begins when
   * {@link #getPendingCount} is zero therefore leaves no outcome unknown.
   */
  public void setSuspended(boolean suspended) {
    this.suspended = suspended;
    onClaimChanged.run();
  }

  public int getPendingCount() {
    return pendingCount.get();
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  @Nullable LeaderClaim getClaim(String gateway) {
    long leadingTerm = term;
    return leadingTerm == NOT_LEADING || suspended
        ? null
        : new LeaderClaim(index, leadingTerm, gateway, describeProblem());
  }

  /** Must be called on the shard thread, where it also calls {@code callback}. */
  void submit(Operation operation, Consumer<Outcome> callback) {
    pendingCount.incrementAndGet();
    Consumer<Outcome> countingCallback =
        outcome -> {
          pendingCount.decrementAndGet();
          callback.accept(outcome);
        };
    if (suspended) {
      countingCallback.accept(Router.NOT_LEADER);
    } else {
      shard.submit(operation, countingCallback);
    }
  }

  void pollStatus() {
    shard
        .getStatus()
        .thenAccept(
            current -> {
              String previousProblem = describeProblem();
              status = current;
              if (!previousProblem.equals(describeProblem())) {
                onClaimChanged.run();
              }
              scheduler.schedule(STATUS_INTERVAL_NANOS, this::pollStatus);
            });
  }

  private String describeProblem() {
    ShardStatus recent = status;
    ShardStatus.LeaderStatus leader = recent == null ? null : recent.leader();
    if (leader == null) {
      return "its leader is starting";
    }
    if (!leader.unreachableProviders().isEmpty()) {
      return "providers " + leader.unreachableProviders() + " are unreachable";
    }
    return leader.refusalCause() == null ? "" : "operations are refused: " + leader.refusalCause();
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

  @Override
  public Executor getExecutor() {
    return shard.getExecutor();
  }

  @Override
  public void applyEntry(long entryTerm, byte[] entry) {
    shard.applyEntry(entryTerm, entry);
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
