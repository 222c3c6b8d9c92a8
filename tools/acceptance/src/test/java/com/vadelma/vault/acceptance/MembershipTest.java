package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces members as an operator does, by editing the topology, while clients work. */
class MembershipTest {
  private static final Map<String, byte[]> RECORDS =
      TestCluster.generateRecords("stored", 2000, 3000, 1);

  private static TestCluster cluster;
  private static TopologyEditor topology;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start(TestCluster.createOptions().setShardCount(4));
    topology = new TopologyEditor(cluster);
    cluster.storeRecords(RECORDS);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void providerNodeIsReplaced() throws IOException {
    try (var _ = new BackgroundLoad(cluster.client, "node")) {
      topology.addNode("p0-n3", 0, "provider-0");
      assertThat(cluster.runCliInDirectory("membership", "apply").assertExitCode(5).errorText())
          .contains("p0-n3 does not answer");
      topology.startNewMembers("p0-n3");
      topology.drainMembers("p0-n0");
      topology.waitUntilSafeToStop("p0-n0");
      cluster.nodes.stopNode("p0-n0");
      topology.deleteEntries("p0-n0");
      assertRemovalAwaitsErasure("p0-n0");
      topology.removeEntries("p0-n0");
    }
    // The new node alone must hold every share.
    cluster.nodes.killNodes(List.of("p0-n1", "p0-n2"));
    cluster.assertRecords(RECORDS);
    cluster.restoreNodes();
    waitUntilHealthy();
  }

  private static void assertRemovalAwaitsErasure(String name) throws IOException {
    assertThat(
            cluster
                .runCliInDirectory(
                    "membership", "apply", "--wait", TopologyEditor.WAIT_SECONDS, "--erased=p0-n1")
                .assertExitCode(5)
                .errorText())
        .contains("--erased " + name);
    assertThat(waitUntilHealthy().membership().findNode(name)).isPresent();
  }

  @Test
  void wholeProviderIsReplaced() throws IOException {
    try (var _ = new BackgroundLoad(cluster.client, "provider")) {
      String[] newNames = {"new-n0", "new-n1", "new-n2"};
      for (String name : newNames) {
        topology.addNode(name, 2, "successor");
      }

      topology.markDraining("p2-n0", "p2-n1", "p2-n2");

      topology.replaceInTopology("operator = 'successor'\n", "$0capacity_mib = 1\n");
      topology.startNewMembers(newNames);
      long version = waitUntilHealthy().membership().version();
      assertThat(cluster.runCliInDirectory("membership", "apply").assertExitCode(5).errorText())
          .contains("provider 2 would need");
      assertThat(waitUntilHealthy().membership().version()).isEqualTo(version);

      cluster.nodes.killNodes(List.of(newNames));
      topology.replaceInTopology("capacity_mib = 1\n", "");
      topology.startNewMembers(newNames);
      topology.applyTopology();
      topology.removeMembers("p2-n0", "p2-n1", "p2-n2");
    }
    cluster.assertRecords(RECORDS);
    waitUntilHealthy();
  }

  @Test
  void gatewayIsAddedAndAnotherDrained(@TempDir Path copyDirectory) throws Exception {
    try (var _ = new BackgroundLoad(cluster.client, "gateway")) {
      topology.addGateway("g3");
      topology.startNewMembers("g3");
      topology.applyTopology();
      assertThat(waitUntilHealthy().gateways())
          .hasSize(4)
          .allMatch(gateway -> gateway.leaderCount() == 1 && gateway.replicaCount() == 3);

      topology.drainMembers("g0");
      assertThat(waitUntilHealthy().membership().nonVotingGateways()).containsExactly("g0");
      try (var removed = new CopiedCertificate(cluster.nodes, "g0", copyDirectory)) {
        assertThat(removed.isDeleteAnswered("p3-n0")).isTrue();
        topology.removeMembers("g0");
        assertThat(removed.isDeleteAnswered("p3-n0")).isFalse();
        assertThat(removed.isServedByRaftPort("g3")).isFalse();
      }
    }
    cluster.assertRecords(RECORDS);
    assertThat(waitUntilHealthy().gateways()).extracting(GatewayReport::name).doesNotContain("g0");
  }

  @Test
  void deadGatewayIsReplaced() throws IOException {
    cluster.nodes.killNode("g1");
    try (var _ = new BackgroundLoad(cluster.client, "dead-gateway")) {
      topology.addGateway("g4");
      topology.startNewMembers("g4");
      topology.drainMembers("g1");
      topology.removeMembers("g1");
    }
    cluster.assertRecords(RECORDS);
    assertThat(waitUntilHealthy().gateways()).extracting(GatewayReport::name).doesNotContain("g1");
  }

  private static ClusterReport waitUntilHealthy() throws IOException {
    CommandResult status =
        cluster.runCli("status", "--json", "--wait", TopologyEditor.WAIT_SECONDS);
    ClusterReport report = Json.fromBytes(status.assertSuccess().output(), ClusterReport.class);
    assertThat(report.health()).isEqualTo(Health.HEALTHY);
    return report;
  }
}
