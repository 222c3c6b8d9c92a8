package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.gateway.endpoints.WorkerStatus;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Adds, kills, drains and removes workers, as an operator does. */
class WorkerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  @Test
  void workersRunJobsAndAreReplacedOnline() throws IOException {
    LocalClusterOptions options =
        TestCluster.createOptions()
            .setShardCount(1)
            .setWorkerCount(1)
            .overrideSettings(
                new SettingsOverrides(Map.of("engine", "oblivious", "pad_format", "seed")));
    try (var cluster = TestCluster.start(options)) {
      ClusterFile description = cluster.nodes.getDescription();
      assertThat(cluster.nodes.getNode("w0").role()).isEqualTo("worker");
      assertThat(description.gatewayUrls()).hasSize(3);
      Map<String, byte[]> records = TestCluster.generateRecords("record", 300, 2000, 1);
      cluster.storeRecords(records);
      waitForWorker(cluster, "w0", status -> status.finishedJobCount() > 3);

      var topology = new TopologyEditor(cluster);
      topology.addWorker("w1");
      topology.startNewMembers("w1");
      topology.applyTopology();
      cluster.nodes.killNode("w0");
      waitForWorker(cluster, "w1", status -> status.finishedJobCount() > 3);
      assertThat(
              cluster
                  .runCli("status", "--wait", TopologyEditor.WAIT_SECONDS)
                  .assertSuccess()
                  .getText())
          .containsPattern("w0 +down")
          .containsPattern("w1 +up")
          .contains("Warning: worker w0 is unreachable");

      cluster.runCli("keys", "rotate").assertSuccess();
      waitForWorker(cluster, "w1", status -> status.keyGenerations().equals(List.of(1, 2)));
      topology.markDraining("w1");
      topology.removeEntries("w0");
      assertThat(fetchReport(cluster).workers())
          .singleElement()
          .matches(worker -> worker.name().equals("w1") && worker.draining());

      assertThat(cluster.sumMetric("vadelma_remote_jobs_total")).isPositive();
      cluster.assertRecords(records);
    }
  }

  /** Keeps the shard in use, since only its rounds make jobs due. */
  private static void waitForWorker(
      TestCluster cluster, String name, Predicate<WorkerStatus> condition) throws IOException {
    boolean hasHeld =
        Polling.waitUntil(
            TIMEOUT,
            () -> {
              cluster.client.get("absent");
              return fetchReport(cluster).workers().stream()
                  .filter(worker -> worker.name().equals(name) && worker.reachable())
                  .anyMatch(worker -> condition.test(worker.status()));
            });
    assertThat(hasHeld).as("the condition on the status of " + name).isTrue();
  }

  private static ClusterReport fetchReport(TestCluster cluster) {
    return Json.fromBytes(
        cluster.client.call(ApiRequest.of("GET", "/v1/cluster")).getBody(), ClusterReport.class);
  }
}
