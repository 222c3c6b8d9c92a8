package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class CredentialIssueTest {
  private final AtomicInteger attemptCount = new AtomicInteger();

  /** Answers like a gateway whose first attempt took effect without a result. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] problem = "{\"type\":\"urn:vadelma:problem:test\"}".getBytes(UTF_8);
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
      exchange.sendResponseHeaders(attemptCount.incrementAndGet() == 1 ? 504 : 409, problem.length);
      exchange.getResponseBody().write(problem);
    }
  }

  @Test
  void conflictAfterAnUnknownAttemptNamesTheLostToken(TestCluster cluster, @TempDir Path directory)
      throws Exception {
    HttpsServer server = startServer(cluster, this::handleRequest);
    try {
      var description = (ObjectNode) Json.MAPPER.readTree(cluster.nodes.getClusterFile().toFile());
      description
          .putArray("gateway_urls")
          .add("https://127.0.0.1:" + server.getAddress().getPort());
      Path clusterFile =
          Files.writeString(directory.resolve("cluster.json"), description.toString());

      CommandResult result =
          TestCluster.runVadelma(
              new byte[0],
              List.of(
                  "credentials",
                  "issue",
                  "ward",
                  "--rights",
                  "read",
                  "--cluster",
                  clusterFile.toString()));

      assertThat(result.assertExitCode(6).errorText()).contains("vadelma credentials revoke ward");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void statusSkipsAGatewayThatDoesNotKnowAnIssuedToken(TestCluster cluster, @TempDir Path directory)
      throws Exception {
    HttpsServer server =
        startServer(
            cluster,
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(401, -1);
              }
            });
    try {
      ObjectNode description = Json.readFile(cluster.nodes.getClusterFile(), ObjectNode.class);
      description
          .withArrayProperty("gateway_urls")
          .insert(0, "https://127.0.0.1:" + server.getAddress().getPort());
      Path file = Files.writeString(directory.resolve("cluster.json"), description.toString());

      assertThat(
              TestCluster.runVadelma(new byte[0], List.of("status", "--cluster=" + file)).getText())
          .contains("p0-n0");
    } finally {
      server.stop(0);
    }
  }

  private static HttpsServer startServer(TestCluster cluster, HttpHandler handler)
      throws Exception {
    NodeTls tls = NodeTls.load(cluster.nodes.getClusterFile().resolveSibling("bundles/g0/tls"));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {tls.getKeyManager()}, null, null);
    HttpsServer server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", handler);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    server.start();
    return server;
  }
}
