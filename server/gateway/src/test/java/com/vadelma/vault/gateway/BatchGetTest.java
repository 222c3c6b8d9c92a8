package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchGetTest extends FakeClusterTestBase {
  private static final String PATH = "/v1/batch/get";

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void eachIdGetsItsOwnResultInRequestOrderAtAnyGateway(HttpClient.Version version)
      throws IOException {
    String mediaType = "text/x; a=\"b\"";
    byte[] body = createBody(200_000);
    String etag =
        cluster
            .send(cluster.createPut(0, "a%22%2541", body).header("Content-Type", mediaType))
            .headers()
            .firstValue("etag")
            .orElseThrow();
    cluster.send(cluster.createPut(0, "empty", new byte[0]));
    List<String> ids = List.of("a\"%41", "absent", "empty", "a\"%41");
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      JsonNode records = fetchResults(createBatch(gateway, ids).version(version));
      assertThat(records.findValuesAsText("id")).isEqualTo(ids);
      assertThat(listStatuses(records)).containsExactly(200, 404, 200, 200);
      assertThat(records.at("/0/etag").asText()).isEqualTo(etag);
      assertThat(records.findValuesAsText("media_type"))
          .containsExactly(mediaType, "application/octet-stream", mediaType);
      assertThat(records.at("/0/body_base64").binaryValue()).isEqualTo(body);
      assertThat(records.at("/1/code").asText()).isEqualTo("record_not_found");
      assertThat(records.at("/2/body_base64").binaryValue()).isEmpty();
      assertThat(fetchResults(createBatch(gateway, List.of()).version(version))).isEmpty();
    }
  }

  /** Each group of 64 ids would wait 1.75 s. */
  @Test
  void batchWaitsForAMissingLeaderOnlyOnce() throws IOException {
    cluster.electLeader(-1);
    long startNanos = System.nanoTime();

    JsonNode records = fetchResults(createBatch(1, createIds("leaderless", 1024)));

    assertThat(records.findValuesAsText("code")).hasSize(1024).containsOnly("no_leader");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(14));
  }

  @Test
  void invalidRequestIsRefusedAsAWhole() throws IOException {
    List<String> ids = List.of("a");
    assertProblem(cluster.send(createBatch(1, List.of("a", ""))), 400, "invalid_id");
    assertProblem(
        cluster.send(createBatch(1, ids).header("If-None-Match", "*")), 400, "invalid_header");
    assertProblem(
        cluster.send(
            cluster.createRequest(1, PATH + "?a").POST(BodyPublishers.ofString("{\"ids\":[]}"))),
        400,
        "invalid_argument");
    assertProblem(cluster.send(createBatchAs("unknown", ids)), 401, "unauthenticated");
    assertProblem(
        cluster.send(createBatchAs(issueToken("{'name':'writer','rights':['WRITE']}"), ids)),
        403,
        "forbidden");
    assertProblem(cluster.send(cluster.createRequest(1, PATH)), 405, "method_not_allowed");
    assertProblem(
        cluster.send(createBatch(1, List.of("a".repeat(2 << 20)))), 413, "body_too_large");
  }

  @Test
  void eachIdIsAuthorizedAndAudited() throws IOException {
    String token = issueToken("{'name':'lab','rights':['READ'],'id_prefixes':['Lab/']}");
    cluster.send(cluster.createPut(0, "Other/1", BODY));
    cluster.send(cluster.createPut(0, "Lab/1", BODY));
    JsonNode records =
        fetchResults(createBatchAs(token, List.of("Other/1", "Lab/1", "Lab/2", "Other/2")));
    assertThat(listStatuses(records)).containsExactly(403, 200, 404, 403);
    assertThat(records.findValues("body_base64")).hasSize(1);

    FakeCluster.waitUntil(() -> readAuditEvents("lab").size() >= 4);
    assertThat(readAuditEvents("lab"))
        .extracting(AuditEvent::id, AuditEvent::status, AuditEvent::version)
        .containsExactlyInAnyOrder(
            tuple("Other/1", 403, 0L),
            tuple("Lab/1", 200, cluster.store.countWrites()),
            tuple("Lab/2", 404, 0L),
            tuple("Other/2", 403, 0L));
    try (var client = new VaultClient(createConfig(token))) {
      assertThatThrownBy(() -> client.getAll(List.of("Lab/1", "Other/1")))
          .isInstanceOfSatisfying(
              RefusedException.class,
              refusal -> assertThat(refusal.getRecordId()).hasValue("Other/1"))
          .hasMessageContaining("ids[1]: status 403")
          .hasMessageNotContaining("Other");
    }
  }

  @Test
  void eachIdCountsAgainstTheRateLimit() throws IOException {
    String token = issueToken("{'name':'limited','rights':['READ'],'requests_per_second':3}");
    assertThat(listStatuses(fetchResults(createBatchAs(token, createIds("limited", 1024)))))
        .startsWith(404, 404, 404)
        .filteredOn(status -> status == 429)
        .hasSizeGreaterThan(800);
  }

  @Test
  void clientSlowsDownToTheRateLimitBeyondItsRetryTimeout() throws IOException {
    String token = issueToken("{'name':'paced','rights':['READ'],'requests_per_second':10}");
    List<String> ids = createIds("paced", 50);
    cluster.send(cluster.createPut(0, ids.getLast(), BODY));

    try (var client = new VaultClient(createConfig(token).setRetryTimeout(Duration.ofSeconds(3)))) {
      assertThat(client.getAll(ids)).containsOnlyKeys(ids.getLast());
    }
  }

  @Test
  void fullReplyOmitsRecordsWithoutReadingThem() throws IOException {
    cluster.send(cluster.createPut(0, "large", createBody(1 << 20)));
    var bodyReadCount = new AtomicInteger();
    var lookupCount = new AtomicInteger();
    cluster.store.outcomeEditor =
        outcome -> {
          (outcome instanceof Outcome.Found ? bodyReadCount : lookupCount).incrementAndGet();
          return outcome;
        };

    JsonNode records = fetchResults(createBatch(0, Collections.nCopies(1024, "large")));
    assertThat(records.findValues("body_base64")).hasSize(8);
    assertThat(records.findValuesAsText("code")).hasSize(1016).containsOnly("reply_too_large");
    assertThat(bodyReadCount).hasValue(8);
    assertThat(lookupCount).hasValueLessThanOrEqualTo(1024);
  }

  @Test
  void fullReplyStillReportsAbsentAndEmptyRecords() throws IOException {
    cluster.send(cluster.createPut(0, "medium", createBody(100_000)));
    cluster.send(cluster.createPut(0, "empty", new byte[0]));
    var ids = new ArrayList<>(Collections.nCopies(300, "medium"));
    ids.addAll(List.of("never-stored", "empty"));
    assertThat(listStatuses(fetchResults(createBatch(0, ids)))).endsWith(413, 404, 200);
  }

  @Test
  void recordsBeyondTheMemoryBudgetAreRefused() throws Exception {
    var requester = cluster.getAdminRequester();
    cluster.send(cluster.createPut(0, "large", createBody(1 << 20)));
    // Leaves 3 MiB of the large pool, which holds two of the records in base64.
    int occupiedBytes = 47 << 20;
    assertThat(cluster.getBudget(0).tryReserve(requester, occupiedBytes)).isTrue();
    try {
      FakeCluster.waitUntil(() -> cluster.getReservedBytes(0) < occupiedBytes + (1 << 20));
      JsonNode records = fetchResults(createBatch(0, Collections.nCopies(5, "large")));
      assertThat(records.findValues("body_base64")).hasSize(2);
      assertThat(records.findValuesAsText("code")).hasSize(3).containsOnly("overloaded");
    } finally {
      cluster.getBudget(0).releaseBytes(requester, occupiedBytes);
    }
  }

  @ParameterizedTest(name = "HTTP/2: {0}")
  @ValueSource(booleans = {false, true})
  void clientSplitsIdsAndFetchesOmittedRecords(boolean http2) throws IOException {
    List<String> ids = createIds("split", 2100);
    Map<Integer, Integer> sizesByIndex =
        new TreeMap<>(Map.of(0, 0, 1023, 9 << 20, 1024, 10, 2050, 5 << 20, 2099, 4 << 20));
    try (var client =
        new VaultClient(createConfig(cluster.clientConfig.getToken()).setHttp2(http2))) {
      sizesByIndex.forEach((index, size) -> client.put(ids.get(index), createBody(size)));
      Map<String, StoredRecord> records = client.getAll(ids);
      assertThat(records.keySet())
          .containsExactlyElementsOf(sizesByIndex.keySet().stream().map(ids::get).toList());
      sizesByIndex.forEach(
          (index, size) ->
              assertThat(records.get(ids.get(index)).body()).isEqualTo(createBody(size)));
      assertThat(client.getAll(List.of())).isEmpty();
    }
  }

  @Test
  void clientRetriesOnlyRefusedRecordsAndNeverReportsThemAsAbsent() throws IOException {
    List<String> ids = createIds("retried", 20);
    ClientConfig config = createConfig(cluster.clientConfig.getToken());
    var refusal = new Outcome.Refused(Outcome.RefusalCause.PROVIDER_UNAVAILABLE);
    var fetchCount = new AtomicInteger();
    try (var client = new VaultClient(config);
        var singleAttemptClient = new VaultClient(config.disableRetries())) {
      ids.forEach(id -> client.put(id, BODY));
      cluster.store.outcomeEditor =
          outcome -> fetchCount.incrementAndGet() <= 5 ? refusal : outcome;
      assertThat(client.getAll(ids).keySet()).containsExactlyElementsOf(ids);
      assertThat(fetchCount).hasValue(25);

      fetchCount.set(0);
      assertThatThrownBy(() -> singleAttemptClient.getAll(ids))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("503: A storage provider");
    }
  }

  private ClientConfig createConfig(String token) {
    return new ClientConfig(
        cluster.clientConfig.getGatewayUrls(), cluster.clientConfig.getCaFile(), token);
  }

  private static List<String> createIds(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + "/" + index).toList();
  }

  private HttpRequest.Builder createBatch(int gateway, List<String> ids) {
    return cluster
        .createRequest(gateway, PATH)
        .POST(BodyPublishers.ofByteArray(Json.toBytes(Map.of("ids", ids))));
  }

  private HttpRequest.Builder createBatchAs(String token, List<String> ids) {
    return createBatch(1, ids).setHeader("Authorization", "Bearer " + token);
  }

  private JsonNode fetchResults(HttpRequest.Builder request) throws IOException {
    HttpResponse<byte[]> response = cluster.send(request);
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().firstValue("cache-control")).hasValue("no-store");
    return parseJson(response).required("records");
  }

  private static List<Integer> listStatuses(JsonNode records) {
    return records.findValues("status").stream().map(JsonNode::asInt).toList();
  }

  private List<AuditEvent> readAuditEvents(String caller) throws IOException {
    return readAuditLog(1).stream().filter(event -> event.actor().caller().equals(caller)).toList();
  }
}
