package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request is refused if its body could be misread, and FHIR reads report the true version. */
class BodyInterpretationTest extends FakeClusterTestBase {
  @Test
  void putWithoutALengthKeepsTheRecord() throws IOException {
    cluster.send(cluster.createPut(0, "kept", BODY));
    try (Socket socket = cluster.openSocket(0)) {
      String request =
          "PUT /v1/records/kept HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\nnew body"
              .formatted(cluster.clientConfig.getToken());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(readHead(socket)).startsWith("HTTP/1.1 400");
    }
    assertThat(cluster.send(cluster.createRequest(0, "/v1/records/kept")).body()).isEqualTo(BODY);
  }

  @Test
  void envelopeWithAnArrayOfNumbersIsRefused() throws IOException {
    var request =
        cluster
            .createRequest(0, "/v1/envelopes/a")
            .PUT(BodyPublishers.ofString("{\"body_base64\":[1.7]}"));
    assertProblem(cluster.send(request), 400, "invalid_argument");
  }

  @Test
  void oldFhirVersionIsAbsentWhateverTheCondition() throws IOException {
    String oldEtag =
        cluster
            .send(cluster.createPut(0, "Basic/1", BODY))
            .headers()
            .firstValue("etag")
            .orElseThrow();
    String etag =
        cluster
            .send(cluster.createPut(0, "Basic/1", BODY))
            .headers()
            .firstValue("etag")
            .orElseThrow();
    var request =
        cluster
            .createRequest(0, "/fhir/Basic/1/_history/" + oldEtag.replace("\"", ""))
            .header("If-None-Match", etag);
    assertThat(cluster.send(request).statusCode()).isEqualTo(404);
  }

  @Test
  void resourceWithAByteOrderMarkGetsItsVersion() throws IOException {
    String resource = "{\"resourceType\":\"Basic\",\"id\":\"2\",\"meta\":{\"versionId\":%s}}";
    byte[] body = ("\uFEFF" + resource.formatted("\"old\"")).getBytes(UTF_8);
    String etag =
        cluster
            .send(cluster.createPut(0, "Basic/2", body))
            .headers()
            .firstValue("etag")
            .orElseThrow();
    assertThat(cluster.send(cluster.createRequest(0, "/fhir/Basic/2")).body())
        .asString(UTF_8)
        .isEqualTo(resource.formatted(etag));
  }

  @Test
  void fhirBatchWithIfMatchIsRefused() throws IOException {
    String bundle =
        "{'resourceType':'Bundle','type':'batch','entry':[{'request':{'method':'GET','url':'Basic/1','ifMatch':'1'}}]}";
    var request =
        cluster.createRequest(0, "/fhir").POST(BodyPublishers.ofString(bundle.replace('\'', '"')));
    assertThat(cluster.send(request).statusCode()).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource({
    "YQ==YQ==, 400", "YWI=YWJj, 400", "YQ\\u003d\\u003dYQ==, 400", "YQ==\\nYQ==, 400",
    "YQ==, 2", "YQ\\u003d\\u003d, 2", "YWJj\\nYQ==\\n, 2", "'', 2"
  })
  void envelopeMayHavePaddingOnlyAtItsEnd(String base64, String statusPrefix) throws IOException {
    var request =
        cluster
            .createRequest(0, "/v1/envelopes/padding")
            .PUT(BodyPublishers.ofString("{\"body_base64\":\"" + base64 + "\"}"));
    assertThat(cluster.send(request).statusCode()).asString().startsWith(statusPrefix);
  }

  @ParameterizedTest
  @CsvSource({
    "application/fhir+json, 1, 400",
    "application/json; charset=utf-8, 1, 400",
    "image/png, 12582912, 413",
    "image/png, 12582000, 201"
  })
  void rawBinaryNeedsItsOwnMediaTypeAndMustFitInBase64(String mediaType, int size, int status)
      throws IOException {
    var request =
        cluster
            .createRequest(0, "/fhir/Binary")
            .header("Content-Type", mediaType)
            .POST(BodyPublishers.ofByteArray(createBody(size)));
    assertThat(cluster.send(request).statusCode()).isEqualTo(status);
  }

  @Test
  void rawBinaryThatHoldsABinaryResourceKeepsItsBytes() throws IOException {
    String content = "{\"resourceType\":\"Binary\",\"id\":\"raw\",\"contentType\":\"image/png\"}";
    var request = cluster.createRequest(0, "/fhir/Binary/raw");
    cluster.send(
        request.copy().header("Content-Type", "text/plain").PUT(BodyPublishers.ofString(content)));

    var stored = parseJson(cluster.send(request));

    assertThat(stored.path("contentType").asText()).isEqualTo("text/plain");
    assertThat(stored.path("data").binaryValue()).asString().isEqualTo(content);
  }

  @Test
  void oversizedHttp2HeadersGetAProblem() throws IOException {
    try (var socket = new Http2Socket(cluster.openSocket(0), 65_535)) {
      // Repeats one field, so that the block fits into one frame.
      var headers = Http2Socket.createRequest("GET", "/livez");
      for (int count = 0; count < 17; count++) {
        headers.add("x-large", "a".repeat(1000));
      }
      socket.writeHeaders(1, headers, true);
      assertThat(socket.readOutcome()).contains("urn:vadelma:problem:malformed_request");
    }
  }

  @Test
  void fhirCreateWhoseKeyIsReusedAfterItsExpiryGetsAnotherId() throws IOException {
    String firstPath = createPatient("male");
    assertThat(createPatient("male")).isEqualTo(firstPath);
    cluster.send(cluster.createRequest(1, firstPath).DELETE());
    cluster.store.forgetIdempotencyKeys();

    assertThat(createPatient("female")).isNotEqualTo(firstPath);
    assertThat(cluster.send(cluster.createRequest(1, firstPath)).statusCode()).isEqualTo(404);
  }

  @Test
  void repeatedCreateWithAnotherTemporaryIdMakesOneResource() throws IOException {
    var request = cluster.createRequest(1, "/fhir/Flag").header("Idempotency-Key", "temporary");
    String flag = "{\"resourceType\":\"Flag\",\"id\":\"%s\"}";

    var first = cluster.send(request.POST(BodyPublishers.ofString(flag.formatted("a"))));
    var second = cluster.send(request.POST(BodyPublishers.ofString(flag.formatted("b"))));

    assertThat(second.headers().firstValue("location"))
        .hasValue(first.headers().firstValue("location").orElseThrow());
  }

  private String createPatient(String gender) throws IOException {
    String patient = "{\"resourceType\":\"Patient\",\"gender\":\"" + gender + "\"}";
    var request =
        cluster
            .createRequest(1, "/fhir/Patient")
            .header("Idempotency-Key", "reused")
            .POST(BodyPublishers.ofString(patient));
    var response = cluster.send(request);
    assertThat(response.statusCode()).as("%s", new String(response.body(), UTF_8)).isEqualTo(201);
    return "/fhir/Patient/" + parseJson(response).path("id").asText();
  }
}
