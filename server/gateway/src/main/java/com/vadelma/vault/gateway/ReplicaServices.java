package com.vadelma.vault.gateway;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.gateway.monitoring.PrometheusShardMetrics;
import com.vadelma.vault.gateway.monitoring.ShardTaskMetrics;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.CacheMemory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** What all shard replicas of a gateway share. */
record ReplicaServices(
    GatewayConfig config,
    Instrumentation instrumentation,
    FrontEnd frontEnd,
    PostgresqlStorageTransport postgresql,
    CacheMemory cacheMemory,
    ShardTaskMetrics taskMetrics,
    PrometheusShardMetrics metrics) {
  private static final long PROBE_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long CONNECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  static ReplicaServices create(
      GatewayConfig config,
      Instrumentation instrumentation,
      FrontEnd frontEnd,
      PostgresqlStorageTransport postgresql) {
    var registry = frontEnd.getMetrics().getRegistry();
    return new ReplicaServices(
        config,
        instrumentation,
        frontEnd,
        postgresql,
        config.cacheMib() == null
            ? CacheMemory.createGrowing(
                (long) GatewayConfig.MIN_DEFAULT_CACHE_MIB << 20, Runtime.getRuntime().maxMemory())
            : new CacheMemory((long) config.cacheMib() << 20),
        new ShardTaskMetrics(registry),
        new PrometheusShardMetrics(registry, frontEnd.getDocuments().getMembership().get()));
  }

  /**
   * Returns a transport to the members of every kind, and keeps {@code connections} open for as
   * long as {@code scheduler} runs, so that a follower needs no handshakes once it is elected.
   */
  StorageTransport openTransport(NettyStorageTransport connections, Scheduler scheduler) {
    keepConnectionsOpen(connections, scheduler, frontEnd.getDocuments().getMembership());
    return instrumentation.transportDecorator().apply(postgresql.combineWith(connections));
  }

  static void keepConnectionsOpen(
      NettyStorageTransport transport, Scheduler scheduler, Supplier<Membership> membership) {
    scheduler.execute(() -> maintainConnections(transport, scheduler, membership));
  }

  private static void maintainConnections(
      NettyStorageTransport transport, Scheduler scheduler, Supplier<Membership> membership) {
    var nodes =
        membership.get().nodes().stream()
            .filter(node -> node.kind() == Membership.StorageKind.NATIVE)
            .toList();
    // Spaces the probes out, because hundreds at once would delay the rounds of the shards that
    // this gateway leads.
    for (int index = 0; index < nodes.size(); index++) {
      var node = nodes.get(index);
      scheduler.schedule(
          index * PROBE_SPACING_NANOS,
          () -> transport.openConnections(node, CONNECT_INTERVAL_NANOS));
    }
    scheduler.schedule(
        CONNECT_INTERVAL_NANOS, () -> maintainConnections(transport, scheduler, membership));
  }
}
