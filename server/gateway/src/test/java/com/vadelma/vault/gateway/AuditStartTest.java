package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.audit.AuditStart;
import com.vadelma.vault.gateway.audit.AuditStartExchange;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test damages the audit logs for good, so it has its own cluster. */
class AuditStartTest {
  private static final List<Integer> GATEWAYS = List.of(0, 1, 2);
  private static final PeerMethod<AuditStart, AuditStartExchange.Response> RECORD_START =
      new PeerMethod<>("audit.record-start", AuditStart.class, AuditStartExchange.Response.class);

  private FakeCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException, GeneralSecurityException {
    cluster = new FakeCluster(directory);
    for (int gateway : GATEWAYS) {
      Files.createDirectories(cluster.getConfig(gateway).dataDirectory());
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private JsonNode searchSummary(String query) throws IOException {
    var request =
        cluster
            .createRequest(0, "/v1/admin/audit/search")
            .POST(HttpRequest.BodyPublishers.ofString(query));
    byte[] body = cluster.send(request).body();
    return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(body).readAll().getLast();
  }

  /** Starts the stopped gateways, and waits until every gateway reaches every other. */
  private void startGateways() throws IOException {
    for (int gateway : GATEWAYS) {
      cluster.startGateway(gateway);
    }
    cluster.electLeader(0);
    cluster.waitUntilReady();
    FakeCluster.waitUntil(() -> !searchSummary("{}").toString().contains("unreachable"));
  }

  private int fetchRecord(int gateway) throws IOException {
    return cluster.send(cluster.createRequest(gateway, "/v1/records/a")).statusCode();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatewayServesOnlyOnceAnotherHasAnsweredItsStart(boolean hangs) throws IOException {
    var release = new CompletableFuture<Void>();
    var callCount = new AtomicInteger();
    for (int gateway : List.of(0, 1)) {
      cluster
          .getFrontEnd(gateway)
          .getCallHandlers()
          .addHandler(
              RECORD_START,
              _ -> {
                callCount.incrementAndGet();
                if (hangs) {
                  release.get();
                }
                if (!release.isDone()) {
                  throw new IOException("the call fails, as if a relay had lost its target");
                }
                return new AuditStartExchange.Response(List.of());
              });
    }
    cluster.stopGateway(2);
    cluster.startGateway(2);
    cluster.waitUntilVoting();
    int earlierCallCount = callCount.get();
    FakeCluster.waitUntil(() -> callCount.get() > (hangs ? 0 : earlierCallCount + 10));

    assertThat(fetchRecord(2)).as("the status before the start is known").isEqualTo(503);

    release.complete(null);
    FakeCluster.waitUntil(() -> fetchRecord(2) == 404);
  }

  @Test
  void replacedAuditDiskIsAnErrorOnlyForATimeRangeThatReachesIntoIt() throws IOException {
    startGateways();
    Instant before = Instant.now();
    cluster.stopGateway(2);
    DurableFiles.deleteRecursively(cluster.getConfig(2).auditDirectory());
    startGateways();

    JsonNode summary = searchSummary("{}");

    assertThat(summary.get("errors")).isEmpty();
    assertThat(summary.get("warnings").toString()).contains("g2: the log lacks the run");
    for (String key : List.of("from", "to")) {
      assertThat(
              searchSummary(Json.toText(Map.of(key, before.toString()))).get("errors").toString())
          .contains("g2: the log lacks the run");
    }
  }

  @Test
  void logThatIsOlderThanTheAdditionOfItsGatewayHasNoGap() throws IOException {
    String query = Json.toText(Map.of("from", Instant.now().minusSeconds(3600).toString()));
    startGateways();
    var addition = AuditStart.ofAddition("g2", System.currentTimeMillis());
    cluster
        .getFrontEnd(0)
        .getCallHandlers()
        .addHandler(
            RECORD_START,
            start ->
                new AuditStartExchange.Response(
                    start.gateway().equals("g2") ? List.of(addition) : List.of()));

    JsonNode summary = searchSummary(query);

    assertThat(summary.get("errors")).isEmpty();
    assertThat(summary.get("warnings").toString())
        .contains("g1: the log was created")
        .doesNotContain("g2");

    cluster.stopGateway(2);
    DurableFiles.deleteRecursively(cluster.getConfig(2).auditDirectory());
    startGateways();

    assertThat(searchSummary(query).get("warnings").toString())
        .as("the warnings after the replacement of the audit disk")
        .contains("g2: the log was created");
  }

  /** Returns every gateway's disks to the state before a run that served a fetch. */
  private void rollBackAllGateways() throws IOException {
    GATEWAYS.forEach(cluster::stopGateway);
    startGateways();
    assertThat(fetchRecord(2)).isEqualTo(404);
    GATEWAYS.forEach(cluster::stopGateway);
    for (int gateway : GATEWAYS) {
      try (var files = Files.list(cluster.getConfig(gateway).auditDirectory())) {
        Files.delete(files.max(Comparator.naturalOrder()).orElseThrow());
      }
      Files.delete(cluster.getConfig(gateway).dataDirectory().resolve("audit-starts.json"));
    }
  }

  @Test
  void recoveryAfterARollbackOfAllGatewaysIsAGap() throws IOException {
    rollBackAllGateways();
    AuditStartExchange.recordRecovery(cluster.getConfig(1).dataDirectory());
    startGateways();

    assertThat(searchSummary("{}").get("warnings").toString())
        .contains("g2: the cluster was recovered");
    assertThat(searchSummary(Json.toText(Map.of("from", Instant.now().toString()))).get("warnings"))
        .isEmpty();
  }

  @Test
  @ExpectedFailure(issue = "N-audit-log-rollback", message = "the gaps of a lost run")
  void rollbackOfAllGatewaysWithoutARecoveryIsAGap() throws IOException {
    rollBackAllGateways();
    startGateways();

    JsonNode summary = searchSummary("{}");

    assertThat(summary.get("errors").size() + summary.get("warnings").size())
        .as("the gaps of a lost run")
        .isPositive();
  }
}
