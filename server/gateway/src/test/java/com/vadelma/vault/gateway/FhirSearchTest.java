package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Shard;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches, {@code $everything} and {@code $purge}. Each test has its own hospital or patient. */
class FhirSearchTest extends FakeClusterTestBase {
  private static byte[] encodeResource(String recordId, String members) {
    String[] segments = recordId.split("/", -1);
    return "{'resourceType':'%s','id':'%s'%s}"
        .formatted(
            segments[segments.length - 2],
            segments[segments.length - 1],
            members.isEmpty() ? "" : "," + members)
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  private static String formatSubject(String reference) {
    return "'subject':{'reference':'" + reference + "'}";
  }

  private HttpRequest.Builder createUpdate(String recordId, String members) {
    return cluster
        .createRequest(1, "/fhir/" + recordId)
        .PUT(BodyPublishers.ofByteArray(encodeResource(recordId, members)));
  }

  private void storeResource(String recordId, String members) throws IOException {
    assertThat(cluster.send(createUpdate(recordId, members)).statusCode()).isIn(200, 201);
  }

  private List<String> storeObservations(String hospital, int count) throws IOException {
    List<String> ids =
        IntStream.range(0, count).mapToObj(index -> hospital + "/Observation/" + index).toList();
    for (String id : ids) {
      storeResource(id, formatSubject("Patient/1") + ",'status':'final'");
    }
    return ids;
  }

  private HttpResponse<byte[]> sendGet(String subpath) throws IOException {
    return cluster.send(cluster.createRequest(2, "/fhir/" + subpath));
  }

  private HttpRequest.Builder createFhirPost(String subpath, String body) {
    return cluster.createRequest(2, "/fhir/" + subpath).POST(BodyPublishers.ofString(body));
  }

  private List<String> listMatches(String subpath) throws IOException {
    return listMatches(cluster.createRequest(2, "/fhir/" + subpath));
  }

  /** Follows the next links, and returns the record ids of the entries. */
  private List<String> listMatches(HttpRequest.Builder request) throws IOException {
    HttpResponse<byte[]> response = cluster.send(request);
    assertThat(response.statusCode()).as(new String(response.body(), UTF_8)).isEqualTo(200);
    JsonNode bundle = parseJson(response);
    assertThat(bundle.path("type").asText()).isEqualTo("searchset");
    var ids = new ArrayList<String>();
    for (JsonNode entry : bundle.path("entry")) {
      assertThat(entry.at("/resource/meta/versionId").asText()).hasSize(16);
      ids.add(entry.path("fullUrl").asText().replaceFirst(".*?/fhir/", ""));
    }
    for (JsonNode link : bundle.path("link")) {
      if (link.path("relation").asText().equals("next")) {
        assertThat(bundle.has("total")).isFalse();
        ids.addAll(listMatches(request.uri(URI.create(link.path("url").asText())).GET()));
      }
    }
    return ids;
  }

  @Test
  void everyKindOfStoreIsFoundInItsOwnHospitalOnly() throws IOException {
    String subject = formatSubject("Patient/1");
    storeResource("stores/Flag/update", subject);
    storeResource("other/Flag/update", subject);
    storeResource("stores/Goal/update", subject);
    storeResource("stores/Flag/moved", subject);
    storeResource("stores/Flag/moved", formatSubject("Patient/2"));
    byte[] body = encodeResource("Flag/x", subject);
    var stored = cluster.send(cluster.createPut(0, "stores/Flag/record", body));
    String envelope = "{\"body_base64\":\"" + Base64.getEncoder().encodeToString(body) + "\"}";
    cluster.send(
        cluster
            .createRequest(0, "/v1/envelopes/stores/Flag/envelope")
            .PUT(BodyPublishers.ofString(envelope)));
    var create = createFhirPost("stores/Flag", new String(body, UTF_8));
    String createdId =
        parseJson(cluster.send(create.header("Idempotency-Key", "k"))).get("id").asText();
    var opaque = cluster.send(cluster.createPut(0, "stores/Flag/opaque", BODY));

    assertThat(listMatches("stores/Flag?patient=1"))
        .containsExactlyInAnyOrder(
            "stores/Flag/update",
            "stores/Flag/record",
            "stores/Flag/envelope",
            "stores/Flag/" + createdId);
    assertThat(stored.headers().firstValue("vadelma-fhir-indexed")).hasValue("true");
    assertThat(opaque.headers().firstValue("vadelma-fhir-indexed")).hasValue("false");
    assertThat(parseJson(sendGet("stores/Flag?subject=Patient/2")).path("total").asInt()).isOne();
  }

  @Test
  void derivedKeysAreNeitherShownNorAccepted() throws IOException {
    cluster.send(createUpdate("Patient/keys", "").header("Vadelma-Index-Keys", "\"own\""));
    String derivedKey = "\"vadelma:r::keys\"";

    assertThat(
            cluster
                .send(cluster.createRequest(2, "/v1/records/Patient/keys"))
                .headers()
                .firstValue("vadelma-index-keys"))
        .hasValue("\"own\"");
    var query = cluster.createRequest(2, "/v1/query");
    assertThat(
            parseJson(cluster.send(query.POST(BodyPublishers.ofString("{\"index_key\":\"own\"}"))))
                .at("/records/0/index_keys"))
        .hasSize(1);
    var export = new StringBuilder();
    for (int partition = 0; partition < Shard.PARTITION_COUNT; partition++) {
      var response = cluster.send(cluster.createRequest(0, "/v1/export/" + partition));
      export.append(new String(response.body(), UTF_8));
    }
    assertThat(export).contains("\"own\"").doesNotContain("vadelma:r:");
    assertProblem(
        cluster.send(query.POST(BodyPublishers.ofString("{\"index_key\":" + derivedKey + "}"))),
        400,
        "invalid_argument");
    assertProblem(
        cluster.send(cluster.createPut(0, "a", BODY).header("Vadelma-Index-Keys", derivedKey)),
        400,
        "invalid_header");
  }

  private static String formatMembers(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "{'entity':{'reference':'Patient/" + index + "'}}")
        .collect(Collectors.joining(",", "'member':[", "]"));
  }

