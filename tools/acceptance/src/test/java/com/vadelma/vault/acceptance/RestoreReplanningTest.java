package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsServer;
import com.vadelma.vault.cli.transfer.Exporter;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.network.ApiHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * An intruder has deleted the records a and b. A mock gateway refuses the first store of each, as
 * after a change of leader, and then logs another caller's delete of a with status 504.
 */
@ExtendWith(SharedCluster.class)
class RestoreReplanningTest {
  private static final String BACKUP =
      """
      {"id":"a","etag":"1","body_base64":"AA=="}
      {"id":"b","etag":"1","body_base64":"AA=="}
      {"end":true,"count":2}
      """;
  private static final String DELETE_ENTRY =
      """
      {"time":"2026-01-02T00:00:00Z","gateway":"g0","action":"delete","id":"%s",\
      "caller":"%s","credential_id":"%2$s","status":%d%s}
      """;
  private static final String WRITE_EFFECT = ",\"position\":\"1\",\"previous_etag\":\"1\"";

  private final Set<String> refusedPaths = ConcurrentHashMap.newKeySet();
  private final Set<String> storedPaths = ConcurrentHashMap.newKeySet();

  @Test
  void recordThatBecomesUnrestorableDoesNotStopTheOthers(
      TestCluster cluster, @TempDir Path directory) throws Exception {
    Path backup = directory.resolve("backup");
    var exporter =
        new Exporter(
            _ -> new ByteArrayInputStream(BACKUP.getBytes(UTF_8)), 1, 1, false, System.err);
    exporter.setEnvelopesOnly(true);
    exporter.setStartTime(Instant.EPOCH.plusSeconds(3600));
    exporter.exportToDirectory(backup, false, "token");
    HttpsServer server = CredentialIssueTest.startServer(cluster, this::handleRequest);
    try {
      ObjectNode description = Json.readFile(cluster.nodes.getClusterFile(), ObjectNode.class);
      description
          .putArray("gateway_urls")
          .add("https://127.0.0.1:" + server.getAddress().getPort());
      Path file = Files.writeString(directory.resolve("cluster.json"), description.toString());

      CommandResult result =
          TestCluster.runVadelma(
              new byte[0],
              List.of(
                  "restore",
                  backup.toString(),
                  "--credential=intruder",
                  "--from=2026-01-01T00:00:00Z",
                  "--apply",
                  "--cluster=" + file));

      assertThat(storedPaths).as(result.errorText()).containsExactly("/v1/records/b");
      assertThat(result.assertExitCode(1).getText().lines().toList())
          .hasSize(3)
          .last()
          .asString()
          .contains("\"action\":\"unrestorable\"", "\"id\":\"a\"");
    } finally {
      server.stop(0);
    }
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String path = exchange.getRequestURI().getPath();
      exchange.getResponseHeaders().add("Vadelma-Shard", "0");
      switch (exchange.getRequestMethod()) {
        case "HEAD" -> {
          exchange.getResponseHeaders().add(ApiHeaders.ABSENCE_ETAG, "\"absent\"");
          exchange.sendResponseHeaders(404, -1);
        }
        case "PUT" -> {
          boolean isRefused = refusedPaths.add(path);
          if (!isRefused) {
            storedPaths.add(path);
            exchange.getResponseHeaders().add("ETag", "\"2\"");
          }
          exchange.sendResponseHeaders(isRefused ? 412 : 201, -1);
        }
        case "POST" -> sendText(exchange, formatAuditEntries(!request.contains("intruder")));
        default -> sendText(exchange, "{}");
      }
    }
  }

  private String formatAuditEntries(boolean includesOtherCallers) {
    return DELETE_ENTRY.formatted("a", "intruder", 204, WRITE_EFFECT)
        + DELETE_ENTRY.formatted("b", "intruder", 204, WRITE_EFFECT)
        + (includesOtherCallers && !refusedPaths.isEmpty()
            ? DELETE_ENTRY.formatted("a", "other", 504, "")
            : "")
        + "{\"end\":true,\"errors\":[],\"warnings\":[]}\n";
  }

  private static void sendText(HttpExchange exchange, String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    exchange.sendResponseHeaders(200, bytes.length);
    exchange.getResponseBody().write(bytes);
  }
}
