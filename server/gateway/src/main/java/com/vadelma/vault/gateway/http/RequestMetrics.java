package com.vadelma.vault.gateway.http;

import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Latency and errors of record requests. Thread-safe. */
public final class RequestMetrics {
  private final Map<Action, DistributionDataPoint> latencies = new EnumMap<>(Action.class);
  private final Map<Problem, CounterDataPoint> errors = new EnumMap<>(Problem.class);
  private final DistributionDataPoint batchLatency;
  private final DistributionDataPoint queryLatency;

  public RequestMetrics(PrometheusRegistry registry) {
    Histogram latency =
        createLatencyHistogram("vadelma_request_duration_seconds")
            .help("Time from a record request's head to its answer")
            .labelNames("operation")
            .register(registry);
    for (Action action : List.of(Action.FETCH, Action.HEAD, Action.STORE, Action.DELETE)) {
      latencies.put(action, latency.labelValues(action.name().toLowerCase(Locale.ROOT)));
    }
    batchLatency = latency.labelValues("batch_get");
    queryLatency = latency.labelValues("query");
    Counter errorCount =
        Counter.builder()
            .name("vadelma_request_errors_total")
            .help("Record requests answered with an error, by status and cause")
            .labelNames("status", "cause")
            .withoutExemplars()
            .register(registry);
    for (Problem problem : Problem.values()) {
      errors.put(
          problem,
          errorCount.labelValues(Integer.toString(problem.getStatus()), problem.getCode()));
    }
  }

  /** Returns a builder with the buckets that all latency histograms share. */
  public static Histogram.Builder createLatencyHistogram(String name) {
    return Histogram.builder()
        .name(name)
        .classicOnly()
        .classicUpperBounds(0.001, 0.0025, 0.005, 0.01, 0.015, 0.025, 0.05, 0.1, 0.25, 1, 2.5, 10)
        .withoutExemplars();
  }

  void recordRequest(Action action, @Nullable Problem problem, long nanos) {
    DistributionDataPoint latency = latencies.get(action);
    if (latency != null) {
      latency.observe(Unit.nanosToSeconds(nanos));
    }
    countError(problem);
  }

  void recordBatch(@Nullable Problem problem, long nanos) {
    batchLatency.observe(Unit.nanosToSeconds(nanos));
    countError(problem);
  }

  void recordQuery(@Nullable Problem problem, long nanos) {
    queryLatency.observe(Unit.nanosToSeconds(nanos));
    countError(problem);
  }

  void countError(@Nullable Problem problem) {
    CounterDataPoint errorCount = problem == null ? null : errors.get(problem);
    if (errorCount != null) {
      errorCount.inc();
    }
  }
}