  @Test
  void resourceWithTooManyKeysIsRefused() throws IOException {
    String id = "limit/Group/1";
    storeResource(id, formatMembers(16));
    long writeCount = cluster.store.countWrites();

    for (var request :
        List.of(
            createUpdate(id, formatMembers(17)),
            createUpdate(id, formatMembers(16)).header("Vadelma-Index-Keys", "\"own\""),
            cluster.createPut(0, id, encodeResource(id, formatMembers(17))))) {
      assertThat(cluster.send(request).statusCode()).isEqualTo(400);
    }

    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
    assertThat(listMatches("limit/Patient/15/$everything")).containsExactly(id);
  }

  @Test
  void pagesHoldEachMatchOnceAndKeepTheFilter() throws IOException {
    List<String> ids = storeObservations("pages", 7);
    storeResource("pages/Observation/7", formatSubject("Patient/1") + ",'status':'amended'");

    for (String query : List.of("patient=1", "_id=7,0,1,absent,2,3,4,5,6,0")) {
      String parameters = query + "&status=final&_count=2";
      assertThat(parseJson(sendGet("pages/Observation?" + parameters)).path("entry")).hasSize(2);
      assertThat(listMatches("pages/Observation?" + parameters))
          .containsExactlyInAnyOrderElementsOf(ids);
      assertThat(listMatches(createFhirPost("pages/Observation/_search", parameters)))
          .containsExactlyInAnyOrderElementsOf(ids);
    }
  }

  @Test
  void identifierAndOwnUrlAreDecoded() throws IOException {
    storeResource("mrn/Patient/1", "'identifier':[{'system':'urn:a','value':'\u00e4 1&'}]");
    storeResource("mrn/Patient/2", "'identifier':[{'system':'urn:b','value':'\u00e4 1&'}]");
    String baseUrl = cluster.createRequest(2, "/fhir/mrn").build().uri().toString();
    storeResource("mrn/Flag/own", formatSubject(baseUrl + "/Patient/1"));
    storeResource("mrn/Flag/foreign", formatSubject("https://example.org/Patient/1"));

    assertThat(listMatches("mrn/Patient?identifier=urn:a%7C%C3%A4+1%26&_count=1"))
        .containsExactly("mrn/Patient/1");
    assertThat(listMatches("mrn/Flag?patient=1")).containsExactly("mrn/Flag/own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Observation",
        "Observation?code=secret",
        "Observation?patient=1&_sort=secret",
        "Observation?patient=1&_count=0",
        "Observation?patient=1&_count=1&_count=2",
        "Observation?patient=1&_cursor=secret",
        "Observation?_id=1&_cursor=secret",
        "Observation?identifier=secret%FF",
        "Observation?patient=1&_format=xml",
        "Patient/1/$everything?_since=secret",
        "Patient/1/$everything?_type=secret",
        "Patient/secret_1/$everything",
        "Group/1/$everything"
      })
  void unsupportedRequestIsRefusedWithoutQuotingAValue(String subpath) throws IOException {
    HttpResponse<byte[]> response = sendGet(subpath);
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(new String(response.body(), UTF_8))
        .contains("OperationOutcome")
        .doesNotContain("secret");
  }

