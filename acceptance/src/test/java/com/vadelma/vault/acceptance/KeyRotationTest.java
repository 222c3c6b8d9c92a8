package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class KeyRotationTest {
  @Test
  void recordsOutliveTheirKeyAfterARotationWithOneGatewayDown() throws IOException {
    try (TestCluster cluster = TestCluster.start(TestCluster.createOptions().setShardCount(3))) {
      Map<String, byte[]> records = TestCluster.generateRecords("rotated", 1000, 3000, 1);
      records.putAll(TestCluster.generateRecords("rotated-large", 2, 100_000, 2));
      cluster.storeRecords(records);

      try (var _ = new BackgroundLoad(cluster.client, "load")) {
        cluster.nodes.killNode("g0");
        assertThat(cluster.runCli("keys", "rotate").assertSuccess().getText()).contains("[1, 2]");
        assertThat(cluster.runCli("keys", "retire").assertExitCode(5).errorText())
            .contains("g0 is unreachable");
        var earlyRetirement =
            ForkJoinPool.commonPool().submit(() -> cluster.runCli("keys", "retire", "--wait"));
        cluster.restoreNodes();
        assertThat(cluster.runCli("keys", "retire", "--wait").assertSuccess().getText())
            .contains("Key generations: [2]");
        assertThat(earlyRetirement.join().assertSuccess().getText())
            .contains("Key generations: [2]");
      }

      // A restart discards every key that was derived from generation 1.
      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      cluster.restoreNodes();
      cluster.assertRecords(records);
    }
  }
}
