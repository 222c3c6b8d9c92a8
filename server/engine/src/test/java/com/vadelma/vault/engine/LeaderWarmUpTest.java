package com.vadelma.vault.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.StorageMetrics;
import io.netty.channel.DefaultEventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  private final DefaultEventLoop loop = new DefaultEventLoop();
  private final EventLoopScheduler scheduler = new EventLoopScheduler(loop);
  private final CountingMetrics metrics = new CountingMetrics();
  private final LeaderWarmUp warmUp =
      new LeaderWarmUp(scheduler, scheduler, metrics, StorageMetrics.NONE, transport -> transport);

  private static final class CountingMetrics implements ShardMetrics {
    final Map<Counter, Long> counts = new ConcurrentHashMap<>();

    @Override
    public void addCount(Counter counter, long amount) {
      counts.merge(counter, amount, Long::sum);
    }
  }

  @AfterEach
  void stopLoop() throws InterruptedException {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
  }

  @Test
  void warmUpRunsHitsMissesStoresAndJobs() throws InterruptedException {
    assertThat(warmUp.runOperations(() -> false)).isGreaterThan(5000);

    assertThat(metrics.counts)
        .containsKeys(
            ShardMetrics.Counter.CACHE_HITS,
            ShardMetrics.Counter.CACHE_MISSES,
            ShardMetrics.Counter.LOG_BATCHES,
            ShardMetrics.Counter.FINISHED_JOBS);
  }

  @Test
  void cancelledWarmUpSubmitsNoOperation() throws InterruptedException {
    assertThat(warmUp.runOperations(() -> true)).isZero();
    assertThat(metrics.counts).isEmpty();
  }
}
