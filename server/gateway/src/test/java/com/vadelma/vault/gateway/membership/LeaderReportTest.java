package com.vadelma.vault.gateway.membership;

import static com.vadelma.vault.gateway.membership.TestCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import com.vadelma.vault.shard.api.EngineStatus;
import com.vadelma.vault.shard.api.EngineStatus.KeptExtent;
import com.vadelma.vault.shard.api.ShardStatus.WriteFaults;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the operator's reports make of a leader. */
class LeaderReportTest {
  private static final List<Long> NO_BYTES = List.of(0L, 0L, 0L, 0L);

  private final TestCluster cluster = new TestCluster();

  private static EngineStatus createStatus(List<KeptExtent> keptExtents, List<Long> requiredBytes) {
    return new EngineStatus(
        100, 10, 5, 1, 0.25, 0, 0, false, false, keptExtents.size(), keptExtents, requiredBytes);
  }

  @Test
  void stripesOfElevenMachinesHaveTheWidthThatArraysGet() {
    for (int index = 3; index < 11; index++) {
      cluster.nodes.add(createNode(0, index, false));
    }

    assertThat(cluster.createReport().providers().getFirst().layout()).isEqualTo("4+2");
  }

  @Test
  void stalledRoundsMakeTheClusterUnavailable() {
    cluster.engine = createStatus(List.of(), NO_BYTES);
    assertThat(cluster.createReport().health()).isEqualTo(Health.HEALTHY);

    cluster.writeFaults = new WriteFaults(List.of(), List.of(), false, true);
    ClusterReport report = cluster.createReport();
    assertThat(report.health()).isEqualTo(Health.UNAVAILABLE);
    assertThat(report.problems()).singleElement().asString().contains("only cached records");
  }

  @Test
  void keptExtentsAreNamedAndSurviveTheJsonOfTheReport() {
    cluster.engine =
        createStatus(List.of(new KeptExtent(17, 1, 2), new KeptExtent(40, 3, 1)), NO_BYTES);
    cluster.quarantinedPages = 3;

    ClusterReport report =
        Json.fromBytes(Json.toBytes(cluster.createReport()), ClusterReport.class);

    assertThat(report.shards().getFirst().engine()).isEqualTo(cluster.engine);
    assertThat(report.redundancyComplete()).isFalse();
    assertThat(report.problems()).singleElement().asString().contains("3 unreadable blocks");
    assertThat(report.warnings())
        .singleElement()
        .asString()
        .contains("extents [17, 40]", "providers [1, 3]");
  }

  /** With seeded pads, the closing provider holds many times what the others do. */
  @Test
  void spaceCheckUsesWhatTheLeadersNeedAtEachProvider() {
    long capacityBytes = 2 * TestCluster.USED_BYTES;
    cluster.engine = createStatus(List.of(), List.of(capacityBytes + 1, capacityBytes, 50L, 50L));
    var check = new SpaceCheck(cluster.createReport());

    assertThat(check.findObstacle(cluster.getMembership(), 0, 1)).isPresent();
    assertThat(check.findObstacle(cluster.getMembership(), 1, 1)).isEmpty();
    assertThat(check.findObstacle(cluster.getMembership(), 2, 10)).isEmpty();
  }
}
