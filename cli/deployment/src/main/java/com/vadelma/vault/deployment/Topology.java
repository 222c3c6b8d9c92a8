package com.vadelma.vault.deployment;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.GatewayConfig.Role;
import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Membership.WorkerMember;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.ZoneLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operator's description of a cluster, bound to a TOML file. {@code packaging/topology.toml}
 * documents each key. A null component takes its default.
 */
public record Topology(
    @Nullable Integer shards,
    @Nullable Integer replicas,
    @Nullable Integer cacheMib,
    @Nullable Integer certificateDays,
    @Nullable SettingsOverrides settings,
    @Nullable KeyWrapping keyring,
    List<Gateway> gateways,
    List<Node> nodes) {
  static final ObjectMapper TOML =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
          .build();

  /** A gateway or worker. Directories are strings because they are paths on another machine. */
  public record Gateway(
      String name,
      String host,
      int port,
      @Nullable Integer forwardPort,
      @Nullable Integer raftPort,
      @Nullable String listen,
      @Nullable List<String> aliases,
      @Nullable String dataDirectory,
      @Nullable String auditDirectory,
      @Nullable Boolean draining,
      @Nullable String zone,
      @Nullable Role role) {
    public boolean hasWorkerRole() {
      return role == Role.WORKER;
    }

    /** A worker has one port. */
    int resolveForwardPort() {
      return hasWorkerRole() ? port : Objects.requireNonNullElse(forwardPort, port + 1);
    }

    int resolveRaftPort() {
      return hasWorkerRole() ? port : Objects.requireNonNullElse(raftPort, port + 2);
    }

    GatewayMember toMember() {
      return new GatewayMember(
          name,
          host,
          port,
          resolveForwardPort(),
          resolveRaftPort(),
          Boolean.TRUE.equals(draining),
          zone);
    }

    /** Returns this gateway in {@code newZone}. */
    public Gateway withZone(@Nullable String newZone) {
      return new Gateway(
          name,
          host,
          port,
          forwardPort,
          raftPort,
          listen,
          aliases,
          dataDirectory,
          auditDirectory,
          draining,
          newZone,
          role);
    }

    public String formatUrl() {
      return "https://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
  }

  /** A storage node: a provider process, or a PostgreSQL server if {@code postgresql} is set. */
  @JsonIgnoreProperties(Node.REMOVED_KEY)
  public record Node(
      String name,
      int provider,
      String host,
      int port,
      @Nullable String operator,
      @Nullable String machine,
      @Nullable String listen,
      @Nullable String dataDirectory,
      @Nullable String requestLog,
      @Nullable Long capacityMib,
      @Nullable Long reserveMib,
      @Nullable PostgresqlConnection postgresql,
      @Nullable Boolean draining) {
    /** A key of releases 0.2.0 to 0.4.0, which has no effect. */
    static final String REMOVED_KEY = "repair_mib_per_second";

    StorageMember toMember(int id) {
      return new StorageMember(
          id,
          name,
          provider,
          resolveOperator(),
          postgresql == null ? StorageKind.NATIVE : StorageKind.POSTGRESQL,
          Objects.requireNonNullElse(machine, host),
          host,
          port,
          Boolean.TRUE.equals(draining));
    }

    String resolveOperator() {
      return Objects.requireNonNullElse(operator, "provider-" + provider);
    }
  }

  /**
   * Reads {@code file}, expands its ranges and validates it; throws ConfigException on a mistake.
   */
  public static Topology read(Path file) {
    Topology tables = ConfigFiles.read(TOML.getFactory(), file, Topology.class);
    return new TopologyValidator(file, tables).validateTopology();
  }

  /** Returns this topology as TOML, with one table for each node. */
  public String toToml() throws IOException {
    var text = new StringBuilder();
    ObjectNode clusterKeys = TOML.valueToTree(this);
    clusterKeys.remove(List.of("gateways", "nodes"));
    text.append(clusterKeys.isEmpty() ? "" : TOML.writeValueAsString(clusterKeys));
    for (Gateway gateway : gateways) {
      text.append("\n[[gateways]]\n").append(TOML.writeValueAsString(gateway));
    }
    for (Node node : nodes) {
      text.append("\n[[nodes]]\n").append(TOML.writeValueAsString(node));
    }
    return text.toString();
  }

  /** Returns a topology with the same settings and other members. */
  public Topology withMembers(List<Gateway> newGateways, List<Node> newNodes) {
    return new Topology(
        shards, replicas, cacheMib, certificateDays, settings, keyring, newGateways, newNodes);
  }

  /** Returns the members at version 1. A node's id is its index in {@code nodeNames} plus one. */
  Membership toMembership(List<String> nodeNames) {
    ZoneLayout zones = toZoneLayout();
    List<String> names = listServingGateways().stream().map(Gateway::name).toList();
    List<String> voters = zones.hasZones() ? zones.selectVoters(List.of()) : names;
    return new Membership(
        1,
        zones.gateways(),
        nodes.stream().map(node -> node.toMember(nodeNames.indexOf(node.name()) + 1)).toList(),
        List.of(),
        names.stream().filter(name -> !voters.contains(name)).toList(),
        gateways.stream()
            .filter(Gateway::hasWorkerRole)
            .map(
                each ->
                    new WorkerMember(
                        each.name(),
                        each.host(),
                        each.port(),
                        Boolean.TRUE.equals(each.draining())))
            .toList());
  }

  /** Returns the gateways that are not workers. */
  public List<Gateway> listServingGateways() {
    return gateways.stream().filter(gateway -> !gateway.hasWorkerRole()).toList();
  }

  ZoneLayout toZoneLayout() {
    return new ZoneLayout(listServingGateways().stream().map(Gateway::toMember).toList());
  }

  int resolveShardCount() {
    return Objects.requireNonNullElse(shards, listServingGateways().size());
  }

  int resolveReplicaCount() {
    return Objects.requireNonNullElse(replicas, 3);
  }

  int resolveCertificateDays() {
    return Objects.requireNonNullElse(certificateDays, 365);
  }

  Topology withSettings(SettingsOverrides overrides) {
    SettingsOverrides stored = overrides.values().isEmpty() ? null : overrides;
    return new Topology(
        shards, replicas, cacheMib, certificateDays, stored, keyring, gateways, nodes);
  }

  SettingsOverrides resolveSettings() {
    return Objects.requireNonNullElse(settings, SettingsOverrides.NONE);
  }
}
