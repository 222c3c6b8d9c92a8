package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.deployment.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This build opens the data that each release has stored. Never regenerate a released archive. */
class StoredDataTest {
  static Stream<Path> listArchives() throws IOException {
    return Files.list(StoredDataFixture.DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void archivedClusterServesEveryRecordAndAcceptsNewOnes(Path archive) throws IOException {
    checkCluster(StoredDataFixture.extractCluster(archive, StoredDataFixture.createOptions()));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void archivedBackupRestoresEveryRecordAndDelete(Path archive) throws IOException {
    Path directory = StoredDataFixture.extractCluster(archive, StoredDataFixture.createOptions());
    try (var nodes = LocalCluster.open(directory, StoredDataFixture.createOptions())) {
      for (String name : nodes.getGatewayNames()) {
        DurableFiles.deleteRecursively(nodes.getDataDirectory(name));
      }
      // Without UNPAUSED_NODE_NAME, only the fallback batch holds the last delete.
      var providerNodes =
          nodes.getNodes().stream()
              .filter(node -> !node.hasGatewayRole())
              .filter(node -> !node.name().equals(StoredDataFixture.UNPAUSED_NODE_NAME))
              .toList();
      for (var node : providerNodes) {
        nodes.startNode(node.name());
      }
      for (var node : providerNodes) {
        nodes.waitUntilListening(node.name());
      }
      TestCluster.runRecover(nodes).assertSuccess();
    }
    checkCluster(directory);
  }

  private static void checkCluster(Path directory) throws IOException {
    try (var cluster = TestCluster.start(directory, StoredDataFixture.createOptions())) {
      cluster.assertRecords(StoredDataFixture.generateRecords());
      for (var entry : StoredDataFixture.readEtags(directory).properties()) {
        assertThat(cluster.client.get(entry.getKey()).map(StoredRecord::etag))
            .as(entry.getKey())
            .contains(entry.getValue().asText());
      }
      for (String id : StoredDataFixture.DELETED_IDS) {
        assertThat(cluster.client.get(id)).as(id).isEmpty();
      }

      Map<String, byte[]> updates = TestCluster.generateRecords("Patient", 50, 700, 5);
      cluster.storeRecords(updates);
      cluster.assertRecords(updates);
      // The archived admin credential does not name the monitor right.
      assertThat(cluster.sumMetric("vadelma_led_shards")).isPositive();
    }
  }
}
