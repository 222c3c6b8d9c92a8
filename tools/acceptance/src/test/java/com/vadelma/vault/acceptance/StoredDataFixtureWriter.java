package com.vadelma.vault.acceptance;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Archives this build's stored data for {@link StoredDataTest}. It runs only on request, once for
 * each release: {@code ./vadelma test -Dtest=StoredDataFixtureWriter -Dvadelma.release=VERSION}.
 */
class StoredDataFixtureWriter {
  @Test
  void writeFixture() throws IOException {
    String release = System.getProperty("vadelma.release", "unreleased");
    Path directory = TestCluster.createDirectory();
    try (var cluster = TestCluster.start(directory, StoredDataFixture.createOptions())) {
      cluster.storeRecords(TestCluster.generateRecords("Patient", 8, 100, 3));
      cluster.storeRecords(TestCluster.generateRecords("Binary", 2, 1000, 4));
      // The archive then holds records under two key generations.
      KeyRotationTest.rotateKeys(cluster);
      cluster.storeRecords(StoredDataFixture.generateRecords());
      cluster.client.delete(StoredDataFixture.DELETED_ID);
      deleteThroughFallbackBatch(cluster);
      cluster.nodes.stopAll();
      StoredDataFixture.writeArchive(
          directory, StoredDataFixture.DIRECTORY.resolve(release + ".tar.xz"));
    }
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
