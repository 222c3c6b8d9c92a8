package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A revocation holds for requests that are already open, and no other client can prevent it. */
class RequestAccessTest extends FakeClusterTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT /v1/records/late       | body
          PUT /v1/envelopes/late     | {"body_base64":"e30="}
          PUT /fhir/Basic/late       | {"resourceType":"Basic","id":"late"}
          POST /v1/batch/get         | {"ids":["late"]}
          POST /v1/admin/credentials | {"name":"late","rights":["ADMIN"]}
          """)
  void requestThatIsOpenDuringItsRevocationIsRefused(String requestLine, String body)
      throws IOException {
    String token = issueToken("{'name':'stolen','rights':['READ','WRITE','ADMIN']}");
    long writeCount = cluster.store.countWrites();
    try (Socket upload = startUpload(2, requestLine, token, body.length())) {
      assertThat(revokeCredential(2, "stolen")).isEqualTo(204);
      upload.getOutputStream().write(body.getBytes(UTF_8));
      assertThat(readHead(upload)).startsWith("HTTP/1.1 401");
    }
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          requests_per_second | 'rights':['READ'],'requests_per_second':0.5
          requests_per_second | 'rights':['READ'],'requests_per_second':''
          rights              | 'rights':[3]
          rights              | 'rights':['3']
          rights              | 'rights':[null]
          id_prefixes         | 'rights':['READ'],'id_prefixes':[1.10]
          """)
  void valueOfAnotherTypeIssuesNoCredential(String key, String members) throws IOException {
    var response = cluster.send(createPost(1, "credentials", "{'name':'coerced'," + members + "}"));
    assertThat(revokeCredential(1, "coerced")).isEqualTo(404);
    assertProblem(response, 400, "invalid_argument");
    assertThat(parseJson(response).get("detail").asText()).contains(key);
  }

  @Test
  void queuedExportsBlockNoRevocationAndEndWithTheirConnections() throws IOException {
    String token = issueToken("{'name':'research','rights':['EXPORT'],'requests_per_second':1}");
    Http2Headers request =
        Http2Socket.createRequest("GET", "/v1/export/0").add("authorization", "Bearer " + token);
    // One connection for each event loop.
    try (var first = new Http2Socket(cluster.openSocket(2), 65_535);
        var second = new Http2Socket(cluster.openSocket(2), 65_535)) {
      for (Http2Socket streams : List.of(first, second)) {
        for (int index = 0; index < 200; index++) {
          streams.writeHeaders(2 * index + 1, request, true);
        }
        FakeCluster.waitUntil(() -> streams.readOutcome().contains("overloaded"));
      }
      assertThat(cluster.send(cluster.createRequest(2, "/metrics")).statusCode()).isEqualTo(200);
      assertThat(revokeCredential(2, "research")).isEqualTo(204);
    }
    cluster.checkNothingIsHeld();
  }

  @Test
  void exhaustedBodyMemoryBlocksNoRevocation() throws Exception {
    var requester = cluster.getAdminRequester();
    issueToken("{'name':'greedy','rights':['READ']}");
    int reservationCount = 0;
    while (cluster.getBudget(2).tryReserve(requester, 0)) {
      reservationCount++;
    }
    try {
      assertProblem(cluster.send(cluster.createRequest(2, "/v1/records/a")), 503, "overloaded");
      assertThat(revokeCredential(2, "greedy")).isEqualTo(204);
    } finally {
      IntStream.range(0, reservationCount)
          .forEach(_ -> cluster.getBudget(2).releaseBytes(requester, 0));
    }
  }

  private int revokeCredential(int gateway, String name) throws IOException {
    return cluster
        .send(cluster.createRequest(gateway, "/v1/admin/credentials/" + name).DELETE())
        .statusCode();
  }
}
