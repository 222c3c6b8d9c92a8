package com.vadelma.vault.verification.faults;

import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Topology;
import java.util.List;
import java.util.Locale;

/** The gateways of the cluster on which a {@link Scenario} runs. */
enum Layout {
  THREE_GATEWAYS(3),
  FOUR_GATEWAYS(4),
  /**
   * {@link #LARGE_ZONE} shares a zone, and each other gateway has its own. A placement that ignored
   * zones would give that zone half of the votes, and a majority of each shard.
   */
  ZONES(4);

  static final List<String> LARGE_ZONE = List.of("g0", "g1");

  private final int gatewayCount;

  Layout(int gatewayCount) {
    this.gatewayCount = gatewayCount;
  }

  LocalClusterOptions applyTo(LocalClusterOptions options) {
    return options
        .setGatewayCount(gatewayCount)
        .setTopologyEditor(topology -> this == ZONES ? assignZones(topology) : topology);
  }

  String getDirectoryName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static Topology assignZones(Topology topology) {
    return topology.withMembers(
        topology.gateways().stream()
            .map(
                gateway ->
                    gateway.withZone(
                        LARGE_ZONE.contains(gateway.name())
                            ? "large"
                            : "zone-of-" + gateway.name()))
            .toList(),
        topology.nodes());
  }
}