  @Test
  void conditionalWritesAndParametersOfAPurgeAreRefused() throws IOException {
    storeResource("conditional/Patient/1", "'identifier':[{'value':'a'}]");
    String body = "{\"resourceType\":\"Patient\"}";
    String path = "conditional/Patient?identifier=a";
    for (var request :
        List.of(
            createFhirPost("conditional/Patient", body).header("If-None-Exist", "identifier=a"),
            createFhirPost(path, "").PUT(BodyPublishers.ofString(body)),
            createFhirPost(path, "").DELETE(),
            createFhirPost("conditional/Patient/1/$purge?_type=Flag", ""),
            createFhirPost(
                "conditional/Patient/1/$purge",
                "{\"resourceType\":\"Parameters\",\"parameter\":[{\"name\":\"dryRun\"}]}"))) {
      assertThat(cluster.send(request).statusCode()).isEqualTo(400);
    }
    assertThat(sendGet("conditional/Patient/1/$purge").statusCode()).isEqualTo(405);
    assertThat(listMatches(path)).containsExactly("conditional/Patient/1");
  }

  @Test
  void matchThatIsNotValidFhirJsonIsReported() throws IOException {
    String id = "invalid/Flag/1";
    cluster.send(
        cluster.createPut(0, id, encodeResource(id, "'a':1,'a':2," + formatSubject("Patient/1"))));

    JsonNode entry = parseJson(sendGet("invalid/Flag?patient=1")).at("/entry/0");

    assertThat(entry.at("/search/mode").asText()).isEqualTo("outcome");
    assertThat(entry.at("/resource/issue/0/diagnostics").asText()).contains(id);
  }

  @Test
  void outageIsNoEmptyResult() throws IOException {
    storeObservations("outage", 1);
    cluster.store.outcomeEditor = _ -> new Outcome.Refused(Outcome.RefusalCause.OVERLOADED);
    for (String query : List.of("patient=1", "_id=0")) {
      assertThat(sendGet("outage/Observation?" + query).statusCode()).isEqualTo(503);
    }
  }

  @Test
  void credentialNeedsTheWholeTypeAndOnlyResultsAreAudited() throws IOException {
    storeObservations("audit", 2);
    storeResource("audit/Observation/2", formatSubject("Patient/1"));
    String token =
        issueToken(
            "{'name':'lab','rights':['READ'],'id_prefixes':['audit/Observation/','audit/Flag/1']}");
    var statuses = new ArrayList<Integer>();
    for (String subpath :
        List.of(
            "audit/Observation?patient=1&status=final",
            "audit/Observation?_id=0,2&status=final",
            "audit/Flag?patient=1",
            "Observation?_id=0")) {
      var request = cluster.createRequest(2, "/fhir/" + subpath);
      statuses.add(
          cluster.send(request.setHeader("Authorization", "Bearer " + token)).statusCode());
    }

    assertThat(statuses).containsExactly(200, 200, 403, 403);
    FakeCluster.waitUntil(() -> listAuditedIds(AuditEvent.Action.FETCH, "audit/").size() >= 3);
    assertThat(listAuditedIds(AuditEvent.Action.FETCH, "audit/"))
        .containsExactlyInAnyOrder(
            "audit/Observation/0", "audit/Observation/1", "audit/Observation/0");
  }

  private List<String> listAuditedIds(AuditEvent.Action action, String idPrefix)
      throws IOException {
    return readAuditLog(2).stream()
        .filter(event -> event.action() == action && event.id().startsWith(idPrefix))
        .map(AuditEvent::id)
        .toList();
  }

