package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A busy shard whose providers have spare nodes, some of which answer late or never. */
class SlowNodeTest {
  private static final int NODES_PER_PROVIDER = 12;
  private static final int OPERATIONS_PER_SECOND = 10_000;

  private final ScaledShard shard = ScaledShard.createInSteadyState(5000, NODES_PER_PROVIDER);

  @Test
  void distantProviderDoesNotCountAsStalled() {
    var random = new SplittableRandom(1);
    shard.providers.extraDelay =
        (node, _) -> node.provider() == 3 ? MILLISECONDS.toNanos(random.nextInt(4, 13)) : 0;
    shard.runHospitalLoad(OPERATIONS_PER_SECOND, 1);
    long stallCount = shard.metrics.getCount(Counter.STALLED_EXTENTS);

    shard.runHospitalLoad(OPERATIONS_PER_SECOND, 2);

    assertThat(shard.metrics.getCount(Counter.STALLED_EXTENTS)).isEqualTo(stallCount);
  }

  @Test
  void silentNodeInEachProviderStaysOutOfTheLatencyTail() {
    shard.runHospitalLoad(OPERATIONS_PER_SECOND, 1);
    var latencies = new LongArrayList();
    shard.outcomeListener =
        (outcome, nanos) -> {
          assertThat(outcome).isNotInstanceOfAny(Outcome.Refused.class, Outcome.Unknown.class);
          latencies.add(nanos);
        };

    shard.providers.extraDelay =
        (node, _) -> node.id() % NODES_PER_PROVIDER == 1 ? MINUTES.toNanos(1) : 0;
    shard.runHospitalLoad(OPERATIONS_PER_SECOND, 2);

    latencies.unstableSort(null);
    assertThat(latencies.getLong(latencies.size() * 999 / 1000))
        .isLessThan(MILLISECONDS.toNanos(50));
  }
}
