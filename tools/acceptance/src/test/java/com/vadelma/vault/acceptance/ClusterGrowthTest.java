package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.verification.faults.RecordedRun;
import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Grows three gateways and three shards under a recorded load, until each gateway leads a shard.
 */
class ClusterGrowthTest {
  private static final int GATEWAY_COUNT = Integer.getInteger("growth.gatewayCount", 5);
  private static final int RECORD_COUNT = Integer.getInteger("growth.recordCount", 2000);

  @Test
  void historyStaysLinearizableAndProvidersSeeNoCommonLabel() throws Exception {
    var recorder = new HistoryRecorder(1, System::nanoTime);
    var settings =
        new RecordedRun.LoadSettings(1, 500, 16, RecordedRun.LoadSettings.LARGE_UNIT_BYTES);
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
      checkRequestLogs(cluster);
    }
  }

  /** Leaders have moved, and a new leader reads its predecessor's slots again. */
  private static void checkRequestLogs(TestCluster cluster) throws IOException {
    CommandResult result = cluster.runCli("verify", "leakage", "--had-faults");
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
