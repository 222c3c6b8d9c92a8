package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** One provider node holds, and so lists, extents that no gateway wrote. */
class LyingNodeTest {
  private static final String LYING_NODE = "p0-n0";
  private static final int INVENTED_EXTENT_COUNT = 48;

  @Test
  void inventedExtentsNeitherStopTheShardNorPoisonARecovery() throws IOException {
    try (var cluster = TestCluster.start(TestCluster.createOptions().setShardCount(1))) {
      Map<String, byte[]> records = TestCluster.generateRecords("before", 100, 2000, 1);
      cluster.storeRecords(records);
      storeInventedExtents(cluster);

      // A new leader lists the nodes before it serves.
      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      cluster.nodes.startAll();
      records.putAll(TestCluster.generateRecords("after", 100, 2000, 2));
      cluster.storeRecords(records);
      // A delete is acknowledged once everything before it is backed up.
      cluster.client.delete("before/0");
      records.remove("before/0");
      cluster.assertRecords(records);
      assertThat(cluster.nodes.getGatewayNames())
          .map(name -> Files.readString(cluster.nodes.getLogFile(name)))
          .anyMatch(log -> log.contains(LYING_NODE + " lists extents that no gateway wrote"));

      cluster.nodes.killNodes(cluster.nodes.getGatewayNames());
      for (String name : cluster.nodes.getGatewayNames()) {
        DurableFiles.deleteRecursively(cluster.nodes.getDataDirectory(name));
      }
      assertThat(TestCluster.runRecover(cluster.nodes).assertSuccess().getText())
          .contains("loss window: under 1 s");
      cluster.nodes.startAll();
      cluster.assertRecords(records);
      assertThat(cluster.client.get("before/0")).isEmpty();
    }
  }

  /**
   * Two thirds of the labels decode to an array or a backup of shard 0. The keys only save the 2^24
   * random labels that a node needs for each of those.
   */
  private static void storeInventedExtents(TestCluster cluster) throws IOException {
    var labels = new ArrayLabels(new ProviderDisks(cluster.nodes).getKeyring(), 0, 0);
    int[] indexes = {ArrayLabels.EXTENT_INDEX, ArrayLabels.BACKUP_INDEX, 0xff};
    var random = new Random(1);
    try (var storage = new StorageClient(cluster.nodes, "g0")) {
      for (int index = 0; index < INVENTED_EXTENT_COUNT; index++) {
        long[] words = {
          random.nextLong(),
          ArrayLabels.packIndex(random.nextLong(1L << 40), indexes[index % indexes.length])
        };
        labels.encodeIds(words);
        Request.Put shares = StorageClient.createPut(random, 2);
        var put =
            new Request.Put(
                labels.getOwner(), new Label(words[0], words[1]), shares.labels(), shares.shares());
        assertThat(storage.call(LYING_NODE, put)).isInstanceOf(Response.Done.class);
      }
    }
  }
}
