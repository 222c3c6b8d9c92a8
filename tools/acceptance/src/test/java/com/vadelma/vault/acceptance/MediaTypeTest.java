package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.RecordLimits;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.WriteOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class MediaTypeTest {
  private static final String FHIR_JSON = "application/fhir+json";
  private static final String MARKER = "MarkerOfAMediaType";
  private static final String LITERAL_TYPE = "application/vnd." + MARKER + "; version=\"1, 2\"";

  private final TestCluster cluster;
  private final Map<String, StoredRecord> expectedRecords = new LinkedHashMap<>();

  MediaTypeTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void mediaTypesSurviveACrashOfAllGatewaysAndReachNoLogOrMetric() throws IOException {
    for (int size : new int[] {0, 2000, 20_000}) {
      storeRecord(size, FHIR_JSON);
      storeRecord(size, LITERAL_TYPE);
    }
    assertRecords();
    storeRecord(RecordLimits.MAX_BODY_BYTES, LITERAL_TYPE);
    List<String> gateways = List.of("g0", "g1", "g2");
    for (int index = 0; index < gateways.size(); index++) {
      assertThat(cluster.client.send(index, ApiRequest.of("GET", "/metrics")).getText())
          .contains("vadelma_")
          .doesNotContain(MARKER);
    }

    cluster.nodes.killNodes(gateways);
    cluster.restoreNodes();

    assertRecords();
    for (var node : cluster.nodes.getNodes()) {
      assertThat(Files.readString(cluster.nodes.getLogFile(node.name()))).doesNotContain(MARKER);
    }
    TestCluster.runForEachId(expectedRecords.keySet(), cluster.client::deleteAsync);
  }

  @Test
  void putAndImportStoreMediaTypes() throws IOException {
    cluster.runCli("put", "media/put", "--media-type", LITERAL_TYPE).assertSuccess();
    assertThat(cluster.runCli("put", "media/put", "--media-type", "pdf").errorText())
        .contains("Content-Type must be one media type");
    String lines =
        """
        {"resourceType":"Basic","id":"media"}
        {"id":"media/typed","media_type":"image/png","body_base64":""}
        {"id":"media/untyped","body_base64":""}
        """;
    cluster.runCli(lines.getBytes(UTF_8), "import", "-").assertSuccess();

    assertContentType("media/put", LITERAL_TYPE);
    assertContentType("Basic/media", FHIR_JSON);
    assertContentType("media/typed", "image/png");
    assertContentType("media/untyped", "application/octet-stream");
  }

  private void assertContentType(String id, String expectedType) throws IOException {
    for (String protocol : List.of("--http1.1", "--http2")) {
      for (int gatewayIndex = 0; gatewayIndex < 3; gatewayIndex++) {
        String url = cluster.getUrl(gatewayIndex, "/v1/records/" + id);
        CommandResult result =
            cluster.runCurl(new byte[0], protocol, "--retry", "5", "--include", url);
        assertThat(result.assertSuccess().getText().lines())
            .contains("content-type: " + expectedType);
      }
    }
  }

  private void storeRecord(int size, String mediaType) {
    String id = "media/" + expectedRecords.size();
    byte[] body = new byte[size];
    new Random(size).nextBytes(body);
    String etag =
        cluster.client.put(id, body, WriteOptions.UNCONDITIONAL.withMediaType(mediaType)).etag();
    expectedRecords.put(id, new StoredRecord(body, etag, mediaType));
  }

  private void assertRecords() {
    expectedRecords.forEach(
        (id, expected) -> {
          ApiResponse head = cluster.client.call(ApiRequest.forRecord("HEAD", id));
          assertThat(head.getHeader("content-length"))
              .isEqualTo(Integer.toString(expected.body().length));
          assertThat(head.getHeader("content-type")).isIn(null, expected.mediaType());
          StoredRecord record = cluster.client.get(id).orElseThrow();
          assertThat(record.mediaType()).as(id).isEqualTo(expected.mediaType());
          assertThat(record.etag()).as(id).isEqualTo(expected.etag());
          assertThat(record.body()).as(id).isEqualTo(expected.body());
        });
  }
}
