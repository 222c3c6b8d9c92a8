package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureDeadlineTest {
  private static final int DEADLINE_SECONDS = 20;

  /** Rounds of the least size would need 22 s to sweep these records. */
  private static final int RECORD_COUNT = 30_000;

  private static final int BURST_STORES_PER_MILLISECOND = 8;

  private final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
  private final RecordLocator locator = shard.createLocator();
  private final Map<Label, Long> extentCreationNanos = new HashMap<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private long maxExtentAgeNanos;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void extentsOfABurstAreDeletedInTime(int laterStoresPerMillisecond) {
    ShardReplica leader =
        shard.startLeader(
            new ShardSettings(512, 3, 6000, DEADLINE_SECONDS, 60, 1024, 1000),
            0,
            Set.of(),
            ShardMetrics.NONE,
            ShardObserver.NONE,
            transport ->
                (node, request, timeoutNanos, callback) -> {
                  recordRequest(request);
                  transport.send(node, request, timeoutNanos, callback);
                });

    storeRecords(leader, BURST_STORES_PER_MILLISECOND, RECORD_COUNT / BURST_STORES_PER_MILLISECOND);
    storeRecords(leader, laterStoresPerMillisecond, SECONDS.toMillis(DEADLINE_SECONDS));

    extentCreationNanos.values().forEach(this::recordExtentAge);
    assertThat(outcomes)
        .hasSizeGreaterThanOrEqualTo(RECORD_COUNT)
        .hasOnlyElementsOfType(Outcome.Stored.class);
    // The nodes have the last quarter to overwrite the bytes.
    assertThat(maxExtentAgeNanos).isLessThan(SECONDS.toNanos(DEADLINE_SECONDS) * 3 / 4);
  }

  /** Each cycle, of half the deadline, fences all extents and so discards the pad pool. */
  @Test
  void quietShardReplenishesItsPadsInEveryErasureCycle() {
    ShardReplica leader =
        shard.startLeader(
            new ShardSettings(512, 3, 6000, DEADLINE_SECONDS, 60, 1024, 1000),
            0,
            Set.of(),
            ShardMetrics.NONE,
            ShardObserver.NONE,
            transport -> transport);
    storeRecords(leader, 1, 100);

    long replenishedNanos = shard.getNowNanos();
    for (int tick = 0; tick < 10 * 20 * DEADLINE_SECONDS; tick++) {
      CompletableFuture<ShardStatus> status = leader.getStatus();
      shard.runFor(MILLISECONDS.toNanos(100));
      if (status.join().leader().padPoolSize() > 1024 / 4) {
        replenishedNanos = shard.getNowNanos();
      }
      assertThat(shard.getNowNanos() - replenishedNanos)
          .as("nanoseconds without available pads at tick %d", tick)
          .isLessThan(SECONDS.toNanos(1));
    }
  }

  private void storeRecords(ShardReplica leader, int storesPerMillisecond, long durationMillis) {
    int recordIndex = 0;
    for (long millis = 0; millis < durationMillis; millis++) {
      for (int count = 0; count < storesPerMillisecond; count++) {
        byte[] id = ("r" + recordIndex++).getBytes(UTF_8);
        leader.submit(
            new Operation.Store(locator.computeTag(id), Precondition.NONE, null, id, new byte[400]),
            outcomes::add);
      }
      shard.runFor(MILLISECONDS.toNanos(1));
    }
  }

  private void recordRequest(Request request) {
    if (request instanceof Request.Put put) {
      extentCreationNanos.putIfAbsent(put.extent(), shard.getNowNanos());
    } else if (request instanceof Request.Delete delete) {
      delete.extents().stream()
          .filter(extentCreationNanos::containsKey)
          .forEach(extent -> recordExtentAge(extentCreationNanos.remove(extent)));
    }
  }

  private void recordExtentAge(long creationNanos) {
    maxExtentAgeNanos = Math.max(maxExtentAgeNanos, shard.getNowNanos() - creationNanos);
  }
}
