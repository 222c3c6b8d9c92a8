package com.vadelma.vault.deployment;

import static java.util.Objects.requireNonNullElse;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.FreePorts;
import com.vadelma.vault.common.GatewayConfig.Role;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.PostgresqlConnection;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Translates {@link LocalClusterOptions} into a topology. Paths are relative to each bundle. */
public final class LocalTopology {
  private static final String HOST = "127.0.0.1";
  private static final int MIN_COUNT = 3;
  private static final int DEFAULT_NODES_PER_PROVIDER = 6;
  private static final int MAX_COUNT = 250;
  private static final int PORTS_PER_GATEWAY = 3;
  private static final int POSTGRESQL_PORT = 5432;

  /**
   * Without a network, the wait for a round is most of a request's time. A delay below this one
   * adds more cover than it saves; see journal/segment-reuse.md.
   */
  private static final SettingsOverrides LOOPBACK_SETTINGS =
      new SettingsOverrides(Map.of("round_delay_micros", 5000));

  private LocalTopology() {}

  /** Describes a local gateway whose ports are {@code portStride} apart. */
  public static Topology.Gateway createGateway(String name, int port, int portStride) {
    return new Topology.Gateway(
        name,
        HOST,
        port,
        port + portStride,
        port + 2 * portStride,
        null,
        List.of("localhost"),
        "../../data/" + name,
        "../../audit/" + name,
        null,
        null,
        null);
  }

  /** Describes a local worker. */
  public static Topology.Gateway createWorker(String name, int port) {
    String dataDirectory = "../../data/" + name;
    return new Topology.Gateway(
        name, HOST, port, null, null, null, null, dataDirectory, null, null, null, Role.WORKER);
  }

  /** Describes a local provider node, which counts as a machine of its own. */
  public static Topology.Node createNode(String name, int provider, int port) {
    String dataDirectory = "../../data/" + name;
    return new Topology.Node(
        name, provider, HOST, port, null, name, null, dataDirectory, null, null, null, null, null);
  }

