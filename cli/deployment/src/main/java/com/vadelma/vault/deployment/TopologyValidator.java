package com.vadelma.vault.deployment;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.ZoneLayout;
import com.vadelma.vault.deployment.TableRanges.Member;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses a topology that cannot keep the promises. */
final class TopologyValidator {
  private static final int MIN_NODE_COUNT = 3;
  private static final Pattern HOST_PATTERN =
      Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,252}|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*");

  private final Path file;
  private final List<Member<Topology.Gateway>> gateways;
  private final List<Member<Topology.Node>> nodes;
  private final Topology topology;
  private final Map<String, String> keysByResource = new HashMap<>();
  private final Map<String, Integer> providersByOperator = new HashMap<>();

  TopologyValidator(Path file, Topology tables) {
    this.file = file;
    var ranges = new TableRanges(file);
    gateways = ranges.expandTables("gateways", tables.gateways(), Topology.Gateway.class);
    nodes = ranges.expandTables("nodes", tables.nodes(), Topology.Node.class);
    topology =
        tables.withMembers(
            gateways.stream().map(Member::value).toList(),
            nodes.stream().map(Member::value).toList());
  }

  /** Returns the topology with its ranges expanded; throws ConfigException on a mistake. */
  Topology validateTopology() {
    int replicaCount = topology.resolveReplicaCount();
    checkCondition(replicaCount == 3 || replicaCount == 5, "replicas", "set it to 3 or 5");
    long gatewayCount =
        topology.listServingGateways().stream()
            .filter(each -> !Boolean.TRUE.equals(each.draining()))
            .count();
    checkCondition(
        gatewayCount >= replicaCount,
        "gateways",
        "has %d that are not draining; list at least %d, one for each replica"
            .formatted(gatewayCount, replicaCount));
    checkSettings();
    checkRange("shards", topology.resolveShardCount(), 1, GatewayConfig.MAX_SHARD_COUNT);
    checkRange("cache_mib", Objects.requireNonNullElse(topology.cacheMib(), 0), 0, 1 << 20);
    checkRange("certificate_days", topology.resolveCertificateDays(), 1, 3650);
    gateways.forEach(gateway -> checkGateway(gateway.tableKey() + ".", gateway.value()));
    checkZones(replicaCount);
    nodes.forEach(node -> checkNode(node.tableKey() + ".", node.value()));
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      checkProvider(provider);
    }
    return topology;
  }

  private void checkSettings() {
    try {
      topology.resolveSettings().toSettings();
    } catch (IllegalArgumentException e) {
      checkCondition(false, "settings", String.valueOf(e.getMessage()));
    }
  }

  private void checkGateway(String prefix, Topology.Gateway gateway) {
    checkMember(prefix, gateway.name(), gateway.host(), gateway.dataDirectory());
    checkPort(prefix + "port", gateway.host(), gateway.port());
    if (gateway.hasWorkerRole()) {
      checkCondition(
          gateway.forwardPort() == null && gateway.raftPort() == null && gateway.zone() == null,
          prefix + "role",
          "a worker has only one port and no zone; remove forward_port, raft_port and zone");
    } else {
      checkPort(prefix + "forward_port", gateway.host(), gateway.resolveForwardPort());
      checkPort(prefix + "raft_port", gateway.host(), gateway.resolveRaftPort());
    }
    Objects.requireNonNullElse(gateway.aliases(), List.<String>of())
        .forEach(alias -> checkHost(prefix + "aliases", alias));
  }

  private void checkZones(int replicaCount) {
    ZoneLayout zones = topology.toZoneLayout();
    boolean hasAnyZone = !zones.groupGatewaysByZone().isEmpty();
    for (Member<Topology.Gateway> gateway : gateways) {
      String key = gateway.tableKey() + ".zone";
      String zone = gateway.value().zone();
      if (zone == null) {
        checkCondition(
            !hasAnyZone
                || gateway.value().hasWorkerRole()
                || Boolean.TRUE.equals(gateway.value().draining()),
            key,
            "is missing; give every gateway a zone, or none");
      } else {
        checkCondition(
            NodeIdentity.NAME_PATTERN.matcher(zone).matches(),
            key,
            "use 1 to 63 lowercase letters, digits and hyphens, starting with a letter or digit");
      }
    }
    zones.findShortage(replicaCount).ifPresent(fix -> checkCondition(false, "gateways", fix));
  }

  private void checkNode(String prefix, Topology.Node node) {
    checkMember(prefix, node.name(), node.host(), node.dataDirectory());
    checkRange(prefix + "provider", node.provider(), 0, Membership.PROVIDER_COUNT - 1);
    if (node.postgresql() == null) {
      checkPort(prefix + "port", node.host(), node.port());
    } else {
      checkCondition(
          node.postgresql().url().startsWith("jdbc:postgresql:"),
          prefix + "postgresql.url",
          "set it to a URL of the form jdbc:postgresql://HOST:PORT/DATABASE");
    }
    checkRange(
        prefix + "capacity_mib", Objects.requireNonNullElse(node.capacityMib(), 0L), 0, 1L << 40);
    checkRange(
        prefix + "reserve_mib", Objects.requireNonNullElse(node.reserveMib(), 0L), 0, 1L << 40);
    int provider =
        providersByOperator.computeIfAbsent(node.resolveOperator(), _ -> node.provider());
    checkCondition(
        provider == node.provider(),
        prefix + "operator",
        "'%s' also runs provider %d; give each operator the nodes of one provider only"
            .formatted(node.resolveOperator(), provider));
  }

  private void checkProvider(int provider) {
    List<Topology.Node> nodes =
        topology.nodes().stream()
            .filter(node -> node.provider() == provider && !Boolean.TRUE.equals(node.draining()))
            .toList();
    long nativeCount = nodes.stream().filter(node -> node.postgresql() == null).count();
    checkCondition(
        nativeCount == 0 ? !nodes.isEmpty() : nativeCount >= MIN_NODE_COUNT,
        "nodes",
        "provider %d has %d nodes that are not draining; list at least %d, or a PostgreSQL server"
            .formatted(provider, nativeCount, MIN_NODE_COUNT));
    checkCondition(
        (nativeCount == 0 || nativeCount == nodes.size())
            && nodes.stream().map(Topology.Node::resolveOperator).distinct().count() == 1,
        "nodes",
        "provider %d mixes operators or kinds of node; set draining = true on the outgoing ones"
            .formatted(provider));
  }

  private void checkMember(String prefix, String name, String host, @Nullable String directory) {
    checkCondition(
        NodeIdentity.NAME_PATTERN.matcher(name).matches(),
        prefix + "name",
        "use 1 to 63 lowercase letters, digits and hyphens, starting with a letter or digit; a"
            + " range such as {0..31} names several members");
    claimResource(prefix + "name", "the name " + name);
    checkHost(prefix + "host", host);
    if (directory != null) {
      claimResource(prefix + "data_directory", "the directory " + host + ":" + directory);
    }
  }

  private void checkHost(String key, String host) {
    checkCondition(
        HOST_PATTERN.matcher(host).matches(),
        key,
        "set it to a host name or an IP address, without a scheme or port"
            + (host.contains("{") ? "; a range needs one in name too" : ""));
  }

  private void checkPort(String key, String host, int port) {
    checkRange(key, port, 1, 65_535);
    claimResource(key, "the address " + host + ":" + port);
  }

  private void claimResource(String key, String resource) {
    String earlierKey = keysByResource.putIfAbsent(resource, key);
    checkCondition(
        earlierKey == null, key, resource + " is taken by " + earlierKey + "; choose another");
  }

  private void checkRange(String key, long value, long minimum, long maximum) {
    checkCondition(
        value >= minimum && value <= maximum,
        key,
        "is %d; set it to a value from %d to %d".formatted(value, minimum, maximum));
  }

  private void checkCondition(boolean condition, String key, String fix) {
    if (!condition) {
      throw new ConfigException(file, key, fix);
    }
  }
}
