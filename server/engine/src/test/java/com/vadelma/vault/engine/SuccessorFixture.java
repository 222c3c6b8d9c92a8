package com.vadelma.vault.engine;

import com.vadelma.vault.consensus.WarmState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A follower of a {@link ShardFixture}, whose log entries and updates the test delivers. */
final class SuccessorFixture {
  ShardReplica follower;

  /** Whether committed log entries wait for {@link #applyLogEntries}. */
  boolean isLagging;

  private final ShardFixture fixture;
  private final Queue<Runnable> unappliedEntries = new ArrayDeque<>();
  private long streamId = 1;
  private long nextIndex;

  SuccessorFixture(ShardFixture fixture) {
    this.fixture = fixture;
    follower = fixture.createReplica(fixture.captureCheckpoint());
    fixture.commitListener =
        (term, entry) -> {
          unappliedEntries.add(() -> follower.applyLogEntry(term, entry));
          if (!isLagging) {
            applyLogEntries();
          }
        };
  }

  void applyLogEntries() {
    while (!unappliedEntries.isEmpty()) {
      unappliedEntries.remove().run();
    }
  }

  WarmState.Update takeUpdate() {
    var update = fixture.shard.getWarmState().takeUpdate(streamId, nextIndex++);
    fixture.runUntil(update::isDone);
    return update.join();
  }

  /** Returns the acknowledgement. A refusal starts a new stream, as it does on a gateway. */
  CompletableFuture<?> deliverUpdate(WarmState.Update update) {
    CompletableFuture<?> result = follower.getWarmState().receiveUpdate(update.encoder().get());
    fixture.scheduler.advanceTime(Duration.ZERO);
    if (result.isCompletedExceptionally()) {
      restartStream();
    }
    return result;
  }

  void restartStream() {
    streamId++;
    nextIndex = 0;
  }

  /** Sends updates until one without a backlog is acknowledged. */
  void flushUpdates() {
    for (int count = 0; count < 1000; count++) {
      WarmState.Update update = takeUpdate();
      if (deliverUpdate(update).isCompletedExceptionally()) {
        fixture.scheduler.advanceTime(Duration.ofMillis(10));
      } else if (!update.hasBacklog()) {
        return;
      }
    }
    throw new AssertionError("the stream did not catch up within 1,000 updates");
  }

  /** Makes the follower lead, and the leader follow. */
  void swapRoles() {
    applyLogEntries();
    ShardReplica formerLeader = fixture.shard;
    fixture.changeLeader(follower);
    follower = formerLeader;
    restartStream();
  }
}
