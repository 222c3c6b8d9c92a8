package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.IndexHasher;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FhirConditionalTest extends FhirLookupTestBase {
  private static final String CONDITION = "identifier=urn:mrn%7C42";
  private static final String IDENTIFIER = "'identifier':[{'system':'urn:mrn','value':'42'}]";
  private static final String PATIENT = formatPatient(IDENTIFIER);

  @BeforeEach
  void compareHashes() throws IOException {
    cluster.store.hasher = new IndexHasher(cluster.readKeyring(0));
  }

  private static String formatPatient(String members) {
    return ("{'resourceType':'Patient'," + members + "}").replace('\'', '"');
  }

  private HttpRequest.Builder createRequest(
      int gateway, String method, String hospital, String body) {
    boolean isCreate = method.equals("POST");
    var request =
        cluster
            .createRequest(
                gateway, "/fhir/" + hospital + "/Patient" + (isCreate ? "" : "?" + CONDITION))
            .method(method, BodyPublishers.ofString(method.equals("DELETE") ? "" : body));
    return isCreate ? request.header("If-None-Exist", CONDITION) : request;
  }

  private HttpResponse<byte[]> sendRequest(String method, String hospital, String body)
      throws IOException {
    return cluster.send(createRequest(2, method, hospital, body));
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST", "PUT"})
  void concurrentRequestsForOneIdentifierCreateOnePatient(String method) throws IOException {
    String hospital = "race" + method.length();
    long writeCount = cluster.store.countWrites();
    cluster.store.delayNanos = TimeUnit.MILLISECONDS.toNanos(20);
    List<CompletableFuture<HttpResponse<byte[]>>> responses =
        IntStream.range(0, 9)
            .mapToObj(index -> createRequest(index % 3, method, hospital, PATIENT).build())
            .map(
                request ->
                    cluster.httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()))
            .toList();
    var statuses = new ArrayList<Integer>();
    var ids = new ArrayList<String>();
    for (var response : responses) {
      statuses.add(response.join().statusCode());
      ids.add(hospital + "/Patient/" + parseJson(response.join()).path("id").asText());
    }

    assertThat(statuses).containsOnly(200, 201).containsOnlyOnce(201);
    assertThat(cluster.store.countWrites() - writeCount).isEqualTo(method.equals("POST") ? 1 : 9);
    assertThat(listMatches(hospital + "/Patient?" + CONDITION)).hasSize(1).containsAll(ids);
  }

  /** A type other than Patient has no key of its own id, so only the precondition protects it. */
  @Test
  void createDoesNotReplaceAResourceThatHasLostTheIdentifier() throws IOException {
    var create =
        createFhirPost("lost/Device", PATIENT.replace("Patient", "Device"))
            .header("If-None-Exist", CONDITION);
    String id = "lost/Device/" + parseJson(cluster.send(create)).path("id").asText();
    storeResource(id, "'status':'inactive'");

    assertThat(cluster.send(create).statusCode()).isEqualTo(409);

    assertThat(parseJson(sendGet(id)).path("status").asText()).isEqualTo("inactive");
  }

  @Test
  void requestsActOnTheOneMatchAndAreAudited() throws IOException {
    String id = "match/Patient/1";
    storeResource(id, IDENTIFIER);
    storeResource("match/Patient/2", "'identifier':[{'system':'urn:other','value':'42'}]");
    long writeCount = cluster.store.countWrites();

    for (String prefix :
        List.of("", "?", "Patient?", "https://vault.example/fhir/match/Patient?")) {
      var existing =
          cluster.send(
              createRequest(2, "POST", "match", PATIENT)
                  .setHeader("If-None-Exist", prefix + "identifier=urn:mrn|42"));
      assertThat(existing.statusCode()).isEqualTo(200);
      assertThat(existing.headers().firstValue("location").orElseThrow())
          .contains(id + "/_history/");
    }
    assertThat(sendRequest("PUT", "match", formatPatient("'id':'2'," + IDENTIFIER)).statusCode())
        .isEqualTo(400);
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
    assertThat(
            sendRequest("PUT", "match", formatPatient("'active':true," + IDENTIFIER)).statusCode())
        .isEqualTo(200);
    assertThat(parseJson(sendGet(id)).path("active").asBoolean()).isTrue();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(sendRequest("DELETE", "match", "").statusCode()).isEqualTo(204);
    }

    assertThat(listMatches("match/Patient?identifier=42")).containsExactly("match/Patient/2");
    FakeCluster.waitUntil(() -> !listAuditedIds(AuditEvent.Action.DELETE, "match/").isEmpty());
    assertThat(listAuditedIds(AuditEvent.Action.STORE, "match/")).containsExactly(id);
    assertThat(listAuditedIds(AuditEvent.Action.DELETE, "match/")).containsExactly(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "DELETE"})
  void resourceThatLosesTheIdentifierAfterTheSearchStays(String method) throws IOException {
    String hospital = "moved" + method.length();
    String id = hospital + "/Patient/1";
    storeResource(id, "'identifier':[{'system':'urn:other','value':'42'}]");
    String version = sendGet(id).headers().firstValue("etag").orElseThrow();
    var isFirstFetch = new AtomicBoolean(true);
    cluster.store.outcomeEditor =
        outcome ->
            outcome instanceof Outcome.Found found && isFirstFetch.getAndSet(false)
                ? new Outcome.Found(
                    found.version() + 1000,
                    found.id(),
                    encodeResource(id, IDENTIFIER),
                    found.mediaType(),
                    found.indexKeys())
                : outcome;

    assertThat(sendRequest(method, hospital, PATIENT).statusCode())
        .isEqualTo(method.equals("PUT") ? 201 : 204);

    assertThat(isFirstFetch).isFalse();
    assertThat(sendGet(id).headers().firstValue("etag")).hasValue(version);
  }

  @Test
  void newPatientNeitherReplacesAnEarlierOneNorInheritsItsChart() throws IOException {
    String id = parseJson(sendRequest("POST", "reuse", PATIENT)).path("id").asText();
    storeResource("reuse/Flag/1", formatSubject("Patient/" + id));
    storeResource("reuse/Patient/" + id, "'identifier':[{'system':'urn:mrn','value':'43'}]");
    assertThat(sendRequest("PUT", "reuse", PATIENT).statusCode()).isEqualTo(409);

    cluster.send(cluster.createRequest(2, "/fhir/reuse/Patient/" + id).DELETE());
    assertThat(sendRequest("POST", "reuse", PATIENT).statusCode()).isEqualTo(409);

    cluster.send(createFhirPost("reuse/Patient/" + id + "/$purge", ""));
    assertThat(sendRequest("POST", "reuse", PATIENT).statusCode()).isEqualTo(201);
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST", "PUT", "DELETE"})
  void severalMatchesAndMissingRightsChangeNothing(String method) throws IOException {
    storeResource("several/Patient/1", IDENTIFIER);
    storeResource("several/Patient/2", IDENTIFIER);
    var statuses = new ArrayList<>(List.of(sendRequest(method, "several", PATIENT).statusCode()));
    for (String grant :
        List.of(
            "'rights':['READ']",
            "'rights':['WRITE','DELETE']",
            "'rights':['READ','WRITE','DELETE'],'id_prefixes':['several/Patient/1']")) {
      String token =
          issueToken("{'name':'c" + method.length() + statuses.size() + "'," + grant + "}");
      var request = createRequest(1, method, "several", PATIENT);
      statuses.add(
          cluster.send(request.setHeader("Authorization", "Bearer " + token)).statusCode());
    }

    assertThat(statuses).containsExactly(412, 403, 403, 403);
    assertThat(listMatches("several/Patient?" + CONDITION)).hasSize(2);
  }

  @Test
  void invalidRequestsCreateNothing() throws IOException {
    var requests = new ArrayList<HttpRequest.Builder>();
    for (String condition :
        List.of(
            "",
            "identifier=42",
            "identifier=|42",
            "identifier=urn:mrn|42,43",
            "_id=1",
            "identifier=urn:mrn|43",
            CONDITION + "&active=true",
            "Group?" + CONDITION)) {
      requests.add(
          createRequest(2, "POST", "invalid", PATIENT).setHeader("If-None-Exist", condition));
    }
    requests.add(createRequest(2, "POST", "invalid", PATIENT).header("Idempotency-Key", "k"));
    requests.add(createRequest(2, "PUT", "invalid", PATIENT).header("If-Match", "*"));
    requests.add(createRequest(2, "PUT", "invalid", PATIENT).header("If-None-Exist", CONDITION));
    requests.add(createRequest(2, "PUT", "invalid", formatPatient("'id':'1'," + IDENTIFIER)));
    requests.add(createRequest(2, "PUT", "invalid", "{"));
    requests.add(createUpdate("invalid/Patient/1", "").header("If-None-Exist", CONDITION));
    long writeCount = cluster.store.countWrites();

    for (var request : requests) {
      HttpResponse<byte[]> response = cluster.send(request);
      assertThat(response.statusCode()).as("%s", response.request().headers()).isEqualTo(400);
      assertThat(response.body()).asString().contains("OperationOutcome");
    }
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }
}
