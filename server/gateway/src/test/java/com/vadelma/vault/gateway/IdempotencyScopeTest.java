package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reused Idempotency-Key conflicts within its scope, and is independent outside it. */
class IdempotencyScopeTest extends FakeClusterTestBase {
  private int sendWithKey(HttpRequest.Builder request) throws IOException {
    return cluster.send(request.setHeader("Idempotency-Key", "k")).statusCode();
  }

  private HttpRequest.Builder createFhirRequest(String method, String subpath, String json) {
    return cluster
        .createRequest(1, "/fhir/" + subpath)
        .method(method, BodyPublishers.ofString(json.replace('\'', '"')));
  }

  private void assertConflicts(HttpRequest.Builder first, List<HttpRequest.Builder> others)
      throws IOException {
    assertThat(sendWithKey(first)).isEqualTo(201);
    long writeCount = cluster.store.countWrites();
    for (int index = 0; index < others.size(); index++) {
      assertThat(sendWithKey(others.get(index))).as("request %d", index).isEqualTo(422);
    }
    assertThat(sendWithKey(first)).isEqualTo(201);
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  @Test
  void anotherMethodBodyConditionOrMediaTypeConflicts() throws IOException {
    HttpRequest.Builder put = cluster.createPut(1, "scoped", BODY);

    assertConflicts(
        put,
        List.of(
            put.copy().DELETE(),
            cluster.createPut(2, "scoped", new byte[] {1}),
            put.copy().header("If-Match", "*"),
            put.copy().header("If-None-Match", "*"),
            put.copy().header("Content-Type", "text/plain")));

    assertThat(cluster.send(put.copy().GET()).body()).isEqualTo(BODY);
  }

  @Test
  void fhirUpdateWithAnotherMethodBodyOrConditionConflicts() throws IOException {
    var put = createFhirRequest("PUT", "Basic/1", "{'resourceType':'Basic','id':'1'}");

    assertConflicts(
        put,
        List.of(
            put.copy().DELETE(),
            put.copy().header("If-Match", "*"),
            createFhirRequest("PUT", "Basic/1", "{'resourceType':'Basic','id':'1','a':1}")));
  }

  @Test
  void fhirCreateWithAnotherBodyOrTypeConflictsUnderItsBaseUrl() throws IOException {
    assertConflicts(
        createFhirRequest("POST", "north/Patient", "{'resourceType':'Patient'}"),
        List.of(
            createFhirRequest("POST", "north/Patient", "{'resourceType':'Patient','active':true}"),
            createFhirRequest("POST", "north/Flag", "{'resourceType':'Flag'}"),
            createFhirRequest("POST", "north/Binary", "a").header("Content-Type", "text/plain")));

    assertThat(sendWithKey(createFhirRequest("POST", "south/Flag", "{'resourceType':'Flag'}")))
        .isEqualTo(201);
  }

  @Test
  void keyOfAnotherRecordOrCredentialIsIndependent() throws IOException {
    String token = issueToken("{'name':'other','rights':['WRITE']}");
    byte[] otherBody = {1};
    HttpRequest.Builder first = cluster.createPut(1, "first", BODY);
    HttpRequest.Builder otherRecord = cluster.createPut(1, "second", otherBody);
    HttpRequest.Builder otherCredential =
        cluster.createPut(1, "first", otherBody).setHeader("Authorization", "Bearer " + token);
    long writeCount = cluster.store.countWrites();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              List.of(sendWithKey(first), sendWithKey(otherRecord), sendWithKey(otherCredential)))
          .containsExactly(201, 201, 200);
    }

    assertThat(cluster.store.countWrites()).isEqualTo(writeCount + 3);
    assertThat(cluster.send(first.GET()).body()).isEqualTo(otherBody);
    assertThat(cluster.send(otherRecord.GET()).body()).isEqualTo(otherBody);
  }
}