  @Test
  void everythingListsAndPurgeDeletesExactlyTheCompartment() throws IOException {
    var ids = new ArrayList<>(storeObservations("purge", 150));
    ids.addAll(List.of("purge/Patient/1", "purge/Appointment/1"));
    storeResource("purge/Patient/1", "");
    storeResource("purge/Appointment/1", "'participant':[{'actor':{'reference':'urn:uuid:1'}}]");
    storeResource("purge/Flag/group", formatSubject("Group/1"));
    storeResource("purge/Flag/foreign", formatSubject("https://example.org/Patient/1"));
    storeResource("kept/Flag/1", formatSubject("Patient/1"));

    assertThat(listMatches("purge/Patient/1/$everything")).containsExactlyInAnyOrderElementsOf(ids);
    String parameters = "{\"resourceType\":\"Parameters\"}";
    assertThat(
            listMatches(
                createFhirPost("purge/Patient/1/%24everything?_type=Appointment", parameters)))
        .containsExactly("purge/Appointment/1");
    assertThat(cluster.send(createFhirPost("purge/Patient/1/$purge", "")).statusCode())
        .isEqualTo(200);

    for (String id : ids) {
      assertThat(sendGet(id).statusCode()).isEqualTo(404);
    }
    for (String id : List.of("purge/Flag/group", "purge/Flag/foreign", "kept/Flag/1")) {
      assertThat(sendGet(id).statusCode()).isEqualTo(200);
    }
    FakeCluster.waitUntil(
        () -> listAuditedIds(AuditEvent.Action.DELETE, "purge/").size() >= ids.size());
    assertThat(listAuditedIds(AuditEvent.Action.DELETE, "purge/"))
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void purgeJudgesAResourceThatChangesMeanwhileByItsNewVersion(int newPatient) throws IOException {
    String id = "race" + newPatient + "/Flag/1";
    storeResource(id, formatSubject("Patient/" + newPatient));
    var isFirstFetch = new AtomicBoolean(true);
    String patientKey = "vadelma:r:race" + newPatient + "/:1";
    // The first fetch returns an earlier version, which belonged to patient 1.
    cluster.store.outcomeEditor =
        outcome ->
            outcome instanceof Outcome.Found found
                    && new String(found.id(), UTF_8).equals(id)
                    && isFirstFetch.getAndSet(false)
                ? new Outcome.Found(
                    found.version() + 1000,
                    found.id(),
                    encodeResource(id, formatSubject("Patient/1")),
                    found.mediaType(),
                    IndexKeys.of(List.of(patientKey)))
                : outcome;

    var response = cluster.send(createFhirPost("race" + newPatient + "/Patient/1/$purge", ""));

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(isFirstFetch).isFalse();
    assertThat(sendGet(id).statusCode()).isEqualTo(newPatient == 1 ? 404 : 200);
  }

  @Test
  void interruptedPurgeIsNoRefusalAndKeepsThePatientUntilItIsRepeated() throws IOException {
    storeObservations("partial", 70);
    storeResource("partial/Patient/1", "");
    var deleteCount = new AtomicInteger();
    cluster.store.outcomeEditor =
        outcome -> {
          if (outcome instanceof Outcome.Deleted) {
            deleteCount.incrementAndGet();
          }
          return outcome instanceof Outcome.Found && deleteCount.get() > 0
              ? new Outcome.Refused(Outcome.RefusalCause.OVERLOADED)
              : outcome;
        };
    var purge = createFhirPost("partial/Patient/1/$purge", "");

    assertThat(cluster.send(purge).statusCode()).isEqualTo(504);

    cluster.store.outcomeEditor = outcome -> outcome;
    assertThat(listMatches("partial/Patient/1/$everything"))
        .hasSize(7)
        .contains("partial/Patient/1");
    assertThat(cluster.send(purge).statusCode()).isEqualTo(200);
    assertThat(listMatches("partial/Patient/1/$everything")).isEmpty();
  }

  @Test
  void capabilityStatementListsTheParameters() throws IOException {
    for (JsonNode resource : parseJson(sendGet("metadata")).at("/rest/0/resource")) {
      assertThat(resource.path("searchParam").findValuesAsText("name")).contains("_id");
      assertThat(resource.has("operation"))
          .isEqualTo(resource.path("type").asText().equals("Patient"));
    }
    assertThat(new String(sendGet("metadata").body(), UTF_8))
        .contains("{\"name\":\"clinical-status\",\"type\":\"token\"}");
  }
}
