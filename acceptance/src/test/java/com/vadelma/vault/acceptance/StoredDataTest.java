package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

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
    try (var cluster = StoredDataFixture.startCluster(archive)) {
      cluster.assertRecords(StoredDataFixture.generateRecords());
      for (String id : StoredDataFixture.DELETED_IDS) {
        assertThat(cluster.client.get(id)).as(id).isEmpty();
      }

      Map<String, byte[]> updates = TestCluster.generateRecords("Patient", 50, 700, 5);
      cluster.storeRecords(updates);
      cluster.assertRecords(updates);
    }
  }
}
