package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.common.ShardSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class FullProviderTest {
  /** An empty shard of the oblivious engine reserves about 105 MiB at each provider. */
  private static final long CAPACITY_MIB = TestCluster.IS_OBLIVIOUS ? 320 : 32;

  private static final int BATCH_RECORDS = 1000;
  private static final int BODY_BYTES = 4000;

  @Test
  void fullProvidersRefuseStoresLoseNothingAndRecoverAfterDeletes() throws IOException {
    var options =
        TestCluster.createOptions()
            .setShardCount(2)
            .setProviderCapacityMib(CAPACITY_MIB)
            .setShardSettings(new ShardSettings(4608, 3, 4000, 86_400, 60, 64, 16));
    try (var cluster = TestCluster.start(options)) {
      var stored = new ConcurrentHashMap<String, byte[]>();
      var refusals = new ConcurrentHashMap<String, ApiResponse>();
      for (int batch = 0;
          refusals.values().stream().noneMatch(FullProviderTest::isDiskFull);
          batch++) {
        assertThat(stored.size() * (long) BODY_BYTES).isLessThan(CAPACITY_MIB << 20);
        storeWithoutRetry(cluster, "full" + batch, stored, refusals);
      }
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
    }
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
