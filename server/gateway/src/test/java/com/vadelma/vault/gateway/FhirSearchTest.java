package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Shard;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FhirSearchTest extends FhirLookupTestBase {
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
  void resourceWithTooManyKeysIsStoredAndFound() throws IOException {
    storeResource("limit/Group/small", formatMembers(16));
    storeResource("limit/Group/large", formatMembers(5000) + ",'identifier':[{'value':'g'}]");
    storeResource(
        "limit/Patient/15",
        IntStream.range(0, 20)
            .mapToObj(index -> "{'value':'" + index + "'}")
            .collect(Collectors.joining(",", "'identifier':[", "]")));

    assertThat(listMatches("limit/Patient/15/$everything?_count=1"))
        .containsExactlyInAnyOrder("limit/Group/small", "limit/Group/large", "limit/Patient/15");
    assertThat(listMatches("limit/Patient/4999/$everything")).containsExactly("limit/Group/large");
    assertThat(listMatches("limit/Patient/5000/$everything")).isEmpty();
    assertThat(listMatches("limit/Group?identifier=g")).containsExactly("limit/Group/large");
    assertThat(listMatches("limit/Patient?identifier=19")).containsExactly("limit/Patient/15");
    assertThat(listMatches("limit/Patient?identifier=20")).isEmpty();
  }

  @Test
  void resourceWhoseOwnKeysLeaveNoRoomIsRefused() throws IOException {
    String keys =
        IntStream.range(0, IndexKeys.MAX_COUNT)
            .mapToObj(index -> "\"" + index + "\"")
            .collect(Collectors.joining(","));
    var update = createUpdate("full/Patient/1", "").header("Vadelma-Index-Keys", keys);
    assertThat(cluster.send(update).statusCode()).isEqualTo(400);
    assertThat(sendGet("full/Patient/1").statusCode()).isEqualTo(404);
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
  void identifierIsDecodedAndAnyGatewaysUrlIsLocal() throws IOException {
    storeResource("mrn/Patient/1", "'identifier':[{'system':'urn:a','value':'\u00e4 1&'}]");
    storeResource("mrn/Patient/2", "'identifier':[{'system':'urn:b','value':'\u00e4 1&'}]");
    String baseUrl = cluster.createRequest(0, "/fhir/mrn").build().uri().toString();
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
