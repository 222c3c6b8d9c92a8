package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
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

  /** The parent serves the child's records until it has moved them. */
  @Test
  @Order(Order.DEFAULT + 1)
  @ExpectedFailure(issue = "N-inactive-child-metric", message = "count while all are served")
  void startedChildWithoutALeaderOrRecordsDoesNotCount() throws Exception {
    cluster
        .getFrontEnd(0)
        .getDocuments()
        .getShardMap()
        .updateValue(map -> map.startedShardCount() == 2 ? map : map.planSplit(2).startSplit());

    for (int index = 0; index < 16; index++) {
      assertThat(cluster.send(cluster.createPut(0, "r" + index, BODY)).statusCode()).isEqualTo(201);
    }
    assertThat(fetchUnavailableShardCount()).as("count while all are served").isZero();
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
