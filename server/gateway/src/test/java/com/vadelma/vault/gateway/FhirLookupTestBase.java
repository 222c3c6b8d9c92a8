package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.gateway.audit.AuditEvent;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** FHIR requests to gateways with an index. Each test has its own hospital or patient. */
abstract class FhirLookupTestBase extends FakeClusterTestBase {
  static byte[] encodeResource(String recordId, String members) {
    String[] segments = recordId.split("/", -1);
    return "{'resourceType':'%s','id':'%s'%s}"
        .formatted(
            segments[segments.length - 2],
            segments[segments.length - 1],
            members.isEmpty() ? "" : "," + members)
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  static String formatSubject(String reference) {
    return "'subject':{'reference':'" + reference + "'}";
  }

  HttpRequest.Builder createUpdate(String recordId, String members) {
    return cluster
        .createRequest(1, "/fhir/" + recordId)
        .PUT(BodyPublishers.ofByteArray(encodeResource(recordId, members)));
  }

  void storeResource(String recordId, String members) throws IOException {
    assertThat(cluster.send(createUpdate(recordId, members)).statusCode()).isIn(200, 201);
  }

  List<String> storeObservations(String hospital, int count) throws IOException {
    List<String> ids =
        IntStream.range(0, count).mapToObj(index -> hospital + "/Observation/" + index).toList();
    for (String id : ids) {
      storeResource(id, formatSubject("Patient/1") + ",'status':'final'");
    }
    return ids;
  }

  HttpResponse<byte[]> sendGet(String subpath) throws IOException {
    return cluster.send(cluster.createRequest(2, "/fhir/" + subpath));
  }

  HttpRequest.Builder createFhirPost(String subpath, String body) {
    return cluster.createRequest(2, "/fhir/" + subpath).POST(BodyPublishers.ofString(body));
  }

  List<String> listMatches(String subpath) throws IOException {
    return listMatches(cluster.createRequest(2, "/fhir/" + subpath));
  }

  /** Follows the next links, and returns the record ids of the entries. */
  List<String> listMatches(HttpRequest.Builder request) throws IOException {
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

  List<String> listAuditedIds(AuditEvent.Action action, String idPrefix) throws IOException {
    return readAuditLog(2).stream()
        .filter(event -> event.action() == action && event.id().startsWith(idPrefix))
        .map(AuditEvent::id)
        .toList();
  }
}
