package com.vadelma.vault.gateway.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Scheduler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.SummarySnapshot;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class ShardTaskMetricsTest {
  private record InlineScheduler(LongSupplier clock) implements Scheduler {
    @Override
    public long nanoTime() {
      return clock.getAsLong();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      task.run();
    }
  }

  @Test
  void exportsTheLongestTaskAndCountsThoseOverOneMillisecond() {
    var registry = new PrometheusRegistry();
    var cpuNanos = new AtomicLong();
    var sleptNanos = new AtomicLong();
    Scheduler scheduler =
        new ShardTaskMetrics(registry, cpuNanos::get)
            .timeTasks(new InlineScheduler(() -> cpuNanos.get() + sleptNanos.get()));

    scheduler.execute(() -> cpuNanos.addAndGet(900_000));
    scheduler.schedule(0, () -> cpuNanos.addAndGet(7_000_000));
    scheduler.execute(() -> cpuNanos.addAndGet(2_000_000));
    scheduler.execute(() -> sleptNanos.addAndGet(50_000_000));

    var summary = ((SummarySnapshot) registry.scrape().get(0)).getDataPoints().getFirst();
    assertThat(summary.getCount()).isEqualTo(2);
    assertThat(summary.getQuantiles().get(1).getValue()).isEqualTo(0.007);
  }
}
