package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first requests of a new leader. */
class TakeoverTest {
  private static final int LAST_PROVIDER = 3;

  private final ShardFixture fixture = new ShardFixture(PadFormat.FULL);
  private final SuccessorFixture successor = new SuccessorFixture(fixture);

  @BeforeEach
  void loadShard() {
    fixture.storeRecords(0, 300, 1);
    successor.flushUpdates();
  }

  @Test
  void storeWaitsForTheFirstListingsOfTheLastProvider() {
    fixture.providers.setLatency(
        (node, request) ->
            node.provider() == LAST_PROVIDER && request instanceof Request.ListExtents
                ? Duration.ofMillis(250).toNanos()
                : MemoryProviders.getDefaultLatencyNanos(request));
    successor.swapRoles();
    assertThat(fixture.execute(createFetch(1000))).isInstanceOf(Outcome.NotFound.class);

    assertThat(fixture.execute(createStore(1000, new byte[100])))
        .isInstanceOf(Outcome.Stored.class);
  }

  @Test
  void nodesThatHaveNotRepliedYetDoNotCountAsFull() {
    int firstNodeId = fixture.membership.listActiveNodes(LAST_PROVIDER).getFirst().id();
    fixture.providers.setLatency(
        (node, request) ->
            node.provider() == LAST_PROVIDER && node.id() != firstNodeId
                ? Duration.ofMillis(100).toNanos()
                : MemoryProviders.getDefaultLatencyNanos(request));
    successor.swapRoles();
    assertThat(fixture.execute(createFetch(1000))).isInstanceOf(Outcome.NotFound.class);

    assertThat(fixture.execute(createStore(1000, new byte[100])))
        .isInstanceOf(Outcome.Stored.class);
  }

  @Test
  void refillSendsAllItsGetsFromTheRefillThreads() {
    fixture.scheduler.advanceTime(Duration.ofSeconds(3));
    fixture.storeRecords(300, 100, 2);
    fixture.runUntil(() -> fixture.shard.getDirectory().getJobs().isEmpty());
    int[] getCount = {0};
    fixture.providers.setRequestListener(
        (_, request) ->
            getCount[0] +=
                request instanceof Request.Get || request instanceof Request.GetSlots ? 1 : 0);

    fixture.restartFromCheckpoint();
    fixture.runUntil(() -> fixture.shard.getWarmState().getMark().step() > 0);

    assertThat(Arrays.stream(fixture.refillRequestCounts)).doesNotContain(0);
    assertThat(Arrays.stream(fixture.refillRequestCounts).sum()).isEqualTo(getCount[0]);
    fixture.checkAllRecords();
  }

  @Test
  void leaderCatchesUpUntilTheJobsThatWaitedForItsRefillHaveFinished() {
    fixture.runUntil(() -> !fixture.shard.getDirectory().getJobs().isEmpty());
    fixture.jobNanos = Duration.ofMillis(500).toNanos();
    fixture.restartFromCheckpoint();
    fixture.submit(createFetch(0));
    fixture.runUntil(() -> fixture.shard.getWarmState().getMark().step() > 0);
    long lastDelayedId = fixture.shard.getDirectory().getJobs().getLast().id();

    fixture.scheduler.advanceTime(Duration.ofMillis(400));
    assertThat(fixture.shard.getWarmState().isCatchingUp()).isTrue();

    fixture.runUntil(() -> !fixture.shard.getWarmState().isCatchingUp());
    assertThat(fixture.shard.getDirectory().getJobs().getFirst().id()).isEqualTo(lastDelayedId + 1);
    assertThat(fixture.shard.getDirectory().getJobs()).as("later jobs").isNotEmpty();
  }

  /** The pacer starts a second job later, so only a single one has a fixed time. */
  @Test
  void catchUpEndsWithin100MillisecondsOfTheEndOfItsOnlyJob() {
    fixture.runUntil(() -> fixture.shard.getDirectory().getJobs().isEmpty());
    fixture.runUntil(() -> fixture.shard.getDirectory().getJobs().size() == 1);
    fixture.jobNanos = Duration.ofMillis(500).toNanos();
    fixture.restartFromCheckpoint();
    fixture.submit(createFetch(0));
    fixture.runUntil(() -> fixture.shard.getWarmState().getMark().step() > 0);
    assertThat(fixture.shard.getDirectory().getJobs()).hasSize(1);

    fixture.scheduler.advanceTime(Duration.ofMillis(400));
    assertThat(fixture.shard.getWarmState().isCatchingUp()).isTrue();

    fixture.scheduler.advanceTime(Duration.ofMillis(200));
    assertThat(fixture.shard.getWarmState().isCatchingUp()).isFalse();
    assertThat(fixture.shard.getDirectory().getJobs()).as("later jobs").isNotEmpty();
  }

