package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Grows a running cluster as an operator does, while clients work. */
class ShardSplitTest {
  @Test
  void recordsAndEtagsSurviveTwoSplitsAndRecovery() throws Exception {
    try (var cluster = TestCluster.start(TestCluster.createOptions().setShardCount(1))) {
      Map<String, byte[]> records = TestCluster.generateRecords("stored", 600, 2000, 1);
      records.putAll(TestCluster.generateRecords("large", 6, 300_000, 2));
      cluster.storeRecords(records);
      Map<String, String> etags = fetchEtags(cluster, records.keySet());
      try (var _ = new BackgroundLoad(cluster.client, "load")) {
        splitShards(cluster, 2).assertSuccess();
        var topology = new TopologyEditor(cluster);
        topology.addGateway("g3");
        topology.startNewMembers("g3");
        topology.applyTopology();
        splitShards(cluster, 4).assertSuccess();
        topology.applyTopology();
      }
      splitShards(cluster, 4).assertSuccess();
      assertThat(splitShards(cluster, 3).assertExitCode(5).errorText())
          .contains("above the present 4");
      ClusterReport report =
          Json.fromBytes(
              cluster.client.call(ApiRequest.of("GET", "/v1/cluster")).getBody(),
              ClusterReport.class);
      assertThat(report.gateways()).hasSize(4).allMatch(gateway -> gateway.leaderCount() == 1);
      assertThat(report.shards()).hasSize(4).allMatch(shard -> shard.recordCount() > 100);
      cluster.assertRecords(records);
      assertThat(exportIds(cluster))
          .doesNotHaveDuplicates()
          .containsAll(records.keySet())
          .hasSize(
              (int)
                  report.shards().stream().mapToLong(ClusterReport.ShardReport::recordCount).sum());

      cluster.nodes.killNode("g3");
      assertThat(splitShards(cluster, 5).assertExitCode(5).errorText())
          .contains("every gateway must be reachable");

      recoverWithoutShardMap(cluster);
      cluster.assertRecords(records);
      assertThat(fetchEtags(cluster, records.keySet())).isEqualTo(etags);
    }
  }

  private static CommandResult splitShards(TestCluster cluster, int shardCount) throws IOException {
    return cluster.runCli("shards", "split", "--to=" + shardCount, "--wait=120");
  }

  private static void recoverWithoutShardMap(TestCluster cluster) throws IOException {
    cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
    for (String name : cluster.nodes.getGatewayNames()) {
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name).resolve("raft"));
      Path bundle = cluster.nodes.getNode(name).bundleDirectory();
      Files.delete(bundle.resolve("shards.json"));
      Files.deleteIfExists(bundle.resolve("shards.json.ballot"));
    }
    TestCluster.runRecover(cluster.nodes).assertSuccess();
    cluster.nodes.startAll();
  }

  private static Map<String, String> fetchEtags(TestCluster cluster, Set<String> ids) {
    var etags = new ConcurrentHashMap<String, String>();
    TestCluster.runForEachId(
        ids,
        id ->
            cluster
                .client
                .getAsync(id)
                .thenAccept(record -> etags.put(id, record.orElseThrow().etag())));
    return etags;
  }

  private static List<String> exportIds(TestCluster cluster) throws IOException {
    int partitionCount =
        cluster
            .client
            .call(ApiRequest.of("GET", "/v1/export"))
            .parseJson()
            .path("partition_count")
            .asInt();
    var ids = new ArrayList<String>();
    for (int partition = 0; partition < partitionCount; partition++) {
      for (String line :
          cluster
              .client
              .call(ApiRequest.of("GET", "/v1/export/" + partition))
              .getText()
              .lines()
              .toList()) {
        ids.addAll(Json.MAPPER.readTree(line).findValuesAsText("id"));
      }
    }
    return ids;
  }
}
