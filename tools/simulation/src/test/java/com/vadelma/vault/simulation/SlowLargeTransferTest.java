package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import java.util.ArrayList;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Providers that answer probes at once and transfers late, as on a busy machine. */
class SlowLargeTransferTest {
  private static final byte[] ID = {'a'};

  private final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
  private final RecordTag tag = shard.createLocator().computeTag(ID);
  private long pauseEndNanos;
  private long latencyNanos;
  private final ShardReplica leader =
      shard.startLeader(
          ShardSettings.DEFAULT,
          0,
          Set.of(),
          ShardMetrics.NONE,
          ShardObserver.NONE,
          transport ->
              (node, request, timeoutNanos, callback) ->
                  transport.send(
                      node,
                      request,
                      timeoutNanos,
                      response ->
                          shard.scheduleTask(
                              computeDelayNanos(request), () -> callback.accept(response))));

  private long computeDelayNanos(Request request) {
    return request instanceof Request.Probe
        ? 0
        : Math.max(latencyNanos, pauseEndNanos - shard.getNowNanos());
  }

  private Operation createStore(int size) {
    return new Operation.Store(tag, Precondition.NONE, null, ID, new byte[size]);
  }

  private Outcome runOperation(Operation operation, int pauseSeconds) {
    var outcomes = new ArrayList<Outcome>();
    leader.submit(operation, outcomes::add);
    shard.runFor(MILLISECONDS.toNanos(20));
    assertThat(outcomes).isEmpty();
    pauseEndNanos = shard.getNowNanos() + SECONDS.toNanos(pauseSeconds);
    while (outcomes.isEmpty()) {
      shard.runFor(MILLISECONDS.toNanos(10));
    }
    return outcomes.getFirst();
  }

  @Test
  void largeStoreAndFetchOutlastAPause() {
    assertThat(runOperation(createStore(8 << 20), 2)).isInstanceOf(Outcome.Stored.class);
    assertThat(runOperation(new Operation.Fetch(tag, Precondition.NONE, false), 2))
        .isInstanceOf(Outcome.Found.class);
  }

  @Test
  void longStoreDoesNotSpendTheIdleWriteBudget() {
    latencyNanos = MILLISECONDS.toNanos(600);

    assertThat(runOperation(createStore(Operation.MAX_BODY_BYTES), 0))
        .isInstanceOf(Outcome.Stored.class);
  }
}
