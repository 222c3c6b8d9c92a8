package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LostGatewayDiskTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void lostDiskAfterAChangeOfMembersThatOneGatewayMissedLosesNoRecord() throws IOException {
    try (var cluster =
        TestCluster.start(TestCluster.createOptions().setGatewayCount(4).setShardCount(1))) {
      Path removedReplica = cluster.nodes.getDataDirectory("g2").resolve("raft/shard-0");
      assertThat(removedReplica).exists();
      cluster.nodes.killNode("g1");
      new TopologyEditor(cluster).markDraining("g2");
      // The change is stored, but counts as unfinished while g1 is down.
      cluster.runCliInDirectory("membership", "apply").assertExitCode(7);
      assertThat(Polling.waitUntil(TIMEOUT, () -> Files.notExists(removedReplica))).isTrue();
      Map<String, byte[]> records = TestCluster.generateRecords("stored", 20, 1000, 1);
      cluster.storeRecords(records);

      // Only g3, which replaced g2, still has the records. It is no member in the log of g1.
      cluster.nodes.killNodes(List.of("g0", "g3"));
      DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory("g0").resolve("raft"));
      cluster.nodes.startNode("g0");
      cluster.nodes.startNode("g1");
      assertThat(
              Polling.waitUntil(
                  TIMEOUT,
                  () ->
                      cluster
                          .runCurl(new byte[0], cluster.getUrl(0, "/v1/status"))
                          .getText()
                          .contains("waiting for gateways [g3]")))
          .as("g0 waits for g3")
          .isTrue();
      cluster.restoreNodes();

      cluster.assertRecords(records);
    }
  }
}
