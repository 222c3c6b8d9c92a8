package com.vadelma.vault.gateway.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.Scheduler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.SummarySnapshot;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ShardTaskMetricsTest {
  @Test
  void exportsTheLongestTaskAndCountsThoseOverOneMillisecond() {
    var registry = new PrometheusRegistry();
    var cpuNanos = new AtomicLong();
    var channel = new EmbeddedChannel();
    Scheduler scheduler =
        new ShardTaskMetrics(registry, cpuNanos::get)
            .timeTasks(new EventLoopScheduler(channel.eventLoop()));

    scheduler.execute(() -> cpuNanos.addAndGet(900_000));
    scheduler.schedule(0, () -> cpuNanos.addAndGet(7_000_000));
    scheduler.execute(() -> cpuNanos.addAndGet(2_000_000));
    channel.runPendingTasks();

    var summary = ((SummarySnapshot) registry.scrape().get(0)).getDataPoints().getFirst();
    assertThat(summary.getCount()).isEqualTo(2);
    assertThat(summary.getQuantiles().get(1).getValue()).isEqualTo(0.007);
  }
}
