package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The nodes of provider 3 restart once a second, and list no extents until that ends. */
class PadReplenishmentTest {
  private static final int MIN_PAD_POOL_SIZE = 1024;

  private final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
  private final CountingMetrics metrics = new CountingMetrics();
  private final Operation fetch =
      new Operation.Fetch(shard.createLocator().computeTag(new byte[1]), Precondition.NONE, false);
  private boolean isRestarting;
  private long incarnation;

  @Test
  void longSuspensionEndsOnceTheNodesStopRestarting() {
    ShardReplica leader =
        shard.startLeader(
            new ShardSettings(512, 3, 6000, 86_400, 60, MIN_PAD_POOL_SIZE, 100),
            0,
            Set.of(),
            metrics,
            ShardObserver.NONE,
            transport ->
                (node, request, timeoutNanos, callback) ->
                    transport.send(
                        node,
                        request,
                        timeoutNanos,
                        response ->
                            callback.accept(
                                node.provider() == 3 ? replaceState(response) : response)));
    isRestarting = true;
    for (int seconds = 0, pausedSeconds = 0; pausedSeconds < 66; seconds++) {
      assertThat(seconds).as("seconds until flushes pause for over 64 s").isLessThan(1800);
      long flushCount = metrics.getCount(Counter.FLUSHES);
      fetchOncePerSecond(leader, 1);
      pausedSeconds = flushCount == metrics.getCount(Counter.FLUSHES) ? pausedSeconds + 1 : 0;
    }
    assertThat(getPadPoolSize(leader)).isLessThan(MIN_PAD_POOL_SIZE * 3 / 4);

    isRestarting = false;
    fetchOncePerSecond(leader, 35);

    assertThat(getPadPoolSize(leader)).isGreaterThanOrEqualTo(MIN_PAD_POOL_SIZE * 3 / 4);
  }

  private Response replaceState(Response response) {
    var state = new Response.NodeState(incarnation, false);
    return switch (response) {
      case Response.Shares reply -> new Response.Shares(state, reply.shares());
      case Response.Extents reply ->
          new Response.Extents(state, isRestarting ? List.of() : reply.extents());
      case Response.Labels reply -> new Response.Labels(state, reply.labels());
      default -> new Response.Done(state);
    };
  }

  private void fetchOncePerSecond(ShardReplica leader, int seconds) {
    for (int second = 0; second < seconds; second++) {
      incarnation += isRestarting ? 1 : 0;
      leader.submit(fetch, _ -> {});
      shard.runFor(SECONDS.toNanos(1));
    }
  }

  private int getPadPoolSize(ShardReplica leader) {
    CompletableFuture<ShardStatus> status = leader.getStatus();
    fetchOncePerSecond(leader, 1);
    return status.join().leader().padPoolSize();
  }
}
