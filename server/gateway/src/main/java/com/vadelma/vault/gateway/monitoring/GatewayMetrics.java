package com.vadelma.vault.gateway.monitoring;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.routing.HostedShard;
import com.vadelma.vault.gateway.routing.ShardTable;
import com.vadelma.vault.shard.api.EngineStatus;
import com.vadelma.vault.shard.api.EngineStatus.KeptExtent;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.api.ShardStatus.LeaderStatus;
import com.vadelma.vault.shard.api.ShardStatus.NodeStatus;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** A gateway's metric registry, and the gauges that are read at each scrape. Thread-safe. */
public final class GatewayMetrics {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final ShardTable shards;

  public GatewayMetrics(ShardTable shards) {
    this.shards = shards;
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
    addGauge("led_shards", "Shards that this gateway leads", () -> listLedShards().size());
    addShardGauge("records", "Live records", ShardStatus::recordCount);
    addShardGauge("live_bytes", "Bytes of live records", ShardStatus::liveBytes);
    addShardGauge("stored_slots", "Shares stored at each provider", ShardStatus::storedSlots);
    addShardGauge("quarantined_pages", "Unreadable blocks", ShardStatus::quarantinedPages);
    addShardGauge("oldest_key_generation", "Oldest key in use", ShardStatus::oldestKeyGeneration);
    addShardGauge(
        "oldest_extent_age_seconds",
        "Age of the oldest extent",
        GatewayMetrics::getErasureAgeSeconds);
    addLeaderGauge("pad_pool_size", "Log cells whose pads are written", LeaderStatus::padPoolSize);
    addLeaderGauge(
        "repair_backlog_extents", "Extents that lack a copy", LeaderStatus::repairBacklogExtents);
    addEngineGauges();
    addNodeGauge(
        "node_unreachable", "1 if a storage node does not reply", node -> !node.reachable());
    addNodeGauge("node_low_space", "1 if a storage node is nearly full", NodeStatus::lowSpace);
    addNodeGauge(
        "node_unwritable",
        "1 if a storage node replies but takes no writes",
        node -> shards.findWriteFaults().nodes().contains(node.name()));
    addProviderGauge(
        "provider_unreachable",
        "1 if no node of a provider replies",
        LeaderStatus::unreachableProviders);
    addProviderGauge(
        "provider_unwritable",
        "1 if a provider replies but takes no writes",
        leader -> leader.writeFaults().providers());
  }

  private static long getErasureAgeSeconds(ShardStatus status) {
    EngineStatus engine = getLeader(status).engine();
    return engine == null ? status.extents().oldestAgeSeconds() : engine.deadDataAgeSeconds();
  }

  private void addEngineGauges() {
    addLeaderGauge(
        "rounds_stalled",
        "1 if only cached records are served",
        leader -> leader.writeFaults().roundsStalled() ? 1 : 0);
    addEngineGauge("blocks", "Blocks of records", EngineStatus::blockCount);
    addEngineGauge("pinned_blocks", "Blocks that must stay cached", EngineStatus::pinnedBlocks);
    addEngineGauge("dirty_blocks", "Blocks that are only in the log", EngineStatus::dirtyBlocks);
    addEngineGauge("unfinished_jobs", "Planned or running jobs", EngineStatus::unfinishedJobs);
    addEngineGauge("job_lag_ratio", "Used fraction of the jobs' lag", EngineStatus::lagFraction);
    addEngineGauge("array_overflows", "Overflows since creation", EngineStatus::overflowCount);
    addEngineGauge("refreshing", "1 during a refresh or repair", e -> e.refreshing() ? 1 : 0);
    addEngineGauge("refilling", "1 while pinned blocks are restored", e -> e.refilling() ? 1 : 0);
    addEngineGauge("incomplete_blocks", "Blocks that lack a slot", EngineStatus::incompleteBlocks);
    addEngineGauge(
        "kept_extents",
        "Extents that damaged slots keep",
        engine -> engine.keptExtents().stream().map(KeptExtent::counter).distinct().count());
  }

  /** Reports 0 for a shard without an {@link EngineStatus}, so that every query has samples. */
  private void addEngineGauge(String name, String help, ToDoubleFunction<EngineStatus> value) {
    addLeaderGauge(
        name, help, leader -> leader.engine() == null ? 0 : value.applyAsDouble(leader.engine()));
  }

  public PrometheusRegistry getRegistry() {
    return registry;
  }

  public Route getRoute() {
    return Route.ofMonitoring("/metrics", _ -> renderMetrics());
  }

  /** Adds the gauge {@code vadelma_NAME}. */
  public void addGauge(String name, String help, DoubleSupplier value) {
    registerGauge(name, help, gauge -> gauge.call(value.getAsDouble()));
  }

  private Reply renderMetrics() throws IOException {
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    writer.write(text, registry.scrape());
    return Reply.ofContent(200, writer.getContentType(), text.toByteArray());
  }

  /**
   * Returns the shards that this gateway leads, so that a sum over all gateways counts each once.
   */
  private List<ShardStatus> listLedShards() {
    return shards.getShards().stream()
        .map(HostedShard::getRecentStatus)
        .filter(status -> status != null && status.leader() != null)
        .toList();
  }

  private static LeaderStatus getLeader(ShardStatus status) {
    return Objects.requireNonNull(status.leader());
  }

  private void addShardGauge(String name, String help, ToDoubleFunction<ShardStatus> value) {
    registerGauge(
        name,
        help,
        gauge ->
            listLedShards()
                .forEach(
                    shard -> gauge.call(value.applyAsDouble(shard), String.valueOf(shard.shard()))),
        "shard");
  }

  private void addLeaderGauge(String name, String help, ToDoubleFunction<LeaderStatus> value) {
    addShardGauge(name, help, status -> value.applyAsDouble(getLeader(status)));
  }

  private void addNodeGauge(String name, String help, Predicate<NodeStatus> condition) {
    registerGauge(
        name,
        help,
        gauge ->
            listLedShards().stream()
                .flatMap(status -> getLeader(status).nodes().stream())
                .collect(Collectors.toMap(NodeStatus::name, condition::test, Boolean::logicalOr))
                .forEach((node, holds) -> gauge.call(holds ? 1 : 0, node)),
        "node");
  }

  private void addProviderGauge(
      String name, String help, Function<LeaderStatus, List<Integer>> selector) {
    registerGauge(
        name,
        help,
        gauge -> {
          List<Integer> selected =
              listLedShards().stream()
                  .flatMap(status -> selector.apply(getLeader(status)).stream())
                  .toList();
          for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
            gauge.call(selected.contains(provider) ? 1 : 0, String.valueOf(provider));
          }
        },
        "provider");
  }

  /** Adds the gauge {@code vadelma_NAME}, whose samples {@code reporter} supplies. */
  public void registerGauge(
      String name, String help, Consumer<GaugeWithCallback.Callback> reporter, String... labels) {
    GaugeWithCallback.builder()
        .name("vadelma_" + name)
        .help(help)
        .labelNames(labels)
        .callback(reporter)
        .register(registry);
  }
}
