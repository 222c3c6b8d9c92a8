package com.vadelma.vault.deployment;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.ShardSettings;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The options of a {@link LocalCluster}. An option that is not set, or set to null, takes its
 * default in a new cluster and keeps its value in a reopened one. Main classes, heap sizes and JVM
 * arguments apply only to the processes that this instance of the cluster starts.
 */
public final class LocalClusterOptions {
  @Nullable Integer gatewayCount;
  @Nullable Integer workerCount;
  @Nullable Integer zoneCount;
  @Nullable Integer nodesPerProvider;
  @Nullable Integer shardCount;
  @Nullable Integer replicaCount;
  @Nullable Integer cacheMib;
  @Nullable Integer basePort;
  @Nullable Long providerCapacityMib;
  @Nullable Boolean requestLog;
  @Nullable Integer gatewayHeapMib;
  @Nullable Integer providerHeapMib;
  SettingsOverrides settings = SettingsOverrides.NONE;
  final Map<Integer, PostgresqlConnection> postgresqlProviders = new TreeMap<>();
  UnaryOperator<Topology> topologyEditor = UnaryOperator.identity();
  @Nullable String gatewayMainClass;
  Function<String, Map<String, String>> environment = _ -> Map.of();
  boolean detached;

  /** Default 3. Gateways are named g0, g1 and so on. */
  public LocalClusterOptions setGatewayCount(@Nullable Integer count) {
    gatewayCount = count;
    return this;
  }

  /** Default 0. Workers are named w0, w1 and so on. */
  public LocalClusterOptions setWorkerCount(@Nullable Integer count) {
    workerCount = count;
    return this;
  }

  /** Default none. Gateway gN is in zone zM, where M is N modulo {@code count}. */
  public LocalClusterOptions setZoneCount(@Nullable Integer count) {
    zoneCount = count;
    return this;
  }

  /** Default 6, the least for 4+2 stripes. Node N of provider P is named pP-nN. */
  public LocalClusterOptions setNodesPerProvider(@Nullable Integer count) {
    nodesPerProvider = count;
    return this;
  }

  /** Default 1 for each gateway. */
  public LocalClusterOptions setShardCount(@Nullable Integer count) {
    shardCount = count;
    return this;
  }

  /** 3 (the default) or 5. */
  public LocalClusterOptions setReplicaCount(@Nullable Integer count) {
    replicaCount = count;
    return this;
  }

  /** The cache of each gateway; default 256. */
  public LocalClusterOptions setCacheMib(@Nullable Integer mib) {
    cacheMib = mib;
    return this;
  }

  /** The first of the consecutive ports; by default a free range is found. */
  public LocalClusterOptions setBasePort(@Nullable Integer port) {
    basePort = port;
    return this;
  }

  /** The disk limit of each provider node; default 0, the whole file system. */
  public LocalClusterOptions setProviderCapacityMib(@Nullable Long mib) {
    providerCapacityMib = mib;
    return this;
  }

  public LocalClusterOptions setRequestLog(@Nullable Boolean enabled) {
    requestLog = enabled;
    return this;
  }

  public LocalClusterOptions setShardSettings(ShardSettings shardSettings) {
    return overrideSettings(SettingsOverrides.of(shardSettings));
  }

  public LocalClusterOptions overrideSettings(SettingsOverrides overrides) {
    settings = settings.merge(overrides);
    return this;
  }

  /** Makes {@code provider} one PostgreSQL server, named pP-pg, which the caller runs. */
  public LocalClusterOptions setPostgresqlProvider(int provider, PostgresqlConnection connection) {
    if (provider < 0 || provider >= Membership.PROVIDER_COUNT) {
      throw new ConfigException("there is no provider " + provider + "; give 0 to 3");
    }
    postgresqlProviders.put(provider, connection);
    return this;
  }

  /** Edits the topology of a new cluster before its bundles are written. */
  public LocalClusterOptions setTopologyEditor(UnaryOperator<Topology> editor) {
    topologyEditor = editor;
    return this;
  }

  /** By default the gateways share 40% of the machine's memory. */
  public LocalClusterOptions setGatewayHeapMib(@Nullable Integer mib) {
    gatewayHeapMib = mib;
    return this;
  }

  /** By default the provider nodes share 25% of the machine's memory. */
  public LocalClusterOptions setProviderHeapMib(@Nullable Integer mib) {
    providerHeapMib = mib;
    return this;
  }

  /**
   * Runs the gateways from {@code className}, on the caller's class path instead of the production
   * one. The class receives the bundle directory as its only argument.
   */
  public LocalClusterOptions setGatewayMainClass(String className) {
    gatewayMainClass = className;
    return this;
  }

  /** Adds environment variables, chosen by node name, to each process. */
  public LocalClusterOptions setEnvironment(Function<String, Map<String, String>> variablesByNode) {
    environment = variablesByNode;
    return this;
  }

  /** Lets the nodes outlive this process. By default they are killed when it exits. */
  public LocalClusterOptions setDetached(boolean enabled) {
    detached = enabled;
    return this;
  }
}
