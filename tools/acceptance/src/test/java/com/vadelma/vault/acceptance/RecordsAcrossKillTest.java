package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.PreconditionFailedException;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.deployment.SettingsOverrides;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The whole record API on real processes, before and after their kill. */
class RecordsAcrossKillTest {
  private static final String MEDIA_TYPE = "application/x-chart; version=2";
  private static final WriteOptions KEYED_CREATE = WriteOptions.IF_ABSENT.withIdempotencyKey("key");
  private static final byte[] FIRST_BODY = {1};
  private static final byte[] SECOND_BODY = {2};

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"full, 3", "seed, 6"})
  void everyByteOutlivesTheKillOfAllNodes(String padFormat, int nodesPerProvider)
      throws IOException {
    var settings = new SettingsOverrides(Map.of("pad_format", padFormat));
    var options =
        TestCluster.createOptions()
            .setNodesPerProvider(nodesPerProvider)
            .setShardCount(2)
            .overrideSettings(settings);
    try (var cluster = TestCluster.start(options)) {
      VaultClient client = cluster.client;
      List<String> resources = importResources(cluster);
      assertThat(cluster.runCli("export").assertSuccess().getText().lines())
          .containsExactlyInAnyOrderElementsOf(resources);
      ApiResponse created = createResource(client);
      String firstEtag = client.put("keyed", FIRST_BODY, KEYED_CREATE).etag();
      var replace = WriteOptions.ifMatch(firstEtag).withMediaType(MEDIA_TYPE);
      String secondEtag = client.put("keyed", SECOND_BODY, replace).etag();
      client.put("deleted", FIRST_BODY);
      byte[] largest = TestCluster.generateRecords("large", 1, 16 << 20, 2).get("large/0");
      client.put("largest", largest);
      client.delete("deleted");
      // The last stores are still only in the write-ahead log.
      var records = new LinkedHashMap<>(TestCluster.generateRecords("record", 200, 3000, 1));
      records.put("empty", new byte[0]);
      cluster.storeRecords(records);
      assertThat(cluster.sumMetric("vadelma_finished_jobs_total")).isPositive();

      cluster.nodes.killAll();
      cluster.nodes.startAll();

      cluster.assertRecords(records);
      assertThat(Arrays.mismatch(client.get("largest").orElseThrow().body(), largest))
          .isEqualTo(-1);
      assertThat(client.put("keyed", FIRST_BODY, KEYED_CREATE).etag()).isEqualTo(firstEtag);
      assertThatThrownBy(() -> client.put("keyed", FIRST_BODY, WriteOptions.ifMatch(firstEtag)))
          .isInstanceOf(PreconditionFailedException.class);
      Map<String, StoredRecord> batch = client.getAll(List.of("keyed", "deleted", "empty"));
      assertThat(batch).containsOnlyKeys("keyed", "empty");
      assertThat(batch.get("keyed"))
          .extracting(StoredRecord::body, StoredRecord::etag, StoredRecord::mediaType)
          .containsExactly(SECOND_BODY, secondEtag, MEDIA_TYPE);
      String createdPath = "/fhir/Patient/" + created.parseJson().get("id").asText();
      assertThat(client.call(ApiRequest.of("GET", createdPath)).getText())
          .isEqualTo(created.getText());
      client.delete("largest");
      assertThat(cluster.runCli("export").assertSuccess().getText().lines()).containsAll(resources);
      assertThat(cluster.sumMetric("vadelma_slots_read_total")).isPositive();
    }
  }

  private List<String> importResources(TestCluster cluster) throws IOException {
    List<String> lines =
        IntStream.range(0, 300)
            .mapToObj(
                index ->
                    "{\"resourceType\":\"Observation\",\"id\":\"o%d\",\"valueString\":\"%s\"}"
                        .formatted(index, "ä".repeat(7 * index + 1)))
            .toList();
    Path file = Files.write(directory.resolve("observations.ndjson"), lines);
    cluster.runCli("import", file.toString()).assertSuccess();
    return lines;
  }

  private static ApiResponse createResource(VaultClient client) {
    ApiResponse response =
        client.call(
            ApiRequest.of("POST", "/fhir/Patient")
                .withHeader("content-type", "application/fhir+json")
                .withHeader("idempotency-key", "create")
                .withBody("{\"resourceType\":\"Patient\",\"active\":true}".getBytes(UTF_8)));
    assertThat(response.getStatus()).isEqualTo(201);
    return response;
  }
}
