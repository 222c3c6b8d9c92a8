package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.acceptance.InProcessCluster.Format;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.engine.backup.ShardRecovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This build opens the data that each release has stored. Never regenerate a released archive. */
class StoredDataTest {
  static Stream<Path> listArchives() throws IOException {
    return Files.list(StoredDataFixture.DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void archivedClusterServesEveryRecordAndAcceptsNewOnes(Path archive) throws Exception {
    try (var cluster = InProcessCluster.openFixture(archive)) {
      boolean isPaged = cluster.nodes.getDeployment().needsConversion();
      if (isPaged) {
        var pagedExtents = cluster.listExtents(Format.PAGES);
        assertThatThrownBy(cluster::startGateways).hasMessageContaining("vadelma upgrade convert");
        cluster.convertCluster(InProcessCluster.OPTIONS);
        assertThat(cluster.listExtents(Format.PAGES)).isNotEmpty().isEqualTo(pagedExtents);
      }
      checkCluster(cluster, isPaged);
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void archivedBackupRestoresEveryRecordAndDelete(Path archive) throws IOException {
    try (var cluster = InProcessCluster.openFixture(archive)) {
      boolean isPaged = cluster.nodes.getDeployment().needsConversion();
      cluster.deleteGatewayDisks();
      // Without UNPAUSED_NODE_NAME, only the fallback batch holds the last delete.
      cluster.stopProvider(StoredDataFixture.UNPAUSED_NODE_NAME);
      TestCluster.runRecover(cluster.nodes).assertSuccess();
      cluster.startProvider(StoredDataFixture.UNPAUSED_NODE_NAME);

      if (archive.endsWith("0.4.0.tar.xz")) {
        var membership =
            MembershipFile.read(GatewayConfig.load(cluster.getBundle("g0")).membershipFile());
        var parent =
            ShardRecovery.recoverShard(0, cluster.keyring, membership, cluster.getTransport());
        assertThat(parent.state().directory().getOwnership().listFinishedHandovers())
            .extracting(Handover::child)
            .containsExactly(1);
      }
      checkCluster(cluster, isPaged);
    }
  }

  @Test
  void clusterStartConvertsTheFirstReleaseByItself() throws IOException {
    Path archive = StoredDataFixture.DIRECTORY.resolve("0.1.0.tar.xz");
    Path directory = StoredDataFixture.extractCluster(archive, StoredDataFixture.createOptions());
    try (var nodes = LocalCluster.attach(directory, TestCluster.createOptions())) {
      var arguments = List.of("cluster", "start", "--dir=" + directory, "--set=pad_format=seed");
      assertThat(TestCluster.runVadelma(new byte[0], arguments).assertSuccess().errorText())
          .contains("shard 1: converted", "space_factor] no longer apply");

      assertThat(nodes.getDeployment().needsConversion()).isFalse();
      ClientConfig config = ClientConfig.readClusterFile(nodes.getClusterFile());
      try (var client = new VaultClient(config.setRetryTimeout(Duration.ofMinutes(1)))) {
        InProcessCluster.assertFixtureRecords(client, directory);
      }
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private static void checkCluster(InProcessCluster cluster, boolean wasPaged) throws IOException {
    VaultClient client = cluster.startGateways();
    cluster.waitUntilPagedExtentsAreDeleted();
    InProcessCluster.assertFixtureRecords(client, cluster.getDirectory());
    if (!wasPaged) {
      var indexed = client.query(StoredDataFixture.INDEX_KEY);
      assertThat(indexed).containsOnlyKeys(StoredDataFixture.generateRecords().keySet());
      assertThat(indexed.values())
          .extracting(StoredRecord::mediaType)
          .containsOnly(StoredDataFixture.WRITE_OPTIONS.mediaType());
    }
    Map<String, byte[]> updates = TestCluster.generateRecords("Patient", 50, 700, 5);
    TestCluster.runForEachId(updates.keySet(), id -> client.putAsync(id, updates.get(id)));
    updates.forEach(
        (id, body) -> assertThat(client.get(id).orElseThrow().body()).as(id).isEqualTo(body));
    // The archived admin credential does not name the monitor right.
    assertThat(client.call(ApiRequest.of("GET", "/metrics")).getText())
        .contains("vadelma_led_shards");
  }
}
