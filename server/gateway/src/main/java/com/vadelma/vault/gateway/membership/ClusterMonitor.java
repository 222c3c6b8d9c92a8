package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.monitoring.GatewayMetrics;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Inspects the cluster periodically, which advances the erasure time, and exports the last report
 * as metrics. A scrape thus never waits for a node. Thread-safe.
 */
public final class ClusterMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMonitor.class);
  private static final int INSPECTIONS_PER_DEADLINE = 16;
  private static final int INSPECTIONS_PER_CERTIFICATE_REFRESH = 15;
  private static final int MIN_INTERVAL_SECONDS = 5;
  private static final int MAX_INTERVAL_SECONDS = 60;

  private final ClusterInspector inspector;
  private final GatewayMetrics metrics;
  private final Thread thread;

  ClusterMonitor(ClusterInspector inspector, GatewayMetrics metrics, long erasureDeadlineSeconds) {
    this.inspector = inspector;
    this.metrics = metrics;
    addNodeGauge("node_used_bytes", "Space of a storage node's shares", NodeReport::usedBytes);
    addNodeGauge(
        "node_spare_bytes", "Space left until a storage node is low", NodeReport::spareBytes);
    addNodeGauge(
        "node_certificate_expiry_timestamp_seconds",
        "When a storage node's certificate expires",
        node -> parseEpochSeconds(node.certificateExpiry()));
    metrics.registerGauge(
        "worker_unreachable",
        "1 if a worker did not answer the last inspection",
        gauge ->
            inspector
                .getLastReport()
                .map(ClusterReport::workers)
                .orElse(List.of())
                .forEach(worker -> gauge.call(worker.reachable() ? 0 : 1, worker.name())),
        "worker");
    metrics.registerGauge(
        "member_release",
        "1 for the release that a member runs",
        this::reportReleases,
        "member",
        "version");
    metrics.addGauge(
        "erased_before_timestamp_seconds",
        "Records deleted before this time have left all providers; 0 if unknown",
        () ->
            inspector
                .getLastReport()
                .map(report -> parseEpochSeconds(report.erasedBefore()))
                .orElse(0L));
    var interval =
        Duration.ofSeconds(
            Math.clamp(
                erasureDeadlineSeconds / INSPECTIONS_PER_DEADLINE,
                MIN_INTERVAL_SECONDS,
                MAX_INTERVAL_SECONDS));
    thread = Thread.ofVirtual().name("cluster-monitor").start(() -> inspectUntilClosed(interval));
  }

  private void inspectUntilClosed(Duration interval) {
    for (long count = 0; ; count++) {
      try {
        if (count % INSPECTIONS_PER_CERTIFICATE_REFRESH == 0) {
          inspector.refreshCertificates(interval);
        } else {
          Thread.sleep(interval);
        }
        inspector.refreshLastReport();
        inspector.advanceErasureTime();
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        LOG.warn("Cannot inspect the cluster", e);
      }
    }
  }

  private void addNodeGauge(
      String name, String help, Function<NodeReport, @Nullable Long> getValue) {
    metrics.registerGauge(
        name,
        help,
        gauge -> {
          for (NodeReport node :
              inspector.getLastReport().map(ClusterReport::nodes).orElse(List.of())) {
            Long value = getValue.apply(node);
            if (value != null) {
              gauge.call(value, node.name());
            }
          }
        },
        "node");
  }

  private void reportReleases(GaugeWithCallback.Callback gauge) {
    BiConsumer<String, @Nullable String> reportRelease =
        (name, version) -> {
          if (version != null) {
            gauge.call(1, name, version);
          }
        };
    inspector
        .getLastReport()
        .ifPresent(
            report -> {
              report
                  .gateways()
                  .forEach(gateway -> reportRelease.accept(gateway.name(), gateway.version()));
              report.nodes().forEach(node -> reportRelease.accept(node.name(), node.version()));
            });
  }

  private static @Nullable Long parseEpochSeconds(@Nullable String time) {
    return time == null ? null : Instant.parse(time).getEpochSecond();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
