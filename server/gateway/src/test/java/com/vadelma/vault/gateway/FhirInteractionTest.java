package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.shard.api.Operation;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code /fhir} stores, refuses and returns. */
class FhirInteractionTest extends FakeClusterTestBase {
  private static final String PATIENT = "{'resourceType':'Patient','id':'1','gender':'male'}";

  private HttpRequest.Builder createRequest(String method, String subpath, String json) {
    return cluster
        .createRequest(1, "/fhir/" + subpath)
        .method(method, BodyPublishers.ofString(json.replace('\'', '"')));
  }

  private HttpResponse<byte[]> send(String method, String subpath, String json) throws IOException {
    return cluster.send(createRequest(method, subpath, json));
  }

  private HttpResponse<byte[]> read(String subpath) throws IOException {
    return cluster.send(cluster.createRequest(2, "/fhir/" + subpath));
  }

  private static String getHeader(HttpResponse<?> response, String name) {
    return response.headers().firstValue(name).orElse(null);
  }

  private static void assertOutcome(
      HttpResponse<byte[]> response, int status, String code, String cause) throws IOException {
    JsonNode issue = parseJson(response).at("/issue/0");
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(issue.at("/details/coding/0/code").asText()).isEqualTo(code);
    assertThat(issue.path("diagnostics").asText()).contains(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SUBSETTED       | {'tag':[{'system':'http://hl7.org/fhir/v3/ObservationValue','code':'SUBSETTED'}]}
          SUBSETTED       | {'source':'ä','security':[{'code':'SUBSETTED'}]}
          deletion marker | {'versionId':4,'extension':[{'url':'http://azurehealthcareapis.com/data-extensions/deleted-state','valueString':'soft-deleted'}]}
          deletion marker | {'deleted':true}
          """)
  void incompleteResourceIsNotStored(String cause, String meta) throws IOException {
    send("PUT", "Patient/1", PATIENT);
    long writeCount = cluster.store.countWrites();
    String body = "{'resourceType':'Patient','language':'ö','id':'1','meta':" + meta + "}";

    assertOutcome(send("PUT", "Patient/1", body), 400, "invalid_argument", cause);
    assertOutcome(send("POST", "Patient", body), 400, "invalid_argument", cause);

    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
    assertThat(parseJson(read("Patient/1")).path("gender").asText()).isEqualTo("male");
  }

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void createReturnsTheStoredResourceAndItsUrl(HttpClient.Version version) throws IOException {
    Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    String body = "{'resourceType':'Patient','meta':{'lastUpdated':'2001-01-01T00:00:00Z'}}";

    var created = cluster.send(createRequest("POST", "north/Patient", body).version(version));

    JsonNode resource = parseJson(created);
    String subpath = "north/Patient/" + resource.path("id").asText();
    String versionPath = subpath + "/_history/" + resource.at("/meta/versionId").asText();
    Instant lastUpdated = Instant.parse(resource.at("/meta/lastUpdated").asText());
    assertThat(created.statusCode()).isEqualTo(201);
    assertThat(getHeader(created, "location"))
        .isEqualTo("https://" + created.uri().getAuthority() + "/fhir/" + versionPath);
    assertThat(lastUpdated).isBetween(start, Instant.now());
    assertThat(read(versionPath).body()).isEqualTo(created.body());
    assertThat(getHeader(read(subpath), "last-modified"))
        .isEqualTo(getHeader(created, "last-modified"));
    assertThat(
            DateTimeFormatter.RFC_1123_DATE_TIME.parse(
                getHeader(created, "last-modified"), Instant::from))
        .isEqualTo(lastUpdated.truncatedTo(ChronoUnit.SECONDS));
  }

  @ParameterizedTest
  @CsvSource({
    "'Host: [::1]:8443', https://[::1]:8443/fhir/Patient/",
    "Host: a/b@c, /fhir/Patient/",
    "Accept: */*, /fhir/Patient/"
  })
  void locationNamesOnlyAValidHost(String header, String expectedStart) throws IOException {
    String request =
        "POST /fhir/Patient HTTP/1.1\r\n%s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                header,
                cluster.clientConfig.getToken(),
                PATIENT.length(),
                PATIENT.replace('\'', '"'));
    try (Socket socket = cluster.openSocket(0)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));

      assertThat(readHead(socket)).contains("location: " + expectedStart);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return=representation                 | Patient
          respond-async                         | Patient
          return=other, return=minimal          | Patient
          no-return=minimal                     | Patient
          return=minimal                        | ''
          handling=strict, Return = "minimal"   | ''
          return=OperationOutcome               | OperationOutcome
          """)
  void preferSelectsTheBodyOfAWrite(String prefer, String expectedType) throws IOException {
    var response =
        cluster.send(createRequest("PUT", "Patient/1", PATIENT).header("Prefer", prefer));

    assertThat(response.statusCode()).isIn(200, 201);
    assertThat(parseJson(response).path("resourceType").asText()).isEqualTo(expectedType);
    assertThat(response.headers().map()).containsKeys("location", "etag", "last-modified");
  }

  @ParameterizedTest
  @CsvSource({"POST, Patient", "PUT, Patient/1"})
  void repeatedWriteReturnsTheFirstTimeOrNone(String method, String subpath) throws IOException {
    var request = createRequest(method, subpath, PATIENT).header("Idempotency-Key", "dated");
    var first = cluster.send(request);
    Instant firstTime = Instant.parse(parseJson(first).at("/meta/lastUpdated").asText());
    FakeCluster.waitUntil(() -> Instant.now().isAfter(firstTime.plusMillis(1)));

    var repeated = cluster.send(request);
    assertThat(repeated.statusCode()).isEqualTo(first.statusCode());
    assertThat(repeated.body()).isEqualTo(first.body());

    String id = parseJson(first).path("id").asText();
    send("PUT", "Patient/" + id, "{'resourceType':'Patient','id':'" + id + "','active':true}");
    var outdated = cluster.send(request);
    assertThat(getHeader(outdated, "location")).isEqualTo(getHeader(first, "location"));
    assertThat(getHeader(outdated, "last-modified")).isNull();
    assertThat(outdated.body())
        .asString(UTF_8)
        .contains("male", id)
        .doesNotContain("lastUpdated", "active");
    assertThat(parseJson(read("Patient/" + id)).has("active")).isTrue();
  }

  @Test
  void proxysCopyOfAConditionalUpdateIsRecognizedAtALaterTime() throws IOException {
    var request =
        createRequest("PUT", "Flag/proxied", "{'resourceType':'Flag','id':'proxied'}")
            .header("If-None-Match", "*")
            .header("Via", "1.1 proxy");
    assertThat(cluster.send(request).statusCode()).isEqualTo(201);
    Instant firstTime = Instant.now();
    FakeCluster.waitUntil(() -> Instant.now().isAfter(firstTime.plusMillis(1)));

    assertOutcome(cluster.send(request), 504, "outcome_unknown", "proxy's copy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"yesterday", "2020-01-01", "+999999999-01-01T00:00:00Z", "a\\r\\nb: c"})
  void invalidStoredTimeGivesNoLastModified(String time) throws IOException {
    String resource = "{\"resourceType\":\"Basic\",\"meta\":{\"lastUpdated\":\"" + time + "\"}}";
    cluster.send(cluster.createPut(0, "Basic/time", resource.getBytes(UTF_8)));

    var response = read("Basic/time");

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(getHeader(response, "last-modified")).isNull();
  }

  @Test
  void resourceThatExceedsTheLimitWithItsTimeIsRefused() throws IOException {
    String start = "{'resourceType':'Basic','id':'full'";
    String body = start + " ".repeat(Operation.MAX_BODY_BYTES - start.length() - 1) + "}";

    assertOutcome(send("PUT", "Basic/full", body), 413, "body_too_large", "meta.lastUpdated");
  }

  @Test
  void oldVersionIsDistinguishedFromAnAbsentResource() throws IOException {
    String oldVersion = parseJson(send("PUT", "Patient/1", PATIENT)).at("/meta/versionId").asText();
    send("PUT", "Patient/1", PATIENT);

    for (String version : new String[] {oldVersion, "1", "v_1"}) {
      assertOutcome(read("Patient/1/_history/" + version), 404, "version_not_kept", "history");
    }
    assertOutcome(read("Patient/absent/_history/1"), 404, "record_not_found", "No record");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Patients", "PATIENT", "Medicationrequest", "north/Resource"})
  void unknownTypeIsNamedAndItsRecordsStayReadable(String type) throws IOException {
    String body = "{'resourceType':'%s','id':'1'}".formatted(type.replace("north/", ""));
    String cause = "not a resource type";

    assertOutcome(send("PUT", type + "/1", body), 404, "unknown_path", cause);
    assertOutcome(send("POST", type, body), 404, "unknown_path", cause);
    assertOutcome(read(type + "/1"), 404, "unknown_path", cause);
    cluster.send(cluster.createPut(0, type + "/1", BODY));
    assertOutcome(send("DELETE", type + "/1", ""), 404, "unknown_path", cause);
    assertThat(read(type + "/1").body()).isEqualTo(BODY);
  }

  @Test
  void invalidIdIsNamed() throws IOException {
    for (String id : new String[] {"mrn_1001", "_1", "1%20", "%C3%A4", "..", "e".repeat(65)}) {
      assertOutcome(read("Patient/" + id), 400, "invalid_id", "/v1/records/");
      assertOutcome(send("DELETE", "Patient/" + id, ""), 400, "invalid_id", "1 to 64");
    }
    for (String segment : new String[] {"_history", "_search", "$match", "1/_history"}) {
      assertOutcome(read("Patient/" + segment), 400, "unsupported_interaction", "history");
    }
  }

  private HttpResponse<byte[]> putPdf(String securityContext) throws IOException {
    return cluster.send(
        createRequest("PUT", "Binary/pdf", "%PDF")
            .header("Content-Type", "application/pdf")
            .header("X-Security-Context", securityContext));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          application/pdf                            | ''            | true
          application/octet-stream                   | ''            | true
          application/pdf, */*                       | ''            | true
          text/html,*/*;q=0.8                        | ''            | true
          application/fhir+json;q=0.5, application/* | ''            | true
          application/pdf                            | ?_format=json | false
          */*                                        | ''            | false
          application/json, text/plain, */*          | ''            | false
          application/fhir+json, */*; q=0.1          | ''            | false
          application/pdf;q=0                        | ''            | false
          """)
  void acceptSelectsABinarysContentOrResource(String accept, String query, boolean isContent)
      throws IOException {
    putPdf("Patient/1");

    var response =
        cluster.send(cluster.createRequest(0, "/fhir/Binary/pdf" + query).header("Accept", accept));

    assertThat(getHeader(response, "content-security-policy")).startsWith("sandbox");
    if (isContent) {
      assertThat(response.body()).asString(UTF_8).isEqualTo("%PDF");
      assertThat(getHeader(response, "content-type")).isEqualTo("application/pdf");
      assertThat(getHeader(response, "x-security-context")).isEqualTo("Patient/1");
    } else {
      assertThat(parseJson(response).at("/securityContext/reference").asText())
          .isEqualTo("Patient/1");
    }
  }

  @Test
  void securityContextThatWouldNotBeStoredIsRefused() throws IOException {
    var resource =
        createRequest("POST", "Binary", "{'resourceType':'Binary'}")
            .header("X-Security-Context", "Patient/1");

    assertOutcome(cluster.send(resource), 400, "invalid_header", "X-Security-Context");
    assertOutcome(putPdf("Patient/1,Patient/2"), 400, "invalid_header", "X-Security-Context");
  }

  @Test
  void invalidElementsOfABinaryReachNoHeader() throws IOException {
    String binary =
        "{'resourceType':'Binary','id':'odd','contentType':'a/b\\r\\nc: d',"
            + "'securityContext':{'reference':'a\\nb'},'data':'%s'}";
    var request = cluster.createRequest(0, "/fhir/Binary/odd").header("Accept", "image/*");

    send("PUT", "Binary/odd", binary.formatted("YQ=="));
    var response = cluster.send(request);
    assertThat(response.body()).asString(UTF_8).isEqualTo("a");
    assertThat(getHeader(response, "content-type")).isEqualTo("application/octet-stream");
    assertThat(getHeader(response, "x-security-context")).isNull();

    send("PUT", "Binary/odd", binary.formatted("not Base64!"));
    assertOutcome(cluster.send(request), 409, "conflict", "data");
  }
}
