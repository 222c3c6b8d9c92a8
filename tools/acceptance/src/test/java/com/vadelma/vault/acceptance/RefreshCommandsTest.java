package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.deployment.SettingsOverrides;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The operator's commands that depend on a refresh, on real processes. */
class RefreshCommandsTest {
  @Test
  void recordsOutliveAnErasureAKeyRetirementADrainAndARepair() throws IOException {
    var settings = Map.of("pad_format", "seed", "erasure_deadline_seconds", "20");
    var options =
        TestCluster.createOptions()
            .setShardCount(1)
            .overrideSettings(new SettingsOverrides(settings));
    try (var cluster = TestCluster.start(options)) {
      Map<String, byte[]> records = TestCluster.generateRecords("record", 600, 2000, 1);
      cluster.storeRecords(records);
      cluster.client.delete("record/0");
      records.remove("record/0");
      Instant deleteTime = Instant.now();
      assertThat(isErased(cluster, deleteTime)).isFalse();
      assertThat(Polling.waitUntil(Duration.ofMinutes(2), () -> isErased(cluster, deleteTime)))
          .isTrue();

      cluster.runCli("keys", "rotate").assertSuccess();
      KeyRotationTest.activateKeys(cluster, "g0").assertSuccess();
      assertThat(cluster.runCli("keys", "retire", "--wait").assertSuccess().getText())
          .contains("generations: [2]");

      var editor = new TopologyEditor(cluster);
      editor.addNode("added", 0, "provider-0");
      editor.startNewMembers("added");
      editor.drainMembers("p0-n0");
      editor.removeMembers("p0-n0");

      // Each copy at provider 0 is lost in turn.
      for (String name : List.of("p0-n1", "p0-n2", "added")) {
        editor.waitUntilSafeToStop(name);
        cluster.nodes.killNode(name);
        DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name));
        cluster.nodes.startNode(name);
      }
      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      cluster.nodes.startAll();
      cluster.assertRecords(records);
    }
  }

  private static boolean isErased(TestCluster cluster, Instant deleteTime) {
    JsonNode time =
        cluster
            .client
            .send(0, ApiRequest.of("GET", "/v1/cluster"))
            .parseJson()
            .path("erased_before");
    return time.isTextual() && Instant.parse(time.asText()).isAfter(deleteTime);
  }
}
