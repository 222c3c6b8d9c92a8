package com.vadelma.vault.gateway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import com.vadelma.vault.gateway.membership.ClusterReport.ShardReport;
import com.vadelma.vault.network.ChildShard;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.SplitStatus;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** g3 is lost and draining, and the new group of shard 1 waits for it. */
class DrainAtSplitStartTest {
  private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void stopGatewayAtSplitStart() {
    cluster.gateways.add(TestCluster.createGateway(3, true));
    cluster.stoppedNames.add("g3");
    cluster.inactiveChildren = List.of(1);
    cluster.raftMembers.forEach(name -> setChildGroup(name, -1, List.of()));
  }

  @Test
  void inactiveChildWithoutALogDoesNotBlockTheDrain() {
    ClusterReport report = cluster.createReport();
    MembershipChange demotion = MembershipChange.planDemotion(report).orElseThrow();
    assertThat(demotion.next().nonVotingGateways()).containsExactly("g3");
    assertThat(demotion.listObstacles(report, 3)).isEmpty();
  }

  @Test
  void inactiveChildWithoutALeaderOnlyDegradesTheCluster() {
    ClusterReport report = cluster.createReport();
    assertThat(report.health()).isEqualTo(Health.DEGRADED);
    assertThat(report.problems()).contains("shard 1 has no leader");
  }

  @Test
  void refusingShardIsUnavailableUnlessItIsAnInactiveChild() {
    var shard =
        new ShardReport(
            1,
            "g1",
            RefusalCause.PROVIDER_UNAVAILABLE,
            cluster.raftMembers,
            cluster.raftMembers,
            true,
            0,
            0,
            0,
            0,
            0,
            0,
            null,
            null);
    var diagnosis = new Diagnosis(cluster.now, 3);
    diagnosis.checkShard(shard, true);
    assertThat(diagnosis.getHealth()).isEqualTo(Health.DEGRADED);
    diagnosis.checkShard(shard, false);
    assertThat(diagnosis.getHealth()).isEqualTo(Health.UNAVAILABLE);
  }

  @Test
  void possiblyActiveChildBlocksTheDrainAndIsUnavailable() {
    cluster.inactiveChildren = List.of();
    assertDrainIsBlocked();
    assertThat(cluster.createReport().health()).isEqualTo(Health.UNAVAILABLE);
  }

  @Test
  void childWithALogEntryBlocksTheDrain() {
    setChildGroup("g1", 0, cluster.raftMembers);
    assertDrainIsBlocked();
  }

  @Test
  void childThatHasTheGatewayAsAMemberBlocksTheDrain() {
    setChildGroup("g1", -1, List.of("g1", "g2", "g3"));
    assertDrainIsBlocked();
  }

  /** The child can elect no leader without g3, so the drain waits for an override. */
  @Test
  @ExpectedFailure(issue = "N-gateway-lost-at-split-start", message = "the step that drains g3")
  void lostMemberOfAnInactiveChildWithoutALeaderCanBeDrained() {
    setChildGroup("g1", -1, List.of("g1", "g2", "g3"));

    assertThat(MembershipChange.planDemotion(cluster.createReport()))
        .as("the step that drains g3")
        .isPresent();
  }

  @Test
  void gatewayWithAnOutdatedMembershipBlocksTheDrain() {
    cluster.membershipVersions.put("g2", 0L);
    assertDrainIsBlocked();
  }

  @Test
  void silentVotersThatCouldRunTheChildBlockTheDrain() {
    cluster.gateways.add(TestCluster.createGateway(4, true));
    cluster.stoppedNames.add("g4");
    assertDrainIsBlocked();
  }

  @Test
  void parentWithAnOutdatedReplicaBlocksTheDrain() {
    cluster.followerCommitIndex = 0;
    assertDrainIsBlocked();
  }

  @Test
  void childIsInactiveOnlyIfItsParentConfirmsIt() {
    List<ChildShard> children = List.of(new ChildShard(1, 0, 1, 3), new ChildShard(2, 0, 2, 3));
    var afterFirstFreeze = new SplitStatus(true, List.of(), List.of(1));
    var ofEarlierRelease = new SplitStatus(true, List.of(), null);
    assertThat(ShardSplitter.listInactiveChildren(children, _ -> Optional.of(afterFirstFreeze)))
        .containsExactly(2);
    assertThat(ShardSplitter.listInactiveChildren(children, _ -> Optional.of(ofEarlierRelease)))
        .isEmpty();
    assertThat(ShardSplitter.listInactiveChildren(children, _ -> Optional.empty())).isEmpty();
  }

  private void setChildGroup(String gatewayName, long lastIndex, List<String> members) {
    cluster.childGroups.put(
        gatewayName, new GroupStatus(1, Role.WAITING, 0, lastIndex, -1, null, members, ""));
  }

  private void assertDrainIsBlocked() {
    assertThat(cluster.createReport().findGateway("g3").orElseThrow().replicasMoved()).isFalse();
  }
}
