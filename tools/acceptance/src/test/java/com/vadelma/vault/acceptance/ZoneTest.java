package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Gives a serving cluster zones, loses one and replaces it, as an operator does. */
class ZoneTest {
  private static final Map<String, byte[]> RECORDS =
      TestCluster.generateRecords("stored", 300, 3000, 1);

  @Test
  void clusterGetsZonesAndReplacesALostOne() throws IOException {
    try (var cluster =
        TestCluster.start(TestCluster.createOptions().setGatewayCount(4).setShardCount(2))) {
      var topology = new TopologyEditor(cluster);
      cluster.storeRecords(RECORDS);
      // Without zones, g0 and g1 are a majority of both shards, and half of the voters.
      ClusterReport report = fetchHealthyReport(cluster);
      assertThat(report.shards())
          .allMatch(shard -> shard.members().containsAll(List.of("g0", "g1")));
      assertThat(report.survivesZoneLoss()).isFalse();

      setZone(topology, "g[01]", "north");
      setZone(topology, "g2", "east");
      setZone(topology, "g3", "west");
      try (var _ = new BackgroundLoad(cluster.client, "zones")) {
        topology.applyTopology();
      }
      assertThat(fetchHealthyReport(cluster).survivesZoneLoss()).isTrue();
      assertThat(ClusterFile.read(cluster.nodes.getClusterFile()).nodes())
          .filteredOn(ClusterFile.Node::hasGatewayRole)
          .extracting(ClusterFile.Node::zone)
          .containsExactly("north", "north", "east", "west");
      topology.waitUntilSafeToStop("north");

      cluster.nodes.killNodes(List.of("g0", "g1"));
      cluster.assertRecords(RECORDS);
      cluster.runCli("safe-to-stop", "east").assertExitCode(7);

      topology.markDraining("g0", "g1");
      topology.addGateway("g4");
      setZone(topology, "g4", "north");
      topology.startNewMembers("g4");
      topology.applyTopology();
      topology.removeEntries("g0", "g1");
      assertThat(fetchHealthyReport(cluster).survivesZoneLoss()).isTrue();

      cluster.nodes.killNode("g2");
      cluster.assertRecords(RECORDS);
    }
  }

  private static void setZone(TopologyEditor topology, String namePattern, String zone)
      throws IOException {
    topology.replaceInTopology("name = '" + namePattern + "'\n", "$0zone = '" + zone + "'\n");
  }

  private static ClusterReport fetchHealthyReport(TestCluster cluster) throws IOException {
    CommandResult status =
        cluster.runCli("status", "--json", "--wait", TopologyEditor.WAIT_SECONDS);
    return Json.fromBytes(status.assertSuccess().output(), ClusterReport.class);
  }
}
