package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class BatchFetchTest {
  @Test
  void chartOnAllShardsIsReturnedWithItsLatestVersions(TestCluster cluster) throws IOException {
    List<String> ids = IntStream.range(0, 32).mapToObj(index -> "chart/ä " + index).toList();
    TestCluster.runForEachId(ids, id -> cluster.client.putAsync(id, new byte[1]));
    assertThat(cluster.client.getAll(ids)).hasSize(ids.size());

    var expectedRecords = new LinkedHashMap<String, StoredRecord>();
    var random = new Random(1);
    cluster.client.delete(ids.getFirst());
    for (String id : ids.subList(1, ids.size())) {
      byte[] body = new byte[random.nextInt(15_000)];
      random.nextBytes(body);
      String mediaType = "application/x-" + body.length;
      String etag =
          cluster.client.put(id, body, WriteOptions.UNCONDITIONAL.withMediaType(mediaType)).etag();
      expectedRecords.put(id, new StoredRecord(body, etag, mediaType));
    }

    assertThat(cluster.client.getAll(ids)).usingRecursiveComparison().isEqualTo(expectedRecords);
    for (String protocol : List.of("--http1.1", "--http2")) {
      for (int gatewayIndex = 0; gatewayIndex < 3; gatewayIndex++) {
        JsonNode results = fetchWithCurl(cluster, gatewayIndex, protocol, ids);
        assertThat(results.at("/0/status").asInt()).isEqualTo(404);
        var records = new LinkedHashMap<String, StoredRecord>();
        for (JsonNode result : results.findParents("etag")) {
          records.put(
              result.get("id").asText(),
              new StoredRecord(
                  result.get("body_base64").binaryValue(),
                  result.get("etag").asText(),
                  result.get("media_type").asText()));
        }
        assertThat(records).usingRecursiveComparison().isEqualTo(expectedRecords);
      }
    }
    TestCluster.runForEachId(ids, cluster.client::deleteAsync);
  }

  @Test
  void recordsThatCannotFitAreRefusedFromTheirSizeAndDisplaceNoOthers(TestCluster cluster)
      throws IOException {
    Map.of("sized/huge", 9 << 20, "sized/large", 1 << 20, "sized/small", 1)
        .forEach((id, size) -> cluster.client.put(id, new byte[size]));
    var ids = new ArrayList<>(Collections.nCopies(200, "sized/huge"));
    ids.addAll(List.of("sized/large", "sized/small"));

    for (int gatewayIndex = 0; gatewayIndex < 3; gatewayIndex++) {
      JsonNode results = fetchWithCurl(cluster, gatewayIndex, "--http2", ids);

      assertThat(results.findValuesAsText("code")).hasSize(200).containsOnly("reply_too_large");
      assertThat(results.at("/200/body_base64").binaryValue()).hasSize(1 << 20);
    }
    TestCluster.runForEachId(Set.copyOf(ids), cluster.client::deleteAsync);
  }

  /** Retries after a 503, which a shard answers while an earlier test's gateway takes it back. */
  private static JsonNode fetchWithCurl(
      TestCluster cluster, int gatewayIndex, String protocol, List<String> ids) throws IOException {
    var results = new AtomicReference<JsonNode>();
    String url = cluster.getUrl(gatewayIndex, "/v1/batch/get");
    Polling.waitUntil(
        Duration.ofMinutes(1),
        () -> {
          CommandResult curl =
              cluster.runCurl(
                  Json.toBytes(Map.of("ids", ids)),
                  protocol,
                  "--retry",
                  "5",
                  "--fail",
                  "--data-binary",
                  "@-",
                  url);
          results.set(Json.MAPPER.readTree(curl.assertSuccess().getText()).required("records"));
          return !results.get().findValuesAsText("status").contains("503");
        });
    return results.get();
  }
}
