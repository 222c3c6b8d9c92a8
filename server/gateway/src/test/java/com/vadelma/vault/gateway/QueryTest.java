package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fake shard lists every record that has keys, so each test also meets hash collisions. */
class QueryTest extends FakeClusterTestBase {
  private static final String HEADER = "Vadelma-Index-Keys";

  @Test
  void headerIsStoredReturnedAndReplacedAtAnyGateway() throws IOException {
    var put =
        cluster
            .createPut(1, "header", BODY)
            .header(HEADER, "\"a\\\"b\",  \"c\"")
            .header(HEADER, "%\"%c3%a4\", \"c\"");
    assertThat(cluster.send(put).statusCode()).isEqualTo(201);
    for (int gateway = 0; gateway < FakeCluster.GATEWAY_COUNT; gateway++) {
      assertThat(
              cluster
                  .send(cluster.createRequest(gateway, "/v1/records/header"))
                  .headers()
                  .firstValue(HEADER))
          .hasValue("\"a\\\"b\", \"c\", %\"%c3%a4\"");
      JsonNode page =
          parseJson(cluster.send(createQuery(gateway, "{'index_key':'\u00e4','cursor':null}")));
      assertThat(page.at("/records/0/body_base64").binaryValue()).isEqualTo(BODY);
      assertThat(page.at("/records/0/index_keys")).hasSize(3);
      assertThat(page.required("records")).hasSize(1);
      assertThat(page.required("cursor").isNull()).isTrue();
    }
    cluster.send(cluster.createPut(2, "header", BODY));
    assertThat(
            cluster
                .send(cluster.createRequest(2, "/v1/records/header"))
                .headers()
                .firstValue(HEADER))
        .isEmpty();
    assertThat(parseJson(cluster.send(createQuery(2, "{'index_key':'c'}"))).required("records"))
        .isEmpty();
  }

  @Test
  void envelopeHasIndexKeys() throws IOException {
    Function<String, HttpRequest.Builder> put =
        keys ->
            cluster
                .createRequest(1, "/v1/envelopes/enveloped")
                .PUT(
                    HttpRequest.BodyPublishers.ofString(
                        "{\"body_base64\":\"\",\"index_keys\":" + keys + "}"));
    assertThat(cluster.send(put.apply("[\"x\",\"y\"]")).statusCode()).isEqualTo(201);
    for (String keys : List.of("[\"\"]", "[1]", "\"x\"")) {
      assertProblem(cluster.send(put.apply(keys)), 400, "invalid_argument");
    }
    assertThat(
            cluster
                .send(cluster.createRequest(2, "/v1/records/enveloped"))
                .headers()
                .firstValue(HEADER))
        .hasValue("\"x\", \"y\"");
  }

  @Test
  void invalidHeaderIsRefusedWithoutQuotingIt() throws IOException {
    String tooMany =
        IntStream.range(0, 17)
            .mapToObj(index -> "\"secret" + index + "\"")
            .collect(Collectors.joining(","));
    for (String value :
        List.of(
            "secret",
            "\"secret",
            "\"secret\";a=1",
            "(\"secret\")",
            "\"\"",
            "\"secret\",",
            "%\"secret%ff\"",
            "%\"secret%",
            "@9" + "9".repeat(30),
            "\"secret" + "x".repeat(251) + "\"",
            tooMany)) {
      HttpResponse<byte[]> response =
          cluster.send(cluster.createPut(0, "invalid", BODY).header(HEADER, value));
      assertProblem(response, 400, "invalid_header");
      assertThat(new String(response.body(), StandardCharsets.UTF_8)).doesNotContain("secret");
    }
    assertProblem(
        cluster.send(
            cluster.createRequest(0, "/v1/records/invalid").DELETE().header(HEADER, "\"a\"")),
        400,
        "invalid_header");
    assertProblem(
        cluster.send(createQuery(0, "{'index_key':'a'}").header(HEADER, "\"a\"")),
        400,
        "invalid_header");
  }

  @Test
  void keysArePartOfTheIdempotencyFingerprint() throws IOException {
    Supplier<HttpRequest.Builder> put =
        () -> cluster.createPut(1, "repeated", BODY).header("Idempotency-Key", "k");
    assertThat(cluster.send(put.get().header(HEADER, "\"a\"")).statusCode()).isEqualTo(201);
    assertThat(cluster.send(put.get().header(HEADER, "\"a\"")).statusCode()).isEqualTo(201);
    assertProblem(cluster.send(put.get().header(HEADER, "\"b\"")), 422, "idempotency_conflict");
    assertProblem(cluster.send(put.get()), 422, "idempotency_conflict");
  }

  @Test
  void invalidQueryIsRefused() throws IOException {
    for (String json :
        List.of(
            "",
            "[]",
            "{}",
            "{'index_key':''}",
            "{'index_key':1}",
            "{'index_key':'a','limit':0}",
            "{'index_key':'a','limit':1.5}",
            "{'index_key':'a','other':null}",
            "{'index_key':'a','index_key':'b'}",
            "{'index_key':'\\ud800'}",
            "{'index_key':'a','cursor':''}",
            "{'index_key':'a','cursor':'*'}")) {
      assertProblem(cluster.send(createQuery(1, json)), 400, "invalid_argument");
    }
    assertProblem(cluster.send(cluster.createRequest(1, "/v1/query")), 405, "method_not_allowed");
    String token = issueToken("{'name':'writer','rights':['WRITE']}");
    assertProblem(
        cluster.send(
            createQuery(1, "{'index_key':'a'}").setHeader("Authorization", "Bearer " + token)),
        403,
        "forbidden");
  }

