package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.vadelma.vault.cli.VadelmaCommand;
import com.vadelma.vault.common.FreePorts;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Applies an edit of two steps at a mock of g0, which refuses each step after a given version. */
class MembershipExitCodeTest {
  @TempDir Path directory;
  private volatile Membership membership;

  @ParameterizedTest
  @CsvSource({"1, 0, 5", "2, 0, 6", "3, 0, 0", "3, 4, 7"})
  void exitCodeTellsHowMuchOfTheEditIsDone(long maxVersion, int backlogCount, int expectedCode)
      throws Exception {
    var nodes = LocalCluster.open(directory.resolve("cluster"), new LocalClusterOptions());
    membership = nodes.getDeployment().writeBundles();
    Files.writeString(
        nodes.getDeployment().getTopologyFile(),
        "\n[[gateways]]\nname = 'g3'\nhost = '127.0.0.1'\nport = %d\n[[gateways]]\nname = 'g4'\nhost = '127.0.0.1'\nport = %d\n"
            .formatted(FreePorts.findRange(3), FreePorts.findRange(3)),
        StandardOpenOption.APPEND);
    HttpsServer server =
        HttpsServer.create(
            new InetSocketAddress("127.0.0.1", membership.gateways().getFirst().httpPort()), 0);
    try (var certificate = new CopiedCertificate(nodes, "g0", directory.resolve("g0"))) {
      server.setHttpsConfigurator(new HttpsConfigurator(certificate.getContext()));
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext(
          "/v1/cluster", exchange -> sendJson(exchange, 200, createReport(backlogCount)));
      server.createContext(
          "/v1/admin/membership/check", exchange -> sendJson(exchange, 200, Map.of()));
      server.createContext(
          "/v1/admin/membership", exchange -> changeMembership(exchange, maxVersion));
      server.start();

      assertThat(
              VadelmaCommand.executeCommand(
                  "membership", "apply", "--dir=" + directory.resolve("cluster")))
          .isEqualTo(expectedCode);
      assertThat(membership.version()).isEqualTo(maxVersion);
    } finally {
      server.stop(0);
    }
  }

  /** The cluster has removed "spare", and the command that sent that step did not record it. */
  @Test
  void nodeWithTheNameOfAnUnrecordedRemovalGetsANewId() throws Exception {
    var nodes = LocalCluster.open(directory.resolve("cluster"), new LocalClusterOptions());
    Membership initial = nodes.getDeployment().writeBundles();
    Files.writeString(
        nodes.getDeployment().getTopologyFile(),
        "\n[[nodes]]\nname = 'spare'\nprovider = 0\nhost = '127.0.0.1'\nport = %d\n"
            .formatted(FreePorts.findRange(1)),
        StandardOpenOption.APPEND);
    Membership full = nodes.getDeployment().writeBundles();
    nodes.getDeployment().recordMembership(new Membership(2, full.gateways(), full.nodes()));
    membership = new Membership(4, initial.gateways(), initial.nodes());
    var target = new AtomicReference<Membership>();
    HttpsServer server =
        HttpsServer.create(
            new InetSocketAddress("127.0.0.1", membership.gateways().getFirst().httpPort()), 0);
    try (var certificate = new CopiedCertificate(nodes, "g0", directory.resolve("g0"))) {
      server.setHttpsConfigurator(new HttpsConfigurator(certificate.getContext()));
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext("/v1/cluster", exchange -> sendJson(exchange, 200, createReport(0)));
      server.createContext(
          "/v1/admin/membership/check",
          exchange -> {
            target.set(Json.fromBytes(exchange.getRequestBody().readAllBytes(), Membership.class));
            sendProblem(exchange, 409, "conflict");
          });
      server.start();

      VadelmaCommand.executeCommand("membership", "apply", "--dir=" + directory.resolve("cluster"));

      assertThat(target.get().findNode("spare").orElseThrow().id())
          .isGreaterThan(full.findNode("spare").orElseThrow().id());
    } finally {
      server.stop(0);
    }
  }

  private void changeMembership(HttpExchange exchange, long maxVersion) throws IOException {
    Membership next = Json.fromBytes(exchange.getRequestBody().readAllBytes(), Membership.class);
    if (next.version() > maxVersion) {
      sendProblem(exchange, 409, "conflict");
    } else {
      membership = next;
      sendJson(exchange, 200, next);
    }
  }

  private ClusterReport createReport(int backlogCount) {
    var shard =
        new ClusterReport.ShardReport(
            0, "g0", null, List.of(), List.of(), true, 0, 0, backlogCount, 0, 0, 0, null, null);
    return new ClusterReport(
        ClusterReport.Health.HEALTHY,
        true,
        false,
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of(),
        List.of(shard),
        List.of(),
        List.of(),
        membership,
        List.of(),
        List.of());
  }

  private static void sendProblem(HttpExchange exchange, int status, String code)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "application/problem+json");
    sendJson(exchange, status, Map.of("type", "urn:vadelma:problem:" + code, "detail", code));
  }

  static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
    byte[] body = Json.toBytes(value);
    exchange.getRequestBody().readAllBytes();
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
