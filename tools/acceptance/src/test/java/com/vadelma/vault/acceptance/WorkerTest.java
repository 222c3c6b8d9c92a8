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
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Kills and replaces a worker, as an operator does. */
class WorkerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  @Test
  void workersRunJobsAndAreReplacedOnline() throws IOException {
    LocalClusterOptions options =
        TestCluster.createOptions()
            .setShardCount(1)
            .setWorkerCount(1)
            .overrideSettings(new SettingsOverrides(Map.of("pad_format", "seed")));
    try (var cluster = TestCluster.start(options)) {
      ClusterFile description = cluster.nodes.getDescription();
      assertThat(cluster.nodes.getNode("w0").role()).isEqualTo("worker");
      assertThat(description.gatewayUrls()).hasSize(3);
      Map<String, byte[]> records = TestCluster.generateRecords("record", 100, 2000, 1);
      cluster.storeRecords(records);
      waitForWorker(cluster, "w0", status -> status.finishedJobCount() > 0);

      cluster.nodes.killNode("w0");
      assertThat(fetchReport(cluster).warnings())
          .anyMatch(text -> text.contains("w0 is unreachable"));

      var topology = new TopologyEditor(cluster);
      topology.deleteEntries("w0");
      topology.addWorker("w1");
      topology.startNewMembers("w1");
      topology.applyTopology();
      waitForWorker(cluster, "w1", status -> status.finishedJobCount() > 0);
      assertThat(cluster.runCli("status").getText())
          .containsPattern("w1 +up")
          .doesNotContainPattern("w0 +down");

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