  @Test
  void cursorWorksAtAnyGatewayAndLeaderButOnlyForItsKey() throws IOException {
    List<String> expectedIds = storeRecords("paged/", 30, "paged", BODY);
    var ids = new ArrayList<String>();
    String cursor = "null";
    for (int pageIndex = 0; pageIndex == 0 || !cursor.equals("null"); pageIndex++) {
      if (pageIndex > 0) {
        assertProblem(
            cluster.send(createQuery(0, "{'index_key':'other','cursor':" + cursor + "}")),
            400,
            "invalid_argument");
      }
      cluster.electLeader(pageIndex % FakeCluster.GATEWAY_COUNT);
      cluster.waitUntilReady();
      JsonNode page =
          parseJson(
              cluster.send(
                  createQuery(
                      pageIndex % 2, "{'index_key':'paged','limit':7,'cursor':" + cursor + "}")));
      assertThat(page.required("records")).hasSize(Math.min(7, expectedIds.size() - ids.size()));
      ids.addAll(page.findValuesAsText("id"));
      cursor = page.required("cursor").toString();
    }
    assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  @Test
  void queryIsRefusedIfAShardOrRecordCannotAnswer() throws IOException {
    storeRecords("refused/", 1, "refused", BODY);
    HttpRequest.Builder query = createQuery(1, "{'index_key':'refused'}");
    cluster.store.listingRefusal = Outcome.RefusalCause.PROVIDER_UNAVAILABLE;
    HttpResponse<byte[]> response = cluster.send(query);
    cluster.store.listingRefusal = null;
    assertProblem(response, 503, "provider_unavailable");
    cluster.store.outcomeEditor = _ -> new Outcome.Refused(Outcome.RefusalCause.PAGE_UNREADABLE);
    assertProblem(cluster.send(query), 503, "page_unreadable");
    cluster.electLeader(-1);
    assertProblem(cluster.send(query), 503, "no_leader");
  }

  @Test
  void unreadableRecordsChangeNeitherPagesNorTheAuditLog() throws IOException {
    String token = issueToken("{'name':'lab','rights':['READ'],'id_prefixes':['Lab/']}");
    List<String> expectedIds = storeRecords("Lab/", 4, "shared", BODY);
    HttpRequest.Builder query =
        createQuery(1, "{'index_key':'shared','limit':4}")
            .setHeader("Authorization", "Bearer " + token);
    JsonNode firstPage = parseJson(cluster.send(query));
    storeRecords("Other/", 50, "shared", BODY);
    assertThat(parseJson(cluster.send(query))).isEqualTo(firstPage);
    assertThat(firstPage.findValuesAsText("id")).containsExactlyInAnyOrderElementsOf(expectedIds);
    FakeCluster.waitUntil(() -> listAuditedIds(AuditEvent.Action.QUERY).size() == 2);
    assertThat(listAuditedIds(AuditEvent.Action.FETCH)).hasSize(8).hasSameElementsAs(expectedIds);
  }

  @Test
  void rateLimitShortensPagesAndOmitsNothing() throws IOException {
    List<String> expectedIds = storeRecords("limited/", 30, "limited", BODY);
    String token = issueToken("{'name':'limited','rights':['READ'],'requests_per_second':5}");
    try (var client = new VaultClient(createConfig(token))) {
      assertThat(client.queryPage("limited", 100, null).records()).hasSizeBetween(1, 29);
      assertThat(client.query("limited").keySet()).containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  @ParameterizedTest(name = "HTTP/2: {0}")
  @ValueSource(booleans = {false, true})
  void clientHandlesTheLongestKeysAndLargestRecords(boolean http2) throws IOException {
    List<String> keys =
        IntStream.range(0, 16)
            .mapToObj(index -> Character.toString(0x100 + index).repeat(128))
            .toList();
    try (var client =
        new VaultClient(createConfig(cluster.clientConfig.getToken()).setHttp2(http2))) {
      Map<String, Integer> sizesById =
          Map.of("large/0", 0, "large/1", 16 << 20, "large/2", 3 << 20, "large/3", 3 << 20);
      sizesById.forEach(
          (id, size) ->
              client.put(id, createBody(size), WriteOptions.UNCONDITIONAL.withIndexKeys(keys)));
      assertThat(client.get("large/0").orElseThrow().indexKeys()).isEqualTo(keys);
      assertThat(client.getAll(List.of("large/0")).get("large/0").indexKeys()).isEqualTo(keys);
      Map<String, StoredRecord> records = client.query(keys.getLast());
      assertThat(records).containsOnlyKeys(sizesById.keySet());
      sizesById.forEach(
          (id, size) -> assertThat(records.get(id).body()).isEqualTo(createBody(size)));
      sizesById.keySet().forEach(client::delete);
    }
  }

  private List<String> storeRecords(String prefix, int count, String key, byte[] body)
      throws IOException {
    List<String> ids = IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    for (String id : ids) {
      assertThat(
              cluster
                  .send(cluster.createPut(0, id, body).header(HEADER, '"' + key + '"'))
                  .statusCode())
          .isEqualTo(201);
    }
    return ids;
  }

  private HttpRequest.Builder createQuery(int gateway, String json) {
    return cluster
        .createRequest(gateway, "/v1/query")
        .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')));
  }

  private ClientConfig createConfig(String token) {
    return new ClientConfig(
        cluster.clientConfig.getGatewayUrls(), cluster.clientConfig.getCaFile(), token);
  }

  private List<String> listAuditedIds(AuditEvent.Action action) throws IOException {
    return readAuditLog(1).stream()
        .filter(event -> event.actor().caller().equals("lab") && event.action() == action)
        .map(AuditEvent::id)
        .toList();
  }
}
