package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.deployment.Topology;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Archives this build's stored data for {@link StoredDataTest}. It runs only on request, once for
 * each release: {@code ./vadelma test -Dtest=StoredDataFixtureWriter}.
 */
class StoredDataFixtureWriter {
  /** A tiny shard's eviction period and lag. */
  private static final int MAX_STEPS_UNTIL_EVICTION = 2048;

  /**
   * Stores the records and kills the cluster, so that the last ones are only in the write-ahead
   * log. Extents have three copies at provider 0, which closes the shard, and stripes at the
   * others. The providers also hold a backup of the credentials, and a key generation is pending.
   *
   * <p>The smallest closing arrays are 24 MB of random bytes. So pads are seeds, the shard is not
   * split, and no new key is activated, which would write those arrays again.
   */
  @Test
  void writeFixture() throws IOException {
    LocalClusterOptions options =
        StoredDataFixture.createOptions()
            .setShardCount(1)
            .overrideSettings(new SettingsOverrides(Map.of("pad_format", "seed")))
            .setTopologyEditor(StoredDataFixtureWriter::putFirstProviderOnThreeMachines);
    Path directory = TestCluster.createDirectory();
    ObjectNode etags = Json.MAPPER.createObjectNode();
    try (var cluster = TestCluster.start(directory, options)) {
      // From the first request on, jobs write arrays all the time. So the slow commands come first.
      cluster
          .runCli(
              "credentials", "issue", "lab", "--rights=read,export", "--rate=9", "--expires=90d")
          .assertSuccess();
      cluster.runCli("keys", "rotate").assertSuccess();
      cluster.client.put(
          StoredDataFixture.DELETED_ID, new byte[100], StoredDataFixture.WRITE_OPTIONS);
      cluster.storeRecords(StoredDataFixture.generateRecords());
      storeEveryThirdRecord(cluster, 2, etags);
      cluster.client.delete(StoredDataFixture.DELETED_ID);
      waitForJobs(cluster);
      storeEveryThirdRecord(cluster, 0, etags);
      cluster.client.put(
          StoredDataFixture.FALLBACK_DELETE_ID, new byte[100], StoredDataFixture.WRITE_OPTIONS);

      storeEveryThirdRecord(cluster, 1, etags);
      ClusterReport report =
          Json.fromBytes(
              cluster.client.call(ApiRequest.of("GET", "/v1/cluster")).getBody(),
              ClusterReport.class);
      deleteThroughFallbackBatch(cluster);
      cluster.nodes.killAll();

      assertThat(report.providers())
          .extracting(ClusterReport.ProviderReport::layout)
          .containsExactly("3 copies", "4+2", "4+2", "4+2");
      assertThat(report.shards()).allMatch(shard -> shard.stripedExtents() > 0);
      StoredDataFixture.writeEtags(directory, etags);
      StoredDataFixture.writeArchive(
          directory, StoredDataFixture.DIRECTORY.resolve(Release.VERSION + ".tar.xz"));
    }
  }

  /** Returns when the stored blocks are in arrays. */
  private static void waitForJobs(TestCluster cluster) throws IOException {
    String metric = "vadelma_reading_steps_total";
    double endStepCount = cluster.sumMetric(metric) + MAX_STEPS_UNTIL_EVICTION;
    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(1),
                () ->
                    cluster.client.get("absent").isEmpty()
                        && cluster.sumMetric(metric) > endStepCount))
        .isTrue();
  }

  private static void storeEveryThirdRecord(TestCluster cluster, int firstIndex, ObjectNode etags) {
    var records = List.copyOf(StoredDataFixture.generateRecords().entrySet());
    for (int index = firstIndex; index < records.size(); index += 3) {
      String id = records.get(index).getKey();
      byte[] body = records.get(index).getValue();
      etags.put(id, cluster.client.put(id, body, StoredDataFixture.WRITE_OPTIONS).etag());
    }
  }

  private static Topology putFirstProviderOnThreeMachines(Topology topology) {
    String json = Json.toText(topology).replaceAll("(\"machine\":\"p0-n)[3-5]", "$12");
    return Json.fromBytes(json.getBytes(StandardCharsets.UTF_8), Topology.class);
  }

  /** One node answers the barrier for provider 0, but is no quorum for the log batch. */
  private static void deleteThroughFallbackBatch(TestCluster cluster) throws IOException {
    List<String> nodeNames = new ArrayList<>(cluster.nodes.getProviderNodeNames(0));
    nodeNames.remove(StoredDataFixture.UNPAUSED_NODE_NAME);
    for (String name : nodeNames) {
      cluster.nodes.pauseNode(name);
    }
    cluster.client.delete(StoredDataFixture.FALLBACK_DELETE_ID);
    cluster.nodes.killNodes(nodeNames);
  }
}
