package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class CredentialIssueTest {
  private final AtomicInteger attemptCount = new AtomicInteger();

  /** Makes {@link #runWithLostReply} lose the request, and not only its reply. */
  private volatile boolean dropsFirstChange;

  /** Answers like a gateway of 0.3.0 whose first attempt took effect without a result. */
  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestMethod().equals("GET")) {
        byte[] listing = "{\"credentials\":[]}".getBytes(UTF_8);
        exchange.sendResponseHeaders(200, listing.length);
        exchange.getResponseBody().write(listing);
        return;
      }
      byte[] problem = "{\"type\":\"urn:vadelma:problem:test\"}".getBytes(UTF_8);
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
      exchange.sendResponseHeaders(attemptCount.incrementAndGet() == 1 ? 504 : 409, problem.length);
      exchange.getResponseBody().write(problem);
    }
  }

  @Test
  void listShowsHowAPrefixWithoutASeparatorIsStored(TestCluster cluster) throws IOException {
    cluster
        .runCli("credentials", "issue", "east", "--rights=read", "--id-prefix=east")
        .assertSuccess();
    cluster
        .runCli(
            "credentials", "issue", "mrn", "--rights=read", "--id-prefix=mrn", "--byte-prefixes")
        .assertSuccess();

    CommandResult listing = cluster.runCli("credentials", "list").assertSuccess();

    assertThat(listing.getText())
        .containsPattern("\"id_prefixes\":\\[\"east/\"].*\"exact_ids\":\\[\"east\"]")
        .containsPattern("\"id_prefixes\":\\[\"mrn\"].*\"byte_prefixes\":true");
    assertThat(listing.errorText()).isEmpty();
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

  @Test
  void issueWhoseReplyIsLostPrintsAValidToken(TestCluster cluster, @TempDir Path directory)
      throws Exception {
    CommandResult result =
        runWithLostReply(cluster, directory, () -> {}, "issue", "lost-reply", "--rights", "read");

    String token = result.assertSuccess().getText().strip();
    var config = ClientConfig.readClusterFile(cluster.nodes.getClusterFile()).setToken(token);
    try (var client = new VaultClient(config)) {
      assertThat(client.get("credential-issue/absent")).isEmpty();
    }
  }

  @Test
  void issueWhoseReplyIsLostDoesNotUndoARevocation(TestCluster cluster, @TempDir Path directory)
      throws Exception {
    Runnable revocation =
        () -> cluster.client.call(ApiRequest.of("DELETE", "/v1/admin/credentials/withdrawn"));

    CommandResult result =
        runWithLostReply(cluster, directory, revocation, "issue", "withdrawn", "--rights", "read");

    assertThat(cluster.runCli("credentials", "list").getText()).doesNotContain("withdrawn");
    assertThat(result.assertExitCode(6).errorText()).contains("issued and then revoked");
  }

  @Test
  void issueThatWasLostBeforeAnotherChangeIsRepeated(TestCluster cluster, @TempDir Path directory)
      throws Exception {
    byte[] grant = "{\"name\":\"concurrent\",\"rights\":[\"READ\"]}".getBytes(UTF_8);
    Runnable issue =
        () -> cluster.client.call(ApiRequest.of("POST", "/v1/admin/credentials").withBody(grant));
    dropsFirstChange = true;

    runWithLostReply(cluster, directory, issue, "issue", "lost-request", "--rights", "read")
        .assertSuccess();
  }

  @Test
  void revocationWhoseReplyIsLostSucceeds(TestCluster cluster, @TempDir Path directory)
      throws Exception {
    cluster.runCli("credentials", "issue", "revoked-twice", "--rights", "read").assertSuccess();

    runWithLostReply(cluster, directory, () -> {}, "revoke", "revoked-twice").assertSuccess();

    assertThat(cluster.runCli("credentials", "list").getText()).doesNotContain("revoked-twice");
  }

  @Test
  void repeatedRevocationKeepsALaterCredentialOfTheName(
      TestCluster cluster, @TempDir Path directory) throws Exception {
    byte[] grant = "{\"name\":\"reissued\",\"rights\":[\"READ\"]}".getBytes(UTF_8);
    Runnable issue =
        () -> cluster.client.call(ApiRequest.of("POST", "/v1/admin/credentials").withBody(grant));
    issue.run();

    runWithLostReply(cluster, directory, issue, "revoke", "reissued").assertExitCode(6);

    assertThat(cluster.runCli("credentials", "list").getText()).contains("\"reissued\"");
  }

  /**
   * Runs a command through a proxy that runs {@code onLoss} instead of the first change's reply.
   */
  private CommandResult runWithLostReply(
      TestCluster cluster, Path directory, Runnable onLoss, String... arguments) throws Exception {
    HttpsServer server =
        startServer(
            cluster,
            exchange -> {
              try (exchange) {
                if (dropsFirstChange
                    && !exchange.getRequestMethod().equals("GET")
                    && attemptCount.incrementAndGet() == 1) {
                  onLoss.run();
                  return;
                }
                ApiResponse response = cluster.client.send(0, readRequest(exchange));
                if (!exchange.getRequestMethod().equals("GET")
                    && response.getStatus() < 300
                    && attemptCount.incrementAndGet() == 1) {
                  onLoss.run();
                  return;
                }
                byte[] body = response.getBody();
                if (response.getStatus() >= 400) {
                  exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
                }
                exchange.sendResponseHeaders(
                    response.getStatus(), body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
              }
            });
    try {
      ObjectNode description = Json.readFile(cluster.nodes.getClusterFile(), ObjectNode.class);
      description
          .putArray("gateway_urls")
          .add("https://127.0.0.1:" + server.getAddress().getPort());
      Path file = Files.writeString(directory.resolve("cluster.json"), description.toString());
      var command = new ArrayList<>(List.of("credentials"));
      command.addAll(List.of(arguments));
      command.add("--cluster=" + file);
      return TestCluster.runVadelma(new byte[0], command);
    } finally {
      server.stop(0);
    }
  }

  private static ApiRequest readRequest(HttpExchange exchange) throws IOException {
    ApiRequest request =
        ApiRequest.of(exchange.getRequestMethod(), exchange.getRequestURI().getRawPath())
            .withBody(exchange.getRequestBody().readAllBytes());
    for (String name : List.of("Vadelma-Token-Seed", "Vadelma-Credential-Id")) {
      String value = exchange.getRequestHeaders().getFirst(name);
      request = value == null ? request : request.withHeader(name, value);
    }
    return request;
  }

  static HttpsServer startServer(TestCluster cluster, HttpHandler handler) throws Exception {
    NodeTls tls = NodeTls.load(cluster.nodes.getClusterFile().resolveSibling("bundles/g0/tls"));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {tls.getKeyManager()}, null, null);
    HttpsServer server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", handler);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    // The default executor is the dispatcher, which a connection without a request would block.
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    return server;
  }
}