  /** Queues all puts on one link, except log batches, which have their own connections. */
  private void limitPutRate(double bytesPerSecond) {
    long[] idleNanos = {0};
    fixture.providers.setLatency(
        (_, request) -> {
          long queueNanos = 0;
          if (request instanceof Request.Put put && put.stream() != Request.Put.Stream.LOG) {
            long now = fixture.scheduler.nanoTime();
            queueNanos =
                Math.max(0, idleNanos[0] - now)
                    + (long) (1e9 * put.shares().length / bytesPerSecond);
            idleNanos[0] = now + queueNanos;
          }
          return queueNanos + MemoryProviders.getDefaultLatencyNanos(request);
        });
  }

  @Test
  void firstStoreTakesUnder100MillisecondsOnALinkOf250Megabytes() {
    limitPutRate(250e6);
    long startNanos = fixture.scheduler.nanoTime();
    successor.swapRoles();

    assertThat(fixture.execute(createStore(1000, new byte[2000])))
        .isInstanceOf(Outcome.Stored.class);
    assertThat(Duration.ofNanos(fixture.scheduler.nanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(100));
    fixture.storeRecords(0, 2000, 2);
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  /** A refused client waits a second before it retries, which is longer than the backlog lasts. */
  @Test
  void newLeaderRefusesNoMissOfABacklogThatDelaysEachByASecond() {
    int recordCount = 16_000;
    for (int first = 1000; first < 1000 + recordCount; first += 1000) {
      fixture.executeAll(
          IntStream.range(first, first + 1000)
              .mapToObj(id -> createStore(id, new byte[900]))
              .toList());
    }
    fixture.restartFromCheckpoint();
    fixture.runUntil(() -> fixture.shard.getWarmState().getMark().step() > 0);
    // Slow jobs limit the rounds to about the rate of the fetches.
    fixture.jobNanos = Duration.ofMillis(135).toNanos();

    var outcomes = new ArrayList<Outcome>();
    long[] maxNanos = {0};
    int fetchCount = 11_000;
    for (int index = 0; index < fetchCount; index++) {
      if (index >= 5500) {
        fixture.scheduler.advanceTime(Duration.ofNanos(220_000));
      }
      long startNanos = fixture.scheduler.nanoTime();
      fixture.submit(
          createFetch(1000 + index),
          outcome -> {
            outcomes.add(outcome);
            maxNanos[0] = Math.max(maxNanos[0], fixture.scheduler.nanoTime() - startNanos);
          });
    }
    fixture.runUntil(() -> outcomes.size() == fetchCount);

    assertThat(outcomes).hasOnlyElementsOfType(Outcome.Found.class);
    assertThat(Duration.ofNanos(maxNanos[0])).isGreaterThan(Duration.ofMillis(900));
  }

  @Test
  void leaderReportsServiceOnlyOnceItCanStore() {
    fixture.jobNanos = Duration.ofSeconds(1).toNanos();
    successor.swapRoles();
    assertThat(fixture.execute(createFetch(0))).isInstanceOf(Outcome.Found.class);
    assertThat(fixture.getStatus().leader().servesFetches()).isFalse();

    assertThat(fixture.execute(createStore(1000, new byte[100])))
        .isInstanceOf(Outcome.Stored.class);
    assertThat(fixture.getStatus().leader().servesFetches()).isTrue();
  }

  @Test
  void storeIsRefusedAtOnceAfterTheFirstListingsHaveFailed() {
    fixture.membership.listActiveNodes(LAST_PROVIDER).stream()
        .limit(2)
        .forEach(node -> fixture.providers.getNode(node.id()).setLink(MemoryNode.Link.REFUSING));
    successor.swapRoles();
    fixture.scheduler.advanceTime(Duration.ofMillis(100));
    long startNanos = fixture.scheduler.nanoTime();

    assertThat(fixture.execute(createStore(1000, new byte[100])))
        .isEqualTo(new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE));
    assertThat(fixture.scheduler.nanoTime()).isEqualTo(startNanos);
  }
}
