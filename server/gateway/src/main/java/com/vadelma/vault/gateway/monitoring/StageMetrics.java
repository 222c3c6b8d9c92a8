package com.vadelma.vault.gateway.monitoring;

import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sums the traces of operations by type and stage, with the slow ones apart. Thread-safe. */
final class StageMetrics {
  /** With a gateway's other work, an operation that takes longer risks a limit of 25 ms. */
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Counter operationCounts;
  private final Counter stageSeconds;
  private final List<Series> fetches;
  private final List<Series> stores;
  private final List<Series> deletes;

  private record Series(CounterDataPoint operationCount, Map<Stage, CounterDataPoint> seconds) {}

  StageMetrics(PrometheusRegistry registry) {
    operationCounts =
        PrometheusShardMetrics.createCounter(
                "traced_operations", "Operations that the shards led here answered")
            .labelNames("operation", "slow")
            .register(registry);
    stageSeconds =
        PrometheusShardMetrics.createCounter(
                "stage_seconds", "Time that those operations spent in each stage")
            .labelNames("operation", "slow", "stage")
            .register(registry);
    fetches = createSeries("fetch");
    stores = createSeries("store");
    deletes = createSeries("delete");
  }

  /** Returns the series of the fast and of the slow operations. */
  private List<Series> createSeries(String operation) {
    return List.of(createSeries(operation, "false"), createSeries(operation, "true"));
  }

  private Series createSeries(String operation, String slow) {
    var seconds = new EnumMap<Stage, CounterDataPoint>(Stage.class);
    for (Stage stage : Stage.values()) {
      seconds.put(
          stage, stageSeconds.labelValues(operation, slow, stage.name().toLowerCase(Locale.ROOT)));
    }
    return new Series(operationCounts.labelValues(operation, slow), seconds);
  }

  void recordTrace(Operation operation, OperationTrace trace) {
    List<Series> bySpeed =
        switch (operation) {
          case Operation.Fetch _ -> fetches;
          case Operation.Store _ -> stores;
          case Operation.Delete _ -> deletes;
        };
    Series series = bySpeed.get(trace.getTotalNanos() > SLOW_NANOS ? 1 : 0);
    series.operationCount().inc();
    series
        .seconds()
        .forEach(
            (stage, counter) -> {
              if (trace.getNanos(stage) > 0) {
                counter.inc(Unit.nanosToSeconds(trace.getNanos(stage)));
              }
            });
  }
}
