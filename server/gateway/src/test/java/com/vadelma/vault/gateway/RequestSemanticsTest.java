package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.network.IdChecksum;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever changes the meaning of a request is honoured or refused, never ignored. */
class RequestSemanticsTest extends FakeClusterTestBase {
  private static final String RECORD = "/v1/records/semantics";
  private static final String DATE = "Sat, 01 Jan 2000 00:00:00 GMT";

  private void assertRefused(HttpRequest.Builder request, int status, String code)
      throws IOException {
    long writeCount = cluster.store.countWrites();
    for (Version version : List.of(Version.HTTP_1_1, Version.HTTP_2)) {
      assertProblem(cluster.send(request.version(version)), status, code);
    }
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Content-Digest | sha-256=:%s: | SHA-256",
        "Content-Digest | crc32c=:AAAAAA==:, sha-512=:%s:;note=1 | SHA-512",
        "Repr-Digest | sha-256=:%s: | SHA-256",
        "Digest | SHA-256=%s | SHA-256",
        "Content-MD5 | %s | MD5"
      })
  void bodyIsStoredOnlyIfItMatchesItsDigest(String name, String format, String algorithm)
      throws IOException, GeneralSecurityException {
    byte[] body = createBody(200_000);
    String value =
        format.formatted(
            Base64.getEncoder().encodeToString(MessageDigest.getInstance(algorithm).digest(body)));
    var stream = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body));
    HttpRequest.Builder request = cluster.createRequest(1, RECORD).header(name, value).PUT(stream);
    for (Version version : List.of(Version.HTTP_1_1, Version.HTTP_2)) {
      assertThat(cluster.send(request.version(version)).statusCode()).isIn(200, 201);
    }

    body[100_000] ^= 1;
    assertRefused(request, 400, "digest_mismatch");
    assertRefused(request.PUT(BodyPublishers.noBody()), 400, "digest_mismatch");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Content-Digest | crc32c=:AAAAAA==:",
        "Content-Digest | sha-256=abc",
        "Repr-Digest | sha-256=:AAAA:",
        "Content-MD5 | 841a2d689ad86bd1611447453c22c6fc",
        "Content-Range | bytes 0-3/8",
        "Range | bytes=0-3",
        "If-Range | " + DATE,
        "If-Modified-Since | " + DATE,
        "If-Unmodified-Since | " + DATE,
        "If | (<urn:lock>)",
        "X-HTTP-Method-Override | PATCH",
        "X-HTTP-Method | PATCH",
        "X-Method-Override | PATCH"
      })
  void writeWithUnsupportedHeaderIsRefused(String name, String value) throws IOException {
    HttpRequest.Builder request = cluster.createRequest(1, RECORD).header(name, value);
    assertRefused(request.PUT(BodyPublishers.ofByteArray(BODY)), 400, "invalid_header");
    assertRefused(request.DELETE(), 400, "invalid_header");
    assertThat(parseJson(cluster.send(request)).get("detail").asText()).contains(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "identity, br", "aws-chunked"})
  void encodedBodyIsRefused(String coding) throws IOException {
    HttpRequest.Builder request =
        cluster.createPut(1, "e", BODY).header("Content-Encoding", coding);
    assertRefused(request, 415, "unsupported_encoding");
    assertThat(cluster.send(request).headers().firstValue("accept-encoding")).hasValue("identity");
  }

  @Test
  void headersThatAWholeResponseSatisfiesAreAccepted() throws IOException {
    var stored =
        cluster.send(cluster.createPut(1, "w", BODY).header("Content-Encoding", "Identity"));
    String etag = stored.headers().firstValue("etag").orElseThrow();
    var fetched =
        cluster.send(
            cluster
                .createRequest(1, "/v1/records/w")
                .headers("Range", "bytes=1-2", "If-Range", etag, "If-Modified-Since", DATE)
                .headers("If-Match", etag, "If-Unmodified-Since", DATE));

    assertThat(fetched.statusCode()).isEqualTo(200);
    assertThat(fetched.body()).isEqualTo(BODY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"If-Match", "If-None-Match", "Idempotency-Key"})
  void recordHeaderIsRefusedOnAnAdminChange(String name) throws IOException {
    assertRefused(
        cluster.createRequest(0, "/v1/admin/credentials/absent").DELETE().header(name, "*"),
        400,
        "invalid_header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/export/0", "/v1/admin/credentials", "/metrics", "/readyz"})
  void queryIsRefused(String path) throws IOException {
    assertRefused(cluster.createRequest(0, path + "?_since=2020"), 400, "invalid_argument");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "DELETE"})
  void bodyIsRefusedWhereItHasNoMeaning(String method) throws IOException {
    for (var body :
        List.of(
            BodyPublishers.ofByteArray(BODY),
            BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(BODY)))) {
      assertRefused(
          cluster.createRequest(1, RECORD).method(method, body), 400, "malformed_request");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.1|Transfer-Encoding: chunked||1|a|0|Content-Digest: sha-256=:AAAA:||",
        "1.1|Transfer-Encoding: chunked|Content-Length: 3||1|a|0||",
        "1.1|Transfer-Encoding: chunked|Transfer-Encoding: gzip||1|a|0||",
        "1.1|Transfer-Encoding: identity||a",
        "1.0|Transfer-Encoding: chunked||1|a|0||",
        "1.1|Content-Length: 1|Content-Length: 2||ab",
        "1.1|Content-Length: 1|Expect: 202-accepted||a"
      })
  void unsupportedHttp1FramingIsRefused(String lines) throws IOException {
    long writeCount = cluster.store.countWrites();
    String authorization = "|Authorization: Bearer " + cluster.clientConfig.getToken() + "|";
    String request = "PUT " + RECORD + " HTTP/" + lines.replaceFirst("[|]", authorization);
    try (Socket socket = cluster.openSocket(1)) {
      socket.getOutputStream().write(request.replace("|", "\r\n").getBytes(ISO_8859_1));
      assertThat(socket.getInputStream().readNBytes(12)).asString(ISO_8859_1).endsWith(" 400");
    }
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  private Http2Headers createHttp2Put() {
    return Http2Socket.createRequest("PUT", RECORD)
        .add("authorization", "Bearer " + cluster.clientConfig.getToken());
  }

  @Test
  void http2TrailersAreRefused() throws IOException {
    long writeCount = cluster.store.countWrites();
    try (var socket = new Http2Socket(cluster.openSocket(1), 65_535)) {
      socket.writeHeaders(1, createHttp2Put(), false);
      socket.writeData(1, BODY, false);
      socket.writeHeaders(1, new DefaultHttp2Headers().add("content-md5", "AAAA"), true);
      assertThat(socket.readOutcome()).contains("invalid_header", "Trailer");
    }
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  @ParameterizedTest
  @CsvSource({
    "content-length, 3, true",
    "content-length, 5, true",
    "content-length, 5, false",
    "transfer-encoding, gzip, true"
  })
  void unsupportedHttp2FramingIsRefused(String name, String value, boolean hasBody)
      throws IOException {
    long writeCount = cluster.store.countWrites();
    try (var socket = new Http2Socket(cluster.openSocket(1), 65_535)) {
      socket.writeHeaders(1, createHttp2Put().add(name, value), !hasBody);
      if (hasBody) {
        socket.writeData(1, BODY, true);
      }
      assertThat(socket.readOutcome()).isIn("reset", "goaway");
    }
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
  }

  @Test
  void probesAnswerTheDefaultCheckOfHaproxy() throws IOException {
    try (Socket socket = cluster.openSocket(1)) {
      socket.getOutputStream().write("OPTIONS /readyz HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
      assertThat(socket.getInputStream()).asString(ISO_8859_1).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void failedWeakConditionNamesThePrefix() throws IOException {
    var stored = cluster.send(cluster.createPut(1, "weak", BODY));
    String etag = stored.headers().firstValue("etag").orElseThrow();
    var response = cluster.send(cluster.createPut(1, "weak", BODY).header("If-Match", "W/" + etag));

    assertProblem(response, 412, "precondition_failed");
    assertThat(parseJson(response).get("detail").asText()).contains("W/");
  }

  @Test
  void idThatAProxyEncodedAgainIsRefused() throws IOException {
    String checksum = IdChecksum.computeChecksum("Checked/1".getBytes(UTF_8));

    assertProblem(
        cluster.send(
            cluster.createPut(0, "Checked%252F1", BODY).header(IdChecksum.HEADER_NAME, checksum)),
        400,
        "invalid_id");
    assertThat(
            cluster
                .send(
                    cluster
                        .createPut(0, "Checked%2F1", BODY)
                        .header(IdChecksum.HEADER_NAME, checksum))
                .statusCode())
        .isEqualTo(201);
  }
}
