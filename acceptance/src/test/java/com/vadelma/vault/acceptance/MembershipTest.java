package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.FreePorts;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Replaces members as an operator does, by editing the topology, while clients work. */
class MembershipTest {
  private static final String WAIT_SECONDS = "240";
  private static final Map<String, byte[]> RECORDS =
      TestCluster.generateRecords("stored", 2000, 3000, 1);

  private static TestCluster cluster;
  private static Path topologyFile;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start(TestCluster.createOptions().setShardCount(4));
    topologyFile = cluster.nodes.getDeployment().getTopologyFile();
    cluster.storeRecords(RECORDS);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void providerNodeIsReplaced() throws IOException {
    try (var _ = new BackgroundLoad(cluster.client, "node")) {
      addNode("p0-n3", 0, "provider-0");
      assertThat(cluster.runCliInDirectory("membership", "apply").assertExitCode(5).errorText())
          .contains("p0-n3 does not answer");
      startNewMembers("p0-n3");
      drainMembers("p0-n0");
      removeMembers("p0-n0");
    }
    // The new node alone must hold every share.
    cluster.nodes.killNodes(List.of("p0-n1", "p0-n2"));
    cluster.assertRecords(RECORDS);
    cluster.restoreNodes();
    waitUntilHealthy();
  }

  @Test
  void wholeProviderIsReplaced() throws IOException {
    try (var _ = new BackgroundLoad(cluster.client, "provider")) {
      for (String name : List.of("new-n0", "new-n1", "new-n2")) {
        addNode(name, 2, "successor");
      }

      markDraining("p2-n0", "p2-n1", "p2-n2");

      startNewMembers("new-n0", "new-n1", "new-n2");
      applyTopology();
      removeMembers("p2-n0", "p2-n1", "p2-n2");
    }
    cluster.assertRecords(RECORDS);
    waitUntilHealthy();
  }

  @Test
  void gatewayIsAddedAndAnotherDrained() throws IOException {
    try (var _ = new BackgroundLoad(cluster.client, "gateway")) {
      addGateway("g3");
      startNewMembers("g3");
      applyTopology();
      assertThat(waitUntilHealthy().gateways())
          .hasSize(4)
          .allMatch(gateway -> gateway.leaderCount() == 1 && gateway.replicaCount() == 3);

      drainMembers("g0");
      removeMembers("g0");
    }
    cluster.assertRecords(RECORDS);
    assertThat(waitUntilHealthy().gateways()).extracting(GatewayReport::name).doesNotContain("g0");
  }

  @Test
  void deadGatewayIsReplaced() throws IOException {
    cluster.nodes.killNode("g1");
    try (var _ = new BackgroundLoad(cluster.client, "dead-gateway")) {
      addGateway("g4");
      startNewMembers("g4");
      drainMembers("g1");
      removeMembers("g1");
    }
    cluster.assertRecords(RECORDS);
    assertThat(waitUntilHealthy().gateways()).extracting(GatewayReport::name).doesNotContain("g1");
  }

  private static void addNode(String name, int provider, String operator) throws IOException {

    appendEntry(
        """
        [[nodes]]
        name = '%s'
        provider = %d
        operator = '%s'
        machine = '%1$s'
        host = '127.0.0.1'
        port = %d
        data_directory = '../../data/%1$s'
        """
            .formatted(name, provider, operator, FreePorts.findRange(1)));
  }

  private static void addGateway(String name) throws IOException {
    appendEntry(
        """
        [[gateways]]
        name = '%s'
        host = '127.0.0.1'
        port = %d
        data_directory = '../../data/%1$s'
        audit_directory = '../../audit/%1$s'
        """
            .formatted(name, FreePorts.findRange(3)));
  }

  private static void appendEntry(String entry) throws IOException {
    Files.writeString(topologyFile, "\n" + entry, StandardOpenOption.APPEND);
  }

  private static void startNewMembers(String... names) throws IOException {
    cluster.runCliInDirectory("membership", "prepare").assertSuccess();
    cluster.nodes.reloadDescription();
    for (String name : names) {
      cluster.nodes.startNode(name);
    }
    for (String name : names) {
      cluster.nodes.waitUntilListening(name);
    }
  }

  private static void markDraining(String... names) throws IOException {
    for (String name : names) {
      replaceInTopology("name = '" + name + "'\n", "$0draining = true\n");
    }
  }

  private static void drainMembers(String... names) throws IOException {
    markDraining(names);
    applyTopology();
  }

  private static void removeMembers(String... names) throws IOException {
    for (String name : names) {
      cluster.runCli("safe-to-stop", name, "--wait", WAIT_SECONDS).assertSuccess();
      cluster.nodes.stopNode(name);
      replaceInTopology("\\[\\[\\w+]]\nname = '" + name + "'\n(.+\n)*", "");
    }
    applyTopology();
    cluster.nodes.reloadDescription();
  }

  private static void replaceInTopology(String pattern, String replacement) throws IOException {
    Files.writeString(
        topologyFile, Files.readString(topologyFile).replaceAll(pattern, replacement));
  }

  private static void applyTopology() throws IOException {
    cluster.runCliInDirectory("membership", "apply", "--wait", WAIT_SECONDS).assertSuccess();
  }

  private static ClusterReport waitUntilHealthy() throws IOException {
    CommandResult status = cluster.runCli("status", "--json", "--wait", WAIT_SECONDS);
    ClusterReport report = Json.fromBytes(status.assertSuccess().output(), ClusterReport.class);
    assertThat(report.health()).isEqualTo(Health.HEALTHY);
    return report;
  }
}
