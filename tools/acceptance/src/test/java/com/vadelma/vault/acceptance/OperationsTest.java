package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Status, the stop check, rolling restarts and certificate renewal. */
@ExtendWith(SharedCluster.class)
class OperationsTest {
  private final TestCluster cluster;

  OperationsTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @BeforeEach
  void waitUntilHealthy() throws IOException {
    assertThat(cluster.runCli("status", "--wait", "240").assertSuccess().getText())
        .contains("g2", "p3-n2", "Redundancy is complete");
  }

  @Test
  void statusAndStopCheckFollowFailures() throws IOException {
    cluster.runCli("safe-to-stop", "p1-n1", "--wait", "60").assertSuccess();
    cluster.runCli("safe-to-stop", "p9").assertExitCode(2);

    cluster.nodes.killNode("p1-n0");
    assertThat(cluster.runCli("status").assertExitCode(7).getText())
        .contains("node p1-n0 is unreachable", "Redundancy is incomplete");
    assertThat(cluster.runCli("safe-to-stop", "p1-n1").assertExitCode(7).getText())
        .contains("p1-n0 of the same provider");

    cluster.nodes.killNode("g0");
    cluster.nodes.killNodes(cluster.nodes.getProviderNodeNames(1));
    assertThat(cluster.runCli("status").assertExitCode(5).getText())
        .contains("provider 1 is unavailable", "gateway g0 is unreachable");
    cluster.runCli("safe-to-stop", "g1").assertExitCode(7);
  }

  @Test
  void statusShowsTheVersionOfEachNode() throws IOException {
    int nodeCount = cluster.nodes.getNodes().size();
    ClusterReport report = fetchReport();
    assertThat(
            Stream.concat(
                report.gateways().stream().map(GatewayReport::version),
                report.nodes().stream().map(NodeReport::version)))
        .hasSize(nodeCount)
        .containsOnly(Release.VERSION);
    assertThat(cluster.runCli("status").getText().lines())
        .filteredOn(line -> line.endsWith(" " + Release.VERSION))
        .hasSize(nodeCount);
  }

  @Test
  void rollingRestartGivesClientsNoError() throws IOException {
    List<String> names = List.of("p0-n0", "p0-n1", "p0-n2", "g0", "g1", "g2");
    List<OptionalLong> oldPids = names.stream().map(cluster.nodes::findPid).toList();
    try (var _ = new BackgroundLoad(cluster.client, "restart")) {
      var arguments = Stream.concat(Stream.of("cluster", "restart"), names.stream());
      cluster.runCliInDirectory(arguments.toArray(String[]::new)).assertSuccess();
    }
    assertThat(names.stream().map(cluster.nodes::findPid))
        .allMatch(OptionalLong::isPresent)
        .doesNotContainAnyElementsOf(oldPids);
  }

  @Test
  void runningNodesPresentRenewedCertificates() throws IOException {
    Instant threshold = Instant.now().plus(Duration.ofDays(700));
    int nodeCount = cluster.nodes.getNodes().size();
    assertThat(fetchExpiries()).hasSize(nodeCount).allMatch(threshold::isAfter);
    Path topologyFile = cluster.nodes.getDeployment().getTopologyFile();
    Files.writeString(topologyFile, "certificate_days = 800\n" + Files.readString(topologyFile));

    try (var _ = new BackgroundLoad(cluster.client, "renewal")) {
      cluster.runCliInDirectory("certificates", "renew").assertSuccess();
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1),
                  () -> fetchExpiries().stream().filter(threshold::isBefore).count() == nodeCount))
          .isTrue();
    }
  }

  private ClusterReport fetchReport() throws IOException {
    return Json.fromBytes(cluster.runCli("status", "--json").output(), ClusterReport.class);
  }

  private List<Instant> fetchExpiries() throws IOException {
    ClusterReport report = fetchReport();
    return Stream.concat(
            report.gateways().stream().map(GatewayReport::certificateExpiry),
            report.nodes().stream().map(NodeReport::certificateExpiry))
        .flatMap(Stream::ofNullable)
        .map(Instant::parse)
        .toList();
  }
}
