package com.vadelma.vault.gateway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.gateway.membership.ClusterReport.Health;
import com.vadelma.vault.gateway.membership.ClusterReport.ZoneReport;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * In a layout such as "abCd", letter N is the zone of gateway N. A capital letter marks a draining
 * gateway, and a hyphen one without a zone.
 */
class ZoneMembershipTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void noStepOfAnyEditGivesAZoneAMajorityOfTheVotes() {
    var random = new Random(1);
    int plannedCount = 0;
    for (int round = 0; round < 2000; round++) {
      String layout = "abc" + drawZones(random, random.nextInt(6));
      setLayout(layout);
      var edited = new StringBuilder();
      layout
          .chars()
          .forEach(
              zone ->
                  edited.appendCodePoint(
                      random.nextInt(3) == 0 ? Character.toUpperCase(zone) : zone));
      Membership target = createTarget(edited + drawZones(random, random.nextInt(6)));
      List<MembershipChange> steps = MembershipChange.planSteps(cluster.getMembership(), target);
      if (steps.isEmpty() || !MembershipChange.listPlanObstacles(steps, 3).isEmpty()) {
        continue;
      }
      plannedCount++;
      double previousShare = 0;
      for (MembershipChange step : steps) {
        double share = VoterPlanner.computeLargestShare(step.next());
        assertThat(share).as("%s", step).isLessThanOrEqualTo(0.5);
        assertThat(Math.min(share, previousShare)).as("half lasts one step").isLessThan(0.5);
        previousShare = share;
      }
      assertThat(previousShare).isLessThan(0.5);
    }
    assertThat(plannedCount).isGreaterThan(1000);
  }

  @Test
  void gatewayThatWouldGiveItsZoneHalfOfTheVotesStaysALearner() {
    setLayout("abc");
    assertThat(applyEdit("abca").learnerGateways()).containsExactly("g3");
    assertThat(applyEdit("abcab").learnerGateways()).isEmpty();
  }

  @Test
  void lostZoneIsReplacedWithoutItsVotes() {
    setLayout("abcabc");
    cluster.stoppedNames.addAll(List.of("g2", "g5"));
    assertThat(applyEdit("abCabCcc").listVoterNames())
        .containsExactly("g0", "g1", "g3", "g4", "g6", "g7");
  }

  @Test
  void drainedLearnerIsNoLongerALearner() {
    setLayout("abcA");
    MembershipChange step = MembershipChange.planDemotion(cluster.createReport()).orElseThrow();
    assertThat(step.listObstacles(cluster.createReport(), 3)).isEmpty();
    assertThat(step.next().nonVotingGateways()).containsExactly("g3");
    assertThat(step.next().learnerGateways()).isEmpty();
  }

  @Test
  void zonesCanBeGivenAndRemoved() {
    setLayout("-----");
    assertThat(applyEdit("aaabc").listVoterNames()).hasSize(3).contains("g3", "g4");
    setLayout("aaabc");
    assertThat(applyEdit("-----").listVoterNames()).hasSize(5);
  }

  @Test
  void drainThatLeavesTwoZonesIsRefused() {
    setLayout("abcab");
    assertThat(listObstacles("abCab")).singleElement().asString().contains("room for only 2");
  }

  @Test
  void stepThatGivesAZoneAMajorityOfTheVotesIsRefused() {
    setLayout("abcaa");
    cluster.learnerGateways = List.of("g4");
    Membership current = cluster.getMembership();
    var step =
        new MembershipChange(current, new Membership(2, current.gateways(), current.nodes()));
    assertThat(step.listObstacles(cluster.createReport(), 3))
        .containsExactly("one zone would hold a majority of the voting gateways");
  }

  @Test
  void statusAndStopCheckAnswerForWholeZones() {
    setLayout("abca");
    assertThat(cluster.createReport().survivesZoneLoss()).isTrue();
    assertThat(cluster.createReport().health()).isEqualTo(Health.HEALTHY);
    assertThat(StopCheck.listObstacles(cluster.createReport(), "a")).isEmpty();

    cluster.stoppedNames.add("g1");
    ClusterReport report = cluster.createReport();
    assertThat(report.survivesZoneLoss()).isFalse();
    assertThat(report.zones())
        .extracting(ZoneReport::survivesLoss)
        .containsExactly(false, true, false);
    assertThat(StopCheck.listObstacles(report, "a"))
        .containsExactly(
            "only 1 of 3 gateways would remain", "shard 0 would keep 1 of 3 replicas up to date");
    assertThat(StopCheck.listObstacles(report, "g3")).isEmpty();
  }

  @Test
  void zoneWithAMajorityOfAShardOrHalfOfTheVotesIsAProblem() {
    setLayout("aabc");
    cluster.learnerGateways = List.of();
    ClusterReport report = cluster.createReport();

    assertThat(report.survivesZoneLoss()).isFalse();
    assertThat(report.health()).isEqualTo(Health.DEGRADED);
    assertThat(report.problems())
        .containsExactly(
            "zone a holds 2 of the 4 voting gateways; repeat 'vadelma membership apply'",
            "zone a holds 2 of the 3 replicas of shard 0");
    assertThat(StopCheck.listObstacles(report, "a")).hasSize(2);
    assertThat(StopCheck.listObstacles(report, "g0")).isEmpty();
  }

  @Test
  void clusterWithoutZonesKeepsItsEncodingAndClaimsNoSurvival() {
    assertThat(new String(Json.toBytes(cluster.getMembership()), StandardCharsets.UTF_8))
        .doesNotContain("zone", "learner");
    assertThat(cluster.createReport().survivesZoneLoss()).isFalse();
  }

  /**
   * Returns the last membership on the way to {@code layout}, all of whose steps must be allowed.
   */
  private Membership applyEdit(String layout) {
    assertThat(listObstacles(layout)).isEmpty();
    return MembershipChange.planSteps(cluster.getMembership(), createTarget(layout))
        .getLast()
        .next();
  }

  private List<String> listObstacles(String layout) {
    return MembershipChange.planSteps(cluster.getMembership(), createTarget(layout)).stream()
        .map(step -> step.listObstacles(cluster.createReport(), 3))
        .filter(obstacles -> !obstacles.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private void setLayout(String layout) {
    Membership membership = createTarget(layout);
    cluster.gateways.clear();
    cluster.gateways.addAll(membership.gateways());
    var learners = new ArrayList<String>();
    if (membership.getZoneLayout().hasZones()) {
      learners.addAll(membership.listGatewayNames());
      learners.removeAll(membership.getZoneLayout().selectVoters(List.of()));
    }
    cluster.learnerGateways = learners;
  }

  private Membership createTarget(String layout) {
    return new Membership(
        1,
        IntStream.range(0, layout.length())
            .mapToObj(index -> createGateway("g" + index, layout.charAt(index)))
            .toList(),
        List.copyOf(cluster.nodes));
  }

  private static GatewayMember createGateway(String name, char letter) {
    String zone = letter == '-' ? null : String.valueOf(Character.toLowerCase(letter));
    return new GatewayMember(name, name, 1, 2, 3, Character.isUpperCase(letter), zone);
  }

  private static String drawZones(Random random, int count) {
    var zones = new StringBuilder();
    random.ints(count, 'a', 'e').forEach(zones::appendCodePoint);
    return zones.toString();
  }
}
