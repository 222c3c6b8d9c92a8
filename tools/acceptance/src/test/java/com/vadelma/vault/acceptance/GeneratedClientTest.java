package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.StoredRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the clients that openapi-generator writes from docs/reference/openapi.yaml. */
@ExtendWith(SharedCluster.class)
class GeneratedClientTest {
  private final TestCluster cluster;

  GeneratedClientTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "java-native", "python"})
  void generatedClientWorks(String language, @TempDir Path directory) throws IOException {
    try (var client = new GeneratedClient(language, directory, cluster)) {
      String idPrefix = "generated-" + language + "/";
      checkBodies(client, idPrefix);
      checkIds(client, idPrefix);
      checkMediaTypes(client, idPrefix + "typed");
      checkConditions(client, idPrefix + "conditions");
      checkOtherOperations(client);
    }
  }

  private void checkBodies(GeneratedClient client, String idPrefix) throws IOException {
    byte[] binary = new byte[300_000];
    new Random(1).nextBytes(binary);
    for (byte[] body :
        List.of(binary, new byte[0], "{ \"name\": \"Väinö\" }\r\n".getBytes(UTF_8))) {
      assertRoundTrip(client, idPrefix + body.length, body);
    }
  }

  /** A client must not parse or transcode a record because of its media type. */
  private void checkMediaTypes(GeneratedClient client, String id) throws IOException {
    byte[] body = {'{', ' ', (byte) 0xff};
    for (String mediaType : List.of("application/json", "application/fhir+json", "text/plain")) {
      client.callOperation("storeRecord", Map.of("id", id, "body", body, "media_type", mediaType));
      assertThat(cluster.client.get(id).map(StoredRecord::mediaType)).contains(mediaType);
      assertThat(assertStatus(200, client, "fetchRecord", Map.of("id", id)).body())
          .as(mediaType)
          .isEqualTo(body);
    }
  }

  private void checkIds(GeneratedClient client, String idPrefix) throws IOException {
    for (String suffix :
        List.of(" a b ", "a+b", "%2F%", "?a=1&b#c", "../a//b/", "ä😀", "{id}", "a\\\"';*~")) {
      assertRoundTrip(client, idPrefix + suffix, suffix.getBytes(UTF_8));
    }
  }

  /** Compares with the project's own client, so that two mistakes cannot cancel each other. */
  private void assertRoundTrip(GeneratedClient client, String id, byte[] body) throws IOException {
    assertStatus(201, client, "storeRecord", Map.of("id", id, "body", body));
    assertThat(cluster.client.get(id).map(StoredRecord::body)).as(id).contains(body);
    assertThat(assertStatus(200, client, "fetchRecord", Map.of("id", id)).body())
        .as(id)
        .isEqualTo(body);
    assertStatus(204, client, "deleteRecord", Map.of("id", id));
    assertThat(cluster.client.get(id)).as(id).isEmpty();
    assertStatus(404, client, "fetchRecord", Map.of("id", id));
  }

  private void checkConditions(GeneratedClient client, String id) throws IOException {
    var create = Map.of("id", id, "body", new byte[] {1}, "if_none_match", "*");
    String firstEtag = assertStatus(201, client, "storeRecord", create).etag();
    assertStatus(412, client, "storeRecord", create);
    assertStatus(304, client, "fetchRecord", Map.of("id", id, "if_none_match", firstEtag));

    var replace = Map.of("id", id, "body", new byte[] {2}, "if_match", firstEtag);
    String secondEtag = assertStatus(200, client, "storeRecord", replace).etag();
    assertStatus(412, client, "storeRecord", replace);
    assertStatus(412, client, "deleteRecord", Map.of("id", id, "if_match", firstEtag));
    assertThat(assertStatus(200, client, "fetchRecordMetadata", Map.of("id", id)).etag())
        .isEqualTo(secondEtag);
    assertThat(cluster.client.get(id).map(StoredRecord::body)).contains(new byte[] {2});
    assertStatus(204, client, "deleteRecord", Map.of("id", id, "if_match", secondEtag));
  }

  /** A driver exits if its client cannot parse a response. */
  private static void checkOtherOperations(GeneratedClient client) throws IOException {
    for (String operationId :
        List.of(
            "countPartitions",
            "getRouting",
            "getGatewayStatus",
            "getClusterReport",
            "listCredentials",
            "getKeys",
            "checkLiveness",
            "checkReadiness",
            "getMetrics")) {
      assertStatus(200, client, operationId, Map.of());
    }
    assertThat(assertStatus(200, client, "exportPartition", Map.of("partition", 0)).body())
        .asString(UTF_8)
        .contains("\"end\":true");
  }

  private static GeneratedClient.Result assertStatus(
      int expectedStatus, GeneratedClient client, String operationId, Map<String, ?> arguments)
      throws IOException {
    GeneratedClient.Result result = client.callOperation(operationId, arguments);
    assertThat(result.status()).as("%s %s", operationId, arguments).isEqualTo(expectedStatus);
    return result;
  }
}
