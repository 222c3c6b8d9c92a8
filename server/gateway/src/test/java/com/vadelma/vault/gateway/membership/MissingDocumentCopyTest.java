package com.vadelma.vault.gateway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MissingDocumentCopyTest {
  @Test
  void missingCopyDegradesTheClusterAndKeepsOnlyItsPeersFromStopping() {
    var cluster = new TestCluster();
    cluster.nodesWithoutCopy = List.of("p0-n0");

    ClusterReport report = cluster.createReport();

    assertThat(report.health()).isEqualTo(ClusterReport.Health.DEGRADED);
    assertThat(report.redundancyComplete()).isFalse();
    assertThat(StopCheck.listObstacles(report, "p0-n1"))
        .singleElement()
        .asString()
        .contains("p0-n0 lacks its copy");
    assertThat(StopCheck.listObstacles(report, "p0-n0")).isEmpty();
    assertThat(StopCheck.listObstacles(report, "p1-n1")).isEmpty();
  }
}
