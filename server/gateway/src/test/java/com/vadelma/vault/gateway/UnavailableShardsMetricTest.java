package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.routing.ShardMap;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class UnavailableShardsMetricTest extends FakeClusterTestBase {
  /** No gateway leads the child, shard 1. */
  @Test
  void childWithoutALeaderCountsOnlyOnceItMayHoldRecords() throws Exception {
    var shardMap = cluster.getFrontEnd(0).getDocuments().getShardMap();

    shardMap.updateValue(map -> map.planSplit(2));
    assertThat(fetchUnavailableShardCount()).as("count before the split starts").isZero();

    shardMap.updateValue(ShardMap::startSplit);
    assertThat(fetchUnavailableShardCount()).as("count after the split has started").isOne();
  }

  private double fetchUnavailableShardCount() throws IOException {
    return new String(cluster.send(cluster.createRequest(0, "/metrics")).body(), UTF_8)
        .lines()
        .filter(line -> line.startsWith("vadelma_unavailable_shards"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .findFirst()
        .orElseThrow();
  }
}
