package com.vadelma.vault.gateway.monitoring;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.http.RequestMetrics;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.StorageMetrics;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The counters and timings of all shards of one gateway. Thread-safe. */
public final class PrometheusShardMetrics implements ShardMetrics, StorageMetrics {
  private final List<CounterDataPoint> counters = new ArrayList<>();
  private final List<DistributionDataPoint> readLatencies = new ArrayList<>();
  private final List<DistributionDataPoint> writeLatencies = new ArrayList<>();
  private final io.prometheus.metrics.core.metrics.Counter badShares;
  private final StageMetrics stages;

  public PrometheusShardMetrics(PrometheusRegistry registry, Membership membership) {
    stages = new StageMetrics(registry);
    for (Counter counter : Counter.values()) {
      String subject = counter.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      counters.add(
          createCounter(counter.getMetricName(), "Count of " + subject + " in the shards led here")
              .register(registry)
              .labelValues());
    }
    badShares =
        createCounter("bad_shares", "Shares that a storage node corrupted or lost")
            .labelNames("node")
            .register(registry);
    membership.nodes().forEach(node -> badShares.initLabelValues(node.name()));
    Histogram latency =
        RequestMetrics.createLatencyHistogram("vadelma_provider_duration_seconds")
            .help("Time for a provider to return a read round's shares or make a put durable")
            .labelNames("provider", "operation")
            .register(registry);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      readLatencies.add(latency.labelValues(Integer.toString(provider), "read"));
      writeLatencies.add(latency.labelValues(Integer.toString(provider), "write"));
    }
  }

  static io.prometheus.metrics.core.metrics.Counter.Builder createCounter(
      String name, String help) {
    return io.prometheus.metrics.core.metrics.Counter.builder()
        .name("vadelma_" + name + "_total")
        .help(help)
        .withoutExemplars();
  }

  @Override
  public void addCount(Counter counter, long amount) {
    counters.get(counter.ordinal()).inc(amount);
  }

  @Override
  public void recordProviderLatency(int provider, boolean write, long nanos) {
    (write ? writeLatencies : readLatencies).get(provider).observe(Unit.nanosToSeconds(nanos));
  }

  @Override
  public void recordTrace(Operation operation, OperationTrace trace) {
    stages.recordTrace(operation, trace);
  }

  @Override
  public void recordBadShare(String nodeName) {
    badShares.labelValues(nodeName).inc();
  }

  @Override
  public void countHedge() {
    addCount(Counter.HEDGES, 1);
  }

  @Override
  public void countSlotsRead(int slotCount) {
    addCount(Counter.SLOTS_READ, slotCount);
  }

  @Override
  public void countSlotsWritten(int slotCount) {
    addCount(Counter.SLOTS_WRITTEN, slotCount);
  }

  @Override
  public void countExtentsDeleted(int extentCount) {
    addCount(Counter.EXTENTS_DELETED, extentCount);
  }
}
