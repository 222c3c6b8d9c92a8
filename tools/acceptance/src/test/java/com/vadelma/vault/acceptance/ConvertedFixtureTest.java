package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.ShardSettings.Engine;
import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.engine.backup.ShardRecovery;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The conversion opens the data that each release has stored. */
class ConvertedFixtureTest {
  /**
   * {@link PagedReaderTest} and {@link ConversionRefusalTest} open these. To save CPU time, this
   * class converts them only with the environment variable {@code VADELMA_ALL_FIXTURES}.
   */
  private static final Set<String> OPTIONAL_RELEASES = Set.of("0.2.0", "0.3.0");

  static Stream<String> listReleases() throws IOException {
    boolean includesAll = System.getenv("VADELMA_ALL_FIXTURES") != null;
    return StoredDataTest.listArchives()
        .map(archive -> archive.getFileName().toString().replace(".tar.xz", ""))
        .filter(release -> includesAll || !OPTIONAL_RELEASES.contains(release))
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void convertedClusterServesEveryRecordAndDeletesTheOldExtents(String release) throws Exception {
    try (var cluster = InProcessCluster.openFixture(release)) {
      var pagedExtents = cluster.listExtents(Engine.PAGED);
      cluster.convertCluster(InProcessCluster.OPTIONS);
      assertThat(cluster.listExtents(Engine.PAGED)).isNotEmpty().isEqualTo(pagedExtents);
      checkCluster(cluster);
    }
  }

  /** The archives hold no FHIR resources, so the paged engine first stores some. */
  @Test
  void convertedResourcesAreFoundBySearches() throws Exception {
    try (var cluster = InProcessCluster.openFixture("0.4.0")) {
      VaultClient pagedClient = cluster.startGateways();
      var patient = Map.of("resourceType", "Patient", "identifier", List.of(Map.of("value", "42")));
      pagedClient.put("Patient/found", Json.toBytes(patient));
      var members =
          Stream.concat(Stream.of("found"), IntStream.range(0, 20).boxed())
              .map(id -> Map.of("entity", Map.of("reference", "Patient/" + id)))
              .toList();
      pagedClient.put(
          "Group/large", Json.toBytes(Map.of("resourceType", "Group", "member", members)));
      cluster.stopGateways();

      cluster.convertCluster(InProcessCluster.OPTIONS);

      VaultClient client = cluster.startGateways();
      assertThat(listMatches(client, "Patient?identifier=42")).containsExactly("found");
      assertThat(listMatches(client, "Patient/found/$everything"))
          .containsExactlyInAnyOrder("found", "large");
    }
  }

  private static List<String> listMatches(VaultClient client, String search) {
    return client.call(ApiRequest.of("GET", "/fhir/" + search)).parseJson().findValuesAsText("id");
  }

  /** Without {@code UNPAUSED_NODE_NAME}, only a fallback batch holds the last delete. */
  @Test
  void backupAloneGivesEveryRecordDeleteAndHandover() throws Exception {
    try (var cluster = InProcessCluster.openFixture("0.4.0")) {
      cluster.deleteGatewayDisks();
      cluster.stopProvider(StoredDataFixture.UNPAUSED_NODE_NAME);
      assertThatThrownBy(() -> cluster.convertCluster(InProcessCluster.OPTIONS))
          .hasMessageContainingAll("no majority", "--from-backup");
      cluster.convertCluster(InProcessCluster.FROM_BACKUP);
      cluster.startProvider(StoredDataFixture.UNPAUSED_NODE_NAME);
      Membership membership =
          MembershipFile.read(GatewayConfig.load(cluster.getBundle("g0")).membershipFile());
      var parent =
          ShardRecovery.recoverShard(0, cluster.keyring, membership, cluster.getTransport());
      assertThat(parent.state().directory().getOwnership().listFinishedHandovers())
          .extracting(Handover::child)
          .containsExactly(1);
      checkCluster(cluster);
    }
  }

  private static void checkCluster(InProcessCluster cluster) throws IOException {
    VaultClient client = cluster.startGateways();
    cluster.waitUntilPagedExtentsAreDeleted();
    cluster.assertFixtureRecords(client);
    client.put("new", new byte[2000]);
    assertThat(client.get("new").orElseThrow().body()).hasSize(2000);
  }
}
