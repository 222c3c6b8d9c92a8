package com.vadelma.vault.gateway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.endpoints.Readiness;
import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterReportTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void drainedNodeIsToBeErasedBeforeItsRemoval() {
    cluster.nodes.add(TestCluster.createNode(0, 3, true));
    cluster.emptyNodeNames.add("p0-n3");

    assertThat(cluster.createReport().warnings())
        .anyMatch(text -> text.matches("node p0-n3 is drained; stop it.*erase.*--erased p0-n3.*"));
  }

  @Test
  void nodeOfAnotherReleaseGivesAWarningWithBothVersions() {
    cluster.nodeVersions.put("p1-n2", "0.1.0");
    assertThat(cluster.createReport().warnings())
        .containsExactly(
            "node p1-n2 runs release 0.1.0, not " + Release.VERSION + "; finish the upgrade");
  }

  @Test
  void peerOfAnUnwritableNodeMayNotStop() {
    cluster.writeFaults = new ShardStatus.WriteFaults(List.of(), List.of("p1-n2"));

    ClusterReport report = cluster.createReport();

    assertThat(report.health()).isEqualTo(Health.DEGRADED);
    assertThat(report.problems()).anyMatch(problem -> problem.contains("p1-n2"));
    assertThat(StopCheck.listObstacles(report, "p1-n0")).isNotEmpty();
  }

  @Test
  void blockedBackupIsDegradedAndNamed() {
    cluster.writeFaults = ShardStatus.WriteFaults.NONE.withBackupBlocked(true);

    ClusterReport report = cluster.createReport();

    assertThat(report.problems())
        .containsExactly("shard 0 refuses stores and deletes, because its full backups fail");
    assertThat(report.health()).isEqualTo(Health.DEGRADED);
  }

  @Test
  @ExpectedFailure(issue = "N-cut-off-gateway-report", message = "health at the cut-off gateway")
  void clusterIsAvailableIfOnlyTheReportingGatewayIsCutOffFromAProvider() {
    cluster.cutOffNodeNames.addAll(List.of("p0-n0", "p0-n1", "p0-n2"));

    assertThat(cluster.createReport().health())
        .as("health at the cut-off gateway")
        .isNotEqualTo(Health.UNAVAILABLE);
  }

  @Test
  void anyOneNodeOfAHealthyClusterMayStop() {
    ClusterReport report = cluster.createReport();
    assertThat(report.health()).isEqualTo(Health.HEALTHY);
    assertThat(report.redundancyComplete()).isTrue();
    assertThat(report.warnings()).isEmpty();
    for (String name : report.membership().listAddresses().keySet()) {
      assertThat(StopCheck.listObstacles(report, name)).isEmpty();
    }
  }

  @Test
  void stoppedMemberDegradesTheClusterAndBlocksItsPeers() {
    cluster.stoppedNames.addAll(List.of("g2", "p1-n0"));
    ClusterReport report = cluster.createReport();
    assertThat(report.health()).isEqualTo(Health.DEGRADED);
    assertThat(report.redundancyComplete()).isFalse();
    assertThat(StopCheck.listObstacles(report, "g1")).contains("only 1 of 3 gateways would remain");
    assertThat(StopCheck.listObstacles(report, "p1-n1"))
        .containsExactly("node p1-n0 of the same provider is not in service");
    assertThat(StopCheck.listObstacles(report, "p2-n1")).isEmpty();
  }

  @Test
  void laggingFollowerOrRepairBacklogBlocksAStop() {
    cluster.followerCommitIndex = 100;
    cluster.repairBacklogExtents = 2;
    ClusterReport report = cluster.createReport();
    assertThat(StopCheck.listObstacles(report, "g0"))
        .containsExactly("shard 0 would keep 0 of 3 replicas up to date");
    assertThat(StopCheck.listObstacles(report, "p0-n0"))
        .containsExactly("shard 0 has 2 extents to copy");
  }

  @Test
  void machineMayStopOnlyIfItHoldsOneCopyOfEachExtent() {
    cluster.setMachine("p0-n0", "rack1");
    cluster.setMachine("p0-n1", "rack1");
    assertThat(StopCheck.listObstacles(cluster.createReport(), "rack1"))
        .containsExactly("provider 0 has fewer machines than copies");
    assertThat(cluster.createReport().warnings())
        .singleElement()
        .asString()
        .startsWith("provider 0 has fewer than three machines");

    cluster.nodes.add(TestCluster.createNode(0, 3, false));
    cluster.repairBacklogExtents = 2;
    assertThat(StopCheck.listObstacles(cluster.createReport(), "rack1"))
        .containsExactly("shard 0 has 2 extents to copy");

    cluster.repairBacklogExtents = 0;
    assertThat(StopCheck.listObstacles(cluster.createReport(), "rack1")).isEmpty();
  }

  @Test
  void machineWithAllCopiesMayNotStopWhileAnotherOperatorTakesTheWrites() {
    for (int index = 0; index < 3; index++) {
      cluster.setMachine("p0-n" + index, "rack1");
      cluster.nodes.add(TestCluster.createNode(0, 3 + index, "other", false));
    }
    ClusterReport report = cluster.createReport();
    assertThat(StopCheck.listObstacles(report, "rack1"))
        .containsExactly("provider 0 has fewer machines than copies");
    assertThat(report.warnings())
        .anyMatch(warning -> warning.startsWith("provider 0 has fewer than three machines"))
        .anyMatch(warning -> warning.contains("its replacement is half applied"));
  }

  @Test
  void unusedSuccessorIsReportedAsAHalfAppliedReplacement() {
    cluster.nodes.add(TestCluster.createNode(0, 3, "other", true));
    cluster.emptyNodeNames.add("p0-n3");
    assertThat(cluster.createReport().warnings())
        .singleElement()
        .asString()
        .contains("p0-n3", "half applied");

    cluster.nodes.add(TestCluster.createNode(0, 4, false));
    assertThat(cluster.createReport().warnings())
        .singleElement()
        .asString()
        .doesNotContain("half applied");
  }

  @Test
  void machineWithAGatewayIsNotReportedAsSafe() {
    cluster.setMachine("p0-n0", "host3");
    cluster.gateways.add(new GatewayMember("g3", "host3", 1, 2, 3, false));
    assertThat(StopCheck.listObstacles(cluster.createReport(), "host3"))
        .containsExactly("gateway g3 has the same host; check each node by its name");
  }

  @Test
  void backupBacklogIsAProblemAndBlocksTheStopOfANode() {
    cluster.backupBacklogExtents = 2;
    ClusterReport report = cluster.createReport();
    assertThat(report.problems()).containsExactly("shard 0 has 2 backup extents that lack a copy");
    assertThat(StopCheck.listObstacles(report, "p0-n0")).isEqualTo(report.problems());
  }

  /** The peer is below its reserve in the first row, and only near it in the second. */
  @ParameterizedTest
  @CsvSource({"0, 0", "100, 0.5"})
  void nodeOrMachineMayNotStopIfItsPeersLackSpace(long spareBytes, double minSpareRatio) {
    cluster.setMachine("p0-n2", "rack1");
    cluster.spareBytesByNode.put("p0-n0", spareBytes);
    cluster.minSpareRatio = minSpareRatio;
    for (String name : List.of("p0-n1", "rack1")) {
      assertThat(StopCheck.listObstacles(cluster.createReport(), name))
          .containsExactly("provider 0 would keep too few nodes with space for stores");
    }
    assertThat(StopCheck.listObstacles(cluster.createReport(), "p0-n0")).isEmpty();

    cluster.nodes.add(TestCluster.createNode(0, 3, false));
    assertThat(StopCheck.listObstacles(cluster.createReport(), "p0-n1")).isEmpty();
  }

  @Test
  void gatewayThatRelaysBetweenTheOthersMayNotStop() {
    cluster.networkFaults.put("g1", List.of(Readiness.describeBrokenLink("g2")));
    cluster.networkFaults.put("g2", List.of(Readiness.describeBrokenLink("g1")));
    assertThat(StopCheck.listObstacles(cluster.createReport(), "g0"))
        .contains("gateway g1: it reaches gateway g2 only through another one");
    assertThat(StopCheck.listObstacles(cluster.createReport(), "g1")).isEmpty();
  }

  @Test
  void gatewayWhosePassphraseDoesNotOpenItsKeyringMayNotStop() {
    cluster.keyWarnings.put("g1", List.of(ClusterDocuments.PASSPHRASE_MISMATCH + "; advice"));
    assertThat(StopCheck.listObstacles(cluster.createReport(), "g1")).hasSize(1);
    assertThat(StopCheck.listObstacles(cluster.createReport(), "g0")).isEmpty();
  }

  @Test
  void onlyTheGatewayThatAdmitsNoRequestsMayStop() {
    cluster.admissionProblems.put("g1", List.of("the audit log is not writable"));
    assertThat(StopCheck.listObstacles(cluster.createReport(), "g0"))
        .containsExactly("gateway g1: the audit log is not writable");
    assertThat(StopCheck.listObstacles(cluster.createReport(), "g1")).isEmpty();
  }

  @Test
  void lostLeaderOrProviderMakesTheClusterUnavailable() {
    for (List<String> names : List.of(List.of("g0"), List.of("p3-n0", "p3-n1", "p3-n2"))) {
      cluster.stoppedNames.clear();
      cluster.stoppedNames.addAll(names);
      assertThat(cluster.createReport().health()).isEqualTo(Health.UNAVAILABLE);
    }
  }

  @Test
  void leaderChangeExplainsNoLostQuorumOrProvider() {
    assertThat(cluster.createReport().mayBeChangingLeader()).isFalse();
    cluster.stoppedNames.add("g0");
    assertThat(cluster.createReport().mayBeChangingLeader()).isTrue();
    for (List<String> names : List.of(List.of("g1"), List.of("p3-n0", "p3-n1", "p3-n2"))) {
      cluster.stoppedNames.addAll(names);
      assertThat(cluster.createReport().mayBeChangingLeader()).isFalse();
      names.forEach(cluster.stoppedNames::remove);
    }
  }

  @Test
  void certificateIsReportedAMonthBeforeItExpires() {
    cluster.now = Instant.parse("2029-12-15T00:00:00Z");
    assertThat(cluster.createReport().warnings())
        .hasSize(15)
        .allMatch(warning -> warning.contains("expires at " + TestCluster.EXPIRY));
  }
}
