package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.testing.ExpectedFailure;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.HashMap;
import java.util.SplittableRandom;
import java.util.function.ToLongBiFunction;
import org.junit.jupiter.api.Test;

/**
 * Latency limits under provider faults, in virtual time. Round trips take 3 to 7 ms and commits 5.
 * A fifth of the operations are stores, and a fifth of all go to records that the cache lacks.
 */
class TailLatencyTest {
  private static final int NODES_PER_PROVIDER = 8;
  private static final int RECORD_COUNT = 5000;
  private static final int HOT_RECORD_COUNT = 100;
  private static final int OPERATIONS_PER_SECOND = 6560;
  private static final int LOAD_SECONDS = 5;
  private static final long STALL_NANOS = MILLISECONDS.toNanos(200);

  private final ShardFixture fixture =
      new ShardFixture(ShardSettings.DEFAULT.withPads(PadFormat.SEED), NODES_PER_PROVIDER, 1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final LongArrayList fetchNanos = new LongArrayList();
  private final LongArrayList storeNanos = new LongArrayList();
  private int failureCount;

  /** Gives the nanoseconds that a fault adds to a request. */
  private interface Fault extends ToLongBiFunction<StorageMember, Request> {}

  TailLatencyTest() {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    fixture.commitNanos = MILLISECONDS.toNanos(5);
    runLoad((_, _) -> 0, 4);
  }

  /** Each node is paused for 200 ms, 1% of the time. */
  @Test
  void pausedNodesKeepP999Under100Millis() {
    assertLatency(
        (node, _) -> {
          long nodeNanos =
              fixture.scheduler.nanoTime() + new SplittableRandom(node.id()).nextLong(1L << 60);
          boolean isPaused = new SplittableRandom(nodeNanos / STALL_NANOS).nextInt(100) == 0;
          return isPaused ? STALL_NANOS - nodeNanos % STALL_NANOS : 0;
        },
        0.999,
        100);
  }

  @Test
  void lateRequestsKeepP999Under100Millis() {
    assertLatency((_, _) -> random.nextInt(100) == 0 ? STALL_NANOS : 0, 0.999, 100);
  }

  /**
   * Models TCP with 2% packet loss each way: 4% of the requests wait 12 ms for a fast retransmit,
   * and 0.2% for a retransmission timeout. Both delay the later requests to their node.
   */
  @Test
  void packetLossKeepsP99Under100Millis() {
    var blockedUntilNanos = new HashMap<Integer, Long>();
    assertLatency(
        (node, _) -> {
          double draw = random.nextDouble();
          long delayNanos = draw < 0.002 ? STALL_NANOS : draw < 0.04 ? MILLISECONDS.toNanos(12) : 0;
          long nowNanos = fixture.scheduler.nanoTime();
          return blockedUntilNanos.merge(node.id(), nowNanos + delayNanos, Math::max) - nowNanos;
        },
        0.99,
        100);
  }

  /** The p99 is 20 ms without the 30 ms of distance. The limit is half a round trip above both. */
  @Test
  void distantProvidersAddOneRoundTripToP99() {
    assertLatency((_, _) -> MILLISECONDS.toNanos(30), 0.99, 20 + 30 + 15);
  }

  @Test
  @ExpectedFailure(issue = "N-unanswered-puts-stall-rounds", message = "failed operations")
  void silentNodesAndUnansweredPutsKeepP99Under50Millis() {
    assertLatency(
        (node, request) ->
            node.id() % NODES_PER_PROVIDER == 2
                    || (node.id() == 3 && request instanceof Request.Put)
                ? SECONDS.toNanos(3600)
                : 0,
        0.99,
        50);
  }

  /** A node whose disk hangs still answers probes, and gets from its page cache. */
  @Test
  void unansweredPutsOfOneNodeKeepP99Under50Millis() {
    assertLatency(
        (node, request) ->
            node.id() == 3 && request instanceof Request.Put ? SECONDS.toNanos(3600) : 0,
        0.99,
        50);
  }

  private void assertLatency(Fault fault, double quantile, double maxMillis) {
    runLoad(fault, LOAD_SECONDS);

    assertThat(failureCount).as("failed operations").isZero();
    assertThat(computeQuantileMillis(fetchNanos, quantile))
        .as("fetch latency")
        .isLessThan(maxMillis);
    assertThat(computeQuantileMillis(storeNanos, quantile))
        .as("store latency")
        .isLessThan(maxMillis);
  }

  private void runLoad(Fault fault, int seconds) {
    fixture.providers.setLatency(
        (node, request) ->
            MemoryProviders.getDefaultLatencyNanos(request)
                + random.nextLong(MILLISECONDS.toNanos(2), MILLISECONDS.toNanos(4))
                + fault.applyAsLong(node, request));
    fetchNanos.clear();
    storeNanos.clear();
    failureCount = 0;
    int operationCount = seconds * OPERATIONS_PER_SECOND;
    for (int index = 0; index < operationCount; index++) {
      submitOperation();
      fixture.scheduler.advanceTime(Duration.ofSeconds(1).dividedBy(OPERATIONS_PER_SECOND));
    }
    fixture.runUntil(() -> fetchNanos.size() + storeNanos.size() == operationCount);
  }

  private void submitOperation() {
    int id = random.nextInt(random.nextInt(5) == 0 ? RECORD_COUNT : HOT_RECORD_COUNT);
    boolean isStore = random.nextInt(5) == 0;
    long startNanos = fixture.scheduler.nanoTime();
    fixture.submit(
        isStore ? createStore(id, new byte[random.nextInt(4000)]) : createFetch(id),
        outcome -> {
          failureCount +=
              outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown ? 1 : 0;
          (isStore ? storeNanos : fetchNanos).add(fixture.scheduler.nanoTime() - startNanos);
        });
  }

  private static double computeQuantileMillis(LongArrayList nanos, double quantile) {
    nanos.unstableSort(null);
    return nanos.getLong((int) Math.ceil(quantile * nanos.size()) - 1) / 1e6;
  }
}
