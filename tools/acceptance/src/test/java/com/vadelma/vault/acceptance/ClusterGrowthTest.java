package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.DocumentCipher;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.documents.DocumentType;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.verification.faults.RecordedRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Grows three gateways and three shards under a recorded load, until each gateway leads a shard.
 */
class ClusterGrowthTest {
  private static final int GATEWAY_COUNT = Integer.getInteger("growth.gatewayCount", 5);
  private static final int RECORD_COUNT = Integer.getInteger("growth.recordCount", 2000);

  @Test
  void historyStaysLinearizableAndProvidersSeeNoCommonLabel(@TempDir Path logDirectory)
      throws Exception {
    var recorder = new HistoryRecorder(1, System::nanoTime);
    var settings = new RecordedRun.LoadSettings(1, 500, 16, ShardSettings.DEFAULT.pageBytes());
    try (var cluster = TestCluster.start(TestCluster.createOptions().setRequestLog(true));
        var run = new RecordedRun(cluster.nodes.getClusterFile(), settings, recorder)) {
      Map<String, byte[]> records = TestCluster.generateRecords("stored", RECORD_COUNT, 2000, 1);
      cluster.storeRecords(records);
      run.storeAllRecords();
      run.startLoad();

      TopologyEditor topology = addGateways(cluster);
      long splitNanos = recorder.getElapsedNanos();
      cluster.runCli("shards", "split", "--to=" + GATEWAY_COUNT, "--wait=400").assertSuccess();
      System.out.printf(
          "The split took %.0f s: %s%n",
          (recorder.getElapsedNanos() - splitNanos) / 1e9, run.summarizeCalls(splitNanos));
      topology.applyTopology();

      run.checkHistory();
      cluster.assertRecords(records);
      ClusterReport report =
          Json.fromBytes(
              cluster.client.call(ApiRequest.of("GET", "/v1/cluster")).getBody(),
              ClusterReport.class);
      assertThat(report.gateways())
          .hasSize(GATEWAY_COUNT)
          .allMatch(gateway -> gateway.leaderCount() == 1);
      assertThat(report.shards())
          .allMatch(shard -> shard.recordCount() > RECORD_COUNT / GATEWAY_COUNT / 2);
      checkRequestLogs(cluster, logDirectory);
    }
  }

  /**
   * Runs the exact leakage checks without repeated puts of the membership's and the shard map's
   * backups. Gateways that back up one version at the same time write identical labels and bytes.
   */
  private static void checkRequestLogs(TestCluster cluster, Path directory) throws IOException {
    Keyring keyring = new ProviderDisks(cluster.nodes).getKeyring();
    // Leaders have moved, and a new leader reads retired pages again.
    var arguments = new ArrayList<>(List.of("verify", "leakage", "--had-faults"));
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      var owners = new ArrayList<String>();
      for (DocumentType<?> type : List.of(DocumentType.MEMBERSHIP, DocumentType.SHARD_MAP)) {
        long owner = new DocumentCipher(keyring, type.name(), provider).computeOwner();
        owners.add(HexFormat.of().toHexDigits(owner));
      }
      Path copies = Files.createDirectory(directory.resolve("p" + provider));
      for (String name : cluster.nodes.getProviderNodeNames(provider)) {
        var documentLabels = new HashSet<String>();
        Predicate<String> isKept =
            line ->
                !line.contains("\"op\":\"put\"")
                    || owners.stream().noneMatch(line::contains)
                    || documentLabels.add(line.replaceFirst(".*\"label\":\"(\\w+)\".*", "$1"));
        Path file = Objects.requireNonNull(cluster.nodes.getNode(name).requestLog());
        try (Stream<String> lines = Files.lines(file)) {
          Files.write(
              copies.resolve(name + ".jsonl"),
              lines.filter(line -> line.endsWith("}")).filter(isKept).toList());
        }
      }
      arguments.add("--provider-logs=" + copies);
    }
    CommandResult result = TestCluster.runVadelma(new byte[0], arguments);
    System.out.print(result.getText());
    result.assertSuccess();
  }

  private static TopologyEditor addGateways(TestCluster cluster) throws Exception {
    var topology = new TopologyEditor(cluster);
    String[] names =
        IntStream.range(3, GATEWAY_COUNT).mapToObj(index -> "g" + index).toArray(String[]::new);
    for (String name : names) {
      topology.addGateway(name);
    }
    topology.startNewMembers(names);
    topology.applyTopology();
    return topology;
  }
}
