package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import org.junit.jupiter.api.Test;

class AuditRollbackTest extends FakeClusterTestBase {
  private JsonNode searchSummary() throws IOException {
    byte[] body = cluster.send(createPost(0, "audit/search", "{'ids':['a']}")).body();
    return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(body).readAll().getLast();
  }

  private Path getStartFile(int gateway) {
    return cluster.getConfig(gateway).dataDirectory().resolve("audit-starts.json");
  }

  /** Returns the number of starts of g2 that {@code gateway} has recorded. */
  private long countRecordedStarts(int gateway) {
    try {
      return Files.exists(getStartFile(gateway))
          ? Files.readAllLines(getStartFile(gateway)).stream()
              .filter(line -> line.contains("\"g2\""))
              .count()
          : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the stopped gateway, and waits until every gateway reaches every other. */
  private void startGateway(int gateway) throws IOException {
    cluster.startGateway(gateway);
    cluster.electLeader(0);
    cluster.waitUntilReady();
    FakeCluster.waitUntil(
        () -> {
          try {
            return !searchSummary().toString().contains("unreachable");
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Test
  void logThatReturnsToAGracefulStopIsAnError() throws IOException {
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      Files.createDirectories(cluster.getConfig(gateway).dataDirectory());
    }
    searchSummary();
    cluster.stopGateway(2);
    cluster.startGateway(2);
    FakeCluster.waitUntil(() -> countRecordedStarts(0) == 2);
    cluster.stopGateway(0);
    startGateway(0);
    assertThat(searchSummary().get("errors")).isEmpty();

    cluster.stopGateway(2);
    try (var files = Files.list(cluster.getConfig(2).auditDirectory())) {
      Files.delete(files.max(Comparator.naturalOrder()).orElseThrow());
    }
    Files.deleteIfExists(getStartFile(2));
    startGateway(2);

    assertThat(searchSummary().get("errors"))
        .singleElement()
        .asString()
        .contains("g2: the log lacks the run");

    // The gateways lose their start files one at a time, as with replaced data disks.
    for (int gateway : new int[] {0, 1}) {
      cluster.stopGateway(gateway);
      Files.deleteIfExists(getStartFile(gateway));
      startGateway(gateway);
      FakeCluster.waitUntil(() -> countRecordedStarts(gateway) == 3);
    }

    assertThat(searchSummary().get("errors"))
        .singleElement()
        .asString()
        .contains("g2: the log lacks the run");
  }
}
