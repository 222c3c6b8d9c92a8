package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.common.ShardSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class FullProviderTest {
  /** An empty shard reserves about 105 MiB at each provider. */
  private static final long CAPACITY_MIB = 320;

  /** About what a node of this size reserves by itself. */
  private static final long RESERVE_MIB = 32;

  private static final int BATCH_RECORDS = 1000;
  private static final int BODY_BYTES = 4000;

  @Test
  void fullProvidersRefuseStoresLoseNothingAndRecoverAfterDeletes() throws IOException {
    var options =
        TestCluster.createOptions()
            .setShardCount(2)
            .setProviderCapacityMib(CAPACITY_MIB)
            .setShardSettings(new ShardSettings(4000, 86_400, 60));
    try (var cluster = TestCluster.start(options)) {
      var stored = new ConcurrentHashMap<String, byte[]>();
      var refusals = new ConcurrentHashMap<String, ApiResponse>();
      storeUntilFull(cluster, "full", stored);
      for (int batch = 0; !reportsFullDisk(cluster); batch++) {
        assertThat(batch).as("batches of stores until status reports the refusals").isLessThan(10);
        storeWithoutRetry(cluster, "more" + batch, stored, refusals);
      }
      assertThat(cluster.client.send(0, ApiRequest.of("GET", "/readyz")).getStatus())
          .isEqualTo(200);
      // The store is all live and each fetch rewrites a page: the worst case for the reserve.
      cluster.assertRecords(stored);
      cluster.assertRecords(stored);

      List<String> deletedIds = stored.keySet().stream().limit(stored.size() * 3L / 4).toList();
      TestCluster.runForEachId(deletedIds, cluster.client::deleteAsync);
      deletedIds.forEach(stored::remove);
      Map<String, byte[]> added = TestCluster.generateRecords("added", 100, BODY_BYTES, 0);
      cluster.storeRecords(added);
      stored.putAll(added);
      cluster.assertRecords(stored);
      storeUntilFull(cluster, "again", stored);
      readWhileNodesAreLowOnSpace(cluster, stored);
    }
  }

  private static void storeUntilFull(
      TestCluster cluster, String idPrefix, Map<String, byte[]> stored) {
    var refusals = new ConcurrentHashMap<String, ApiResponse>();
    for (int batch = 0;
        refusals.values().stream().noneMatch(FullProviderTest::isDiskFull);
        batch++) {
      assertThat(stored.size() * (long) BODY_BYTES).isLessThan(CAPACITY_MIB << 20);
      storeWithoutRetry(cluster, idPrefix + batch, stored, refusals);
    }
  }

  /**
   * Small shards refuse growth while their nodes are half empty, since the estimate of their arrays
   * has fixed margins. So this leaves provider 0 only its reserve for two more passes.
   */
  private static void readWhileNodesAreLowOnSpace(TestCluster cluster, Map<String, byte[]> stored)
      throws IOException {
    cluster.assertRecords(stored);
    List<String> names = cluster.nodes.getProviderNodeNames(0);
    File directory = cluster.nodes.getDataDirectory(names.getFirst()).toFile();
    long usedBytes = ProviderDisks.listFiles(directory).mapToLong(File::length).sum();
    long capacityBytes = usedBytes + (RESERVE_MIB << 20);
    // This reserve keeps the nodes low on space, whatever their compaction frees.
    restartWithCapacity(cluster, names, capacityBytes, capacityBytes);

    cluster.assertRecords(stored);
    cluster.assertRecords(stored);

    assertThat(names)
        .map(name -> Files.readString(cluster.nodes.getLogFile(name)))
        .allMatch(log -> log.contains("Space is low"));
  }

  private static void restartWithCapacity(
      TestCluster cluster, List<String> names, long capacityBytes, long reserveBytes)
      throws IOException {
    cluster.nodes.killNodes(names);
    for (String name : names) {
      Path file = cluster.nodes.getNode(name).bundleDirectory().resolve(ProviderConfig.FILE_NAME);
      Json.writeFileDurably(
          file,
          Json.readFile(file, ObjectNode.class)
              .put("capacity_bytes", capacityBytes)
              .put("reserve_bytes", reserveBytes));
    }
    cluster.restoreNodes();
  }

  private static boolean reportsFullDisk(TestCluster cluster) {
    return cluster
        .client
        .send(0, ApiRequest.of("GET", "/v1/cluster"))
        .getText()
        .contains("refuses stores: disk_full");
  }

  private static boolean isDiskFull(ApiResponse response) {
    return response.getStatus() == 503 && response.getText().contains("disk_full");
  }

  private static void storeWithoutRetry(
      TestCluster cluster,
      String idPrefix,
      Map<String, byte[]> stored,
      Map<String, ApiResponse> refusals) {
    Map<String, byte[]> records =
        TestCluster.generateRecords(idPrefix, BATCH_RECORDS, BODY_BYTES, idPrefix.hashCode());
    TestCluster.runForEachId(
        records.keySet(),
        id ->
            cluster
                .client
                .sendAsync(0, ApiRequest.of("PUT", "/v1/records/" + id).withBody(records.get(id)))
                .thenAccept(
                    response -> {
                      if (response.getStatus() == 201) {
                        stored.put(id, records.get(id));
                      } else {
                        refusals.put(id, response);
                      }
                    }));
  }
}