  static Topology createTopology(LocalClusterOptions options) throws IOException {
    int gatewayCount = checkCount("--gateways", options.gatewayCount);
    Integer zoneCount = options.zoneCount;
    if (zoneCount != null && (zoneCount < MIN_COUNT || zoneCount > gatewayCount)) {
      throw new ConfigException(
          "--zones is %d; give a value from %d, with which no zone holds a majority, to the %d of --gateways"
              .formatted(zoneCount, MIN_COUNT, gatewayCount));
    }
    int nodesPerProvider =
        checkCount(
            "--nodes-per-provider",
            requireNonNullElse(options.nodesPerProvider, DEFAULT_NODES_PER_PROVIDER));
    int workerCount = requireNonNullElse(options.workerCount, 0);
    if (workerCount < 0 || workerCount > MAX_COUNT) {
      throw new ConfigException(
          "--workers is %d; give a value from 0 to %d".formatted(workerCount, MAX_COUNT));
    }
    int portCount =
        PORTS_PER_GATEWAY * gatewayCount
            + workerCount
            + Membership.PROVIDER_COUNT * nodesPerProvider;
    int basePort = options.basePort == null ? FreePorts.findRange(portCount) : options.basePort;
    var gateways = new ArrayList<Topology.Gateway>();
    for (int index = 0; index < gatewayCount; index++) {
      String zone = zoneCount == null ? null : "z" + index % zoneCount;
      gateways.add(createGateway("g" + index, basePort + index, gatewayCount).withZone(zone));
    }
    var nodes = new ArrayList<Topology.Node>();
    int nextPort = basePort + PORTS_PER_GATEWAY * gatewayCount;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      PostgresqlConnection connection = options.postgresqlProviders.get(provider);
      if (connection != null) {
        nodes.add(createPostgresqlNode(provider, connection));
        continue;
      }
      for (int index = 0; index < nodesPerProvider; index++) {
        nodes.add(createNode("p" + provider + "-n" + index, provider, nextPort++));
      }
    }
    for (int index = 0; index < workerCount; index++) {
      gateways.add(createWorker("w" + index, nextPort++));
    }
    var topology = new Topology(null, null, null, null, LOOPBACK_SETTINGS, null, gateways, nodes);
    return options.topologyEditor.apply(applyOptions(topology, options));
  }

  /** Returns the topology of a reopened cluster; refuses options that would change its members. */
  static Topology updateTopology(Topology topology, LocalClusterOptions options) {

    int gatewayCount = topology.listServingGateways().size();
    checkUnchanged("--gateways", options.gatewayCount, gatewayCount);
    checkUnchanged(
        "--workers", options.workerCount, topology.gateways().size() - (long) gatewayCount);
    int zoneCount = topology.toZoneLayout().groupGatewaysByZone().size();
    if (options.zoneCount != null && options.zoneCount != zoneCount) {
      throw new ConfigException(
          "--zones is %d, but the existing cluster has %d; omit the option, set each gateway's zone in topology.toml and run 'vadelma membership apply'"
              .formatted(options.zoneCount, zoneCount));
    }
    List<Integer> nativeProviders =
        topology.nodes().stream()
            .filter(node -> node.postgresql() == null)
            .map(Topology.Node::provider)
            .sorted()
            .toList();
    if (!nativeProviders.isEmpty()) {
      checkUnchanged(
          "--nodes-per-provider",
          options.nodesPerProvider,
          Collections.frequency(nativeProviders, nativeProviders.getFirst()));
    }
    options.postgresqlProviders.forEach(
        (provider, connection) -> {
          if (topology.nodes().stream()
              .noneMatch(
                  node ->
                      provider.equals(node.provider()) && connection.equals(node.postgresql()))) {
            throw new ConfigException(
                "--postgresql gives provider %d a connection that the existing cluster lacks; change topology.toml and run 'vadelma membership apply', or give a new directory"
                    .formatted(provider));
          }
        });
    checkUnchanged("--base-port", options.basePort, topology.gateways().getFirst().port());
    return applyOptions(topology, options);
  }

  private static Topology applyOptions(Topology topology, LocalClusterOptions options) {
    SettingsOverrides settings = topology.resolveSettings().merge(options.settings);
    return new Topology(
        options.shardCount != null ? options.shardCount : topology.shards(),
        options.replicaCount != null ? options.replicaCount : topology.replicas(),
        options.cacheMib != null ? options.cacheMib : topology.cacheMib(),
        topology.certificateDays(),
        settings.values().isEmpty() ? null : settings,
        topology.keyring(),
        topology.gateways(),
        topology.nodes().stream().map(node -> applyOptions(node, options)).toList());
  }

  private static Topology.Node applyOptions(Topology.Node node, LocalClusterOptions options) {
    String requestLog = node.requestLog();
    if (options.requestLog != null && node.postgresql() == null) {
      requestLog = options.requestLog ? "../../logs/" + node.name() + ".requests.jsonl" : null;
    }
    return new Topology.Node(
        node.name(),
        node.provider(),
        node.host(),
        node.port(),
        node.operator(),
        node.machine(),
        node.listen(),
        node.dataDirectory(),
        requestLog,
        options.providerCapacityMib != null ? options.providerCapacityMib : node.capacityMib(),
        node.reserveMib(),
        node.postgresql(),
        node.draining());
  }

  private static Topology.Node createPostgresqlNode(int provider, PostgresqlConnection connection) {
    URI address = URI.create(connection.url().replaceFirst("^jdbc:", "").replaceFirst("\\?.*", ""));
    String name = "p" + provider + "-pg";
    String host = Objects.requireNonNullElse(address.getHost(), HOST);
    int port = address.getPort() < 0 ? POSTGRESQL_PORT : address.getPort();
    return new Topology.Node(
        name, provider, host, port, null, name, null, null, null, null, null, connection, null);
  }

  private static int checkCount(String option, @Nullable Integer requested) {
    int count = requireNonNullElse(requested, MIN_COUNT);
    if (count < MIN_COUNT || count > MAX_COUNT) {
      throw new ConfigException(
          "%s is %d; give a value from %d to %d".formatted(option, count, MIN_COUNT, MAX_COUNT));
    }
    return count;
  }

  private static void checkUnchanged(String option, @Nullable Integer requested, long actual) {
    if (requested != null && requested != actual) {
      throw new ConfigException(
          "%s is %d, but the existing cluster has %d; omit the option, or give a new directory"
              .formatted(option, requested, actual));
    }
  }
}
