package com.vadelma.vault.acceptance;

import static com.vadelma.vault.acceptance.MembershipExitCodeTest.sendJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.vadelma.vault.cli.VadelmaCommand;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Splits at a mock of g0, which accepts every split, as release 0.3.0 does during an upgrade. */
class SplitCommandTest {
  @ParameterizedTest
  @CsvSource({
    "0.3.0, false, 2, 5, 0",
    ", false, 2, 5, 0",
    ", true, 2, 7, 1",
    "0.4.0, false, 2, 7, 1",
    "0.3.0, false, 1, 0, 1"
  })
  void newSplitIsRequestedOnlyIfEveryGatewayIsUpgraded(
      String version,
      boolean drained,
      int shardCount,
      int expectedCode,
      int expectedRequestCount,
      @TempDir Path directory)
      throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    var nodes = LocalCluster.open(clusterDirectory, new LocalClusterOptions());
    Membership membership = nodes.getDeployment().writeBundles();
    var gateway =
        new ClusterReport.GatewayReport(
            "g1", version, version != null, drained, drained, drained, 0, 0, null, null);
    ClusterReport report = createReport(gateway, membership);
    var requestCount = new AtomicInteger();
    HttpsServer server =
        HttpsServer.create(
            new InetSocketAddress("127.0.0.1", membership.gateways().getFirst().httpPort()), 0);
    try (var certificate = new CopiedCertificate(nodes, "g0", directory.resolve("g0"))) {
      server.setHttpsConfigurator(new HttpsConfigurator(certificate.getContext()));
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext("/v1/cluster", exchange -> sendJson(exchange, 200, report));
      server.createContext(
          "/v1/admin/shards", exchange -> sendJson(exchange, 200, requestCount.incrementAndGet()));
      server.start();

      int exitCode =
          VadelmaCommand.executeCommand(
              "shards",
              "split",
              "--to=" + shardCount,
              "--cluster=" + clusterDirectory.resolve("cluster.json"));

      assertThat(requestCount).hasValue(expectedRequestCount);
      assertThat(exitCode).isEqualTo(expectedCode);
    } finally {
      server.stop(0);
    }
  }

  private static ClusterReport createReport(
      ClusterReport.GatewayReport gateway, Membership membership) {
    var shard =
        new ClusterReport.ShardReport(
            0, "g0", null, List.of(), List.of(), true, 0, 0, 0, 0, 0, 0, 0, 0, null, null);
    return new ClusterReport(
        ClusterReport.Health.HEALTHY,
        true,
        false,
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of(gateway),
        List.of(shard),
        List.of(),
        List.of(),
        membership,
        List.of(),
        List.of());
  }
}
