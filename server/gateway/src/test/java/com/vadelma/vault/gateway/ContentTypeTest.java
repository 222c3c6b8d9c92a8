package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.net.http.HttpClient.Version;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Gateway 0 leads, so the requests to gateways 1 and 2 are forwarded. */
class ContentTypeTest extends FakeClusterTestBase {
  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void fetchReturnsTheExactContentTypeInASandbox(Version version) throws IOException {
    for (String contentType :
        List.of(
            "application/fhir+json",
            "text/html",
            "image/svg+xml",
            "Text/Plain ;Charset=UTF-8;",
            "multipart/related; type=application/dicom; boundary=\"a, \\\"b\\\"; c\"",
            "a/" + "x".repeat(510))) {
      assertThat(cluster.send(createPut("typed", contentType).version(version)).statusCode())
          .isIn(200, 201);
      for (String method : List.of("GET", "HEAD")) {
        HttpHeaders headers = fetchHeaders(method, "typed", version);
        assertThat(headers.allValues("content-type")).containsExactly(contentType);
        assertThat(headers.firstValueAsLong("content-length")).hasValue(BODY.length);
        assertThat(headers.firstValue("x-content-type-options")).hasValue("nosniff");
        assertThat(headers.firstValue("content-security-policy"))
            .hasValue("sandbox; default-src 'none'");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void storeWithoutContentTypeResetsIt(Version version) throws IOException {
    for (var request : List.of(cluster.createPut(1, "reset", BODY), createPut("reset", ""))) {
      cluster.send(createPut("reset", "text/html"));
      assertThat(cluster.send(request.version(version)).statusCode()).isEqualTo(200);
      assertThat(fetchHeaders("GET", "reset", version).firstValue("content-type"))
          .hasValue("application/octet-stream");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void invalidContentTypeIsRefusedWithoutBeingQuoted(Version version) throws IOException {
    long writeCount = cluster.store.countWrites();
    for (String suffix :
        List.of(
            "", "/", "/a/b", "/a b", "/a, text/html", "/a;b", "/a;b=\"c", "/" + "x".repeat(506))) {
      var response = cluster.send(createPut("invalid", "secret" + suffix).version(version));
      assertProblem(response, 400, "invalid_header");
      assertThat(response.body())
          .asString(UTF_8)
          .contains("Content-Type", "512")
          .doesNotContain("secret");
    }
    var repeated = createPut("invalid", "a/b;c=d").header("Content-Type", "text/html");
    assertProblem(cluster.send(repeated.version(version)), 400, "invalid_header");
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
    assertThat(cluster.send(repeated.DELETE()).statusCode()).isEqualTo(204);
  }

  @Test
  void controlCharactersInAnHttp2FieldAreNotStored() throws IOException {
    String authorization =
        cluster.createRequest(1, "/").build().headers().firstValue("authorization").orElseThrow();
    for (String value : List.of("valid", "\r\nset-cookie: a=b", "\n", "\0", "\u007f", "ä")) {
      long writeCount = cluster.store.countWrites();
      try (var socket = new Http2Socket(cluster.openSocket(1), 65_535)) {
        var headers =
            Http2Socket.createRequest("PUT", "/v1/records/control")
                .add("authorization", authorization)
                .add("content-type", "a/b;c=\"" + value + "\"");
        socket.writeHeaders(1, headers, true);
        socket.readOutcome();
      }
      assertThat(cluster.store.countWrites() - writeCount).isEqualTo(value.equals("valid") ? 1 : 0);
    }
  }

  @Test
  void headOmitsAnUnknownContentType() throws IOException {
    cluster.store.outcomeEditor = _ -> new Outcome.Metadata(1, 77, null);
    HttpHeaders headers = fetchHeaders("HEAD", "uncached", Version.HTTP_2);
    assertThat(headers.firstValue("content-type")).isEmpty();
    assertThat(headers.firstValueAsLong("content-length")).hasValue(77);
    assertThat(headers.firstValue("cache-control")).hasValue("no-store");
  }

  @Test
  void idempotencyKeyWithAnotherContentTypeConflicts() throws IOException {
    for (String firstType : List.of("", "a/first")) {
      String id = "keyed" + firstType;
      assertThat(sendKeyedPut(id, firstType).statusCode()).isEqualTo(201);
      assertProblem(sendKeyedPut(id, "a/second"), 422, "idempotency_conflict");
      assertThat(sendKeyedPut(id, firstType).statusCode()).isEqualTo(201);
    }
  }

  @Test
  void idempotencyKeyFromBeforeTheUpgradeReturnsItsFirstResult() throws IOException {
    String etag = sendKeyedPut("upgraded", "a/b").headers().firstValue("etag").orElseThrow();
    byte[] noCondition = "null".getBytes(UTF_8);
    cluster.store.replaceFingerprints(
        new KeyedHash(cluster.readKeyring(0), "idempotency")
            .computeHash("PUT".getBytes(UTF_8), noCondition, noCondition, BODY)
            .getLong());

    assertThat(sendKeyedPut("upgraded", "a/b").headers().firstValue("etag")).hasValue(etag);
    var otherBody = cluster.createPut(1, "upgraded", new byte[1]).header("Idempotency-Key", "key");
    assertProblem(cluster.send(otherBody), 422, "idempotency_conflict");
  }

  private HttpRequest.Builder createPut(String id, String contentType) {
    return cluster.createPut(1, id, BODY).header("Content-Type", contentType);
  }

  private HttpResponse<byte[]> sendKeyedPut(String id, String contentType) throws IOException {
    return cluster.send(createPut(id, contentType).header("Idempotency-Key", "key"));
  }

  private HttpHeaders fetchHeaders(String method, String id, Version version) throws IOException {
    HttpRequest.Builder request = cluster.createRequest(2, "/v1/records/" + id).version(version);
    return cluster.send(request.method(method, BodyPublishers.noBody())).headers();
  }

  @Test
  void envelopeStoresItsDecodedBytesAndItsOwnMediaType() throws IOException {
    byte[] body = createBody(Operation.MAX_BODY_BYTES);
    byte[] envelope = Json.toBytes(Map.of("body_base64", body, "media_type", "image/png"));

    cluster.send(
        cluster
            .createRequest(1, "/v1/envelopes/scan")
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofByteArray(envelope)));

    HttpResponse<byte[]> response = cluster.send(cluster.createRequest(0, "/v1/records/scan"));
    assertThat(response.headers().firstValue("content-type")).hasValue("image/png");
    assertThat(response.body()).isEqualTo(body);
  }
}
