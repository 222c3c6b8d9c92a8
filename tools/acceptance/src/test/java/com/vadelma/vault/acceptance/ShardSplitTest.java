package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.cli.VadelmaCommand;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.documents.ShardMapFile;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.routing.ShardMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
        cluster.runCli("shards", "split", "--to=2").assertExitCode(7);
        do {
          assertThat(exportIds(cluster)).doesNotHaveDuplicates().containsAll(records.keySet());
        } while (!fetchReport(cluster).splitSteps().isEmpty());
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
      ClusterReport report = fetchReport(cluster);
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

      replaceGatewayState(cluster, ShardMap.createInitial(1));
      TestCluster.runRecover(cluster.nodes).assertSuccess();
      cluster.nodes.startAll();
      cluster.assertRecords(records);
      assertThat(fetchEtags(cluster, records.keySet())).isEqualTo(etags);
    }
  }

  /** The bundles get the map that a cluster has when it fails at the start of a split. */
  @Test
  void recoveryNeedsNoBackupOfAChildUntilItHasServed(@TempDir Path directory) throws Exception {
    try (var cluster = TestCluster.start(TestCluster.createOptions().setShardCount(1))) {
      Map<String, byte[]> records = TestCluster.generateRecords("stored", 200, 2000, 1);
      cluster.storeRecords(records);
      // A delete is answered once it is backed up, and so is everything before it.
      cluster.client.put("marker", new byte[1]);
      cluster.client.delete("marker");
      ShardMap started = ShardMap.createInitial(1).planSplit(2).startSplit();
      replaceGatewayState(cluster, started);
      assertThat(TestCluster.runRecover(cluster.nodes).assertSuccess().getText())
          .contains("shard 1: 0 records; loss window: none");
      cluster.nodes.startAll();
      splitShards(cluster, 2).assertSuccess();
      cluster.assertRecords(records);

      checkRecoveryCopyHasShardMap(cluster, directory, started.finishSplit());

      replaceShardMap(cluster, ShardMap.createInitial(1));
      cluster.nodes.startAll();
      assertThat(splitShards(cluster, 3).assertExitCode(5).errorText())
          .contains("stores the shards [1], which its shards.json lacks");
      assertThat(cluster.runCli("status").assertExitCode(5).getText())
          .contains("shards.json lacks the shards from 1 on");

      replaceGatewayState(cluster, started.finishSplit().planSplit(3).startSplit().finishSplit());
      assertThat(TestCluster.runRecover(cluster.nodes).errorText())
          .contains("shard 2", "--accept-empty-shard");
      TestCluster.runRecover(cluster.nodes, "--accept-empty-shard").assertSuccess();
      cluster.nodes.startAll();
      cluster.storeRecords(records);
      cluster.assertRecords(records);
      assertThat(fetchReport(cluster).shards().get(2).recordCount()).isPositive();
    }
  }

  /** Saves from a deployment directory in whose bundles no gateway runs, as in production. */
  private static void checkRecoveryCopyHasShardMap(
      TestCluster cluster, Path directory, ShardMap expected) throws IOException {
    Path source = directory.resolve("source");
    cluster.runCliInDirectory("recovery-copy", "save", source.toString()).assertSuccess();
    Files.delete(source.resolve("bundles/g1/shards.json"));
    assertThat(
            cluster.runCli("recovery-copy", "check", source.toString()).assertExitCode(1).getText())
        .contains("shards.json does not exist");
    Path copy = directory.resolve("copy");
    assertThat(
            VadelmaCommand.executeCommand(
                "recovery-copy", "save", copy.toString(), "--dir=" + source))
        .isZero();
    assertThat(ShardMapFile.read(copy.resolve("bundles/g1/shards.json"))).isEqualTo(expected);
  }

  private static ClusterReport fetchReport(TestCluster cluster) {
    return Json.fromBytes(
        cluster.client.call(ApiRequest.of("GET", "/v1/cluster")).getBody(), ClusterReport.class);
  }

  private static CommandResult splitShards(TestCluster cluster, int shardCount) throws IOException {
    return cluster.runCli("shards", "split", "--to=" + shardCount, "--wait=120");
  }

  private static void replaceGatewayState(TestCluster cluster, ShardMap map) throws IOException {
    replaceShardMap(cluster, map);
    for (String name : cluster.nodes.getGatewayNames()) {
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name).resolve("raft"));
    }
  }

  /** Kills the gateways, and gives their bundles {@code map}. */
  private static void replaceShardMap(TestCluster cluster, ShardMap map) throws IOException {
    cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
    for (String name : cluster.nodes.getGatewayNames()) {
      Path bundle = cluster.nodes.getNode(name).bundleDirectory();
      ShardMapFile.writeDurably(map, bundle.resolve("shards.json"));
      Files.deleteIfExists(bundle.resolve("shards.json.ballot"));
    }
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
    String text = cluster.runCli("export", "--envelopes").assertSuccess().getText();
    var ids = new ArrayList<String>();
    for (String line : text.lines().toList()) {
      ids.addAll(Json.MAPPER.readTree(line).findValuesAsText("id"));
    }
    return ids;
  }
}
