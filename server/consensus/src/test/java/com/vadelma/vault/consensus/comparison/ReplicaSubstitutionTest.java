package com.vadelma.vault.consensus.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.ZoneLayout;
import com.vadelma.vault.consensus.comparison.ReplicaSubstitution.Group;
import com.vadelma.vault.consensus.comparison.ReplicaSubstitution.Swap;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The placement names g0, g1 and g2 of five gateways. */
class ReplicaSubstitutionTest {
  private static final List<String> DESIRED = List.of("g0", "g1", "g2");

  private final Map<String, DelayReport> reports = new HashMap<>();
  private long nowNanos;
  private final ReplicaSubstitution substitution = new ReplicaSubstitution(() -> nowNanos);
  private ZoneLayout zones = new ZoneLayout(List.of());
  private List<String> members = DESIRED;
  private String leader = "g0";

  private void setDelays(int... millis) {
    for (int index = 0; index < millis.length; index++) {
      reports.put(
          "g" + index,
          new DelayReport(Collections.nCopies(25, millis[index]), 0, new Capacity(8, 2, true)));
    }
  }

  private Group getGroup() {
    return new Group(leader, members, DESIRED, reports, zones);
  }

  private Optional<Swap> findSwapAfter(int seconds) {
    var _ = substitution.findSwap(getGroup(), List.of("g3", "g4"));
    nowNanos += TimeUnit.SECONDS.toNanos(seconds);
    return substitution.findSwap(getGroup(), List.of("g3", "g4"));
  }

  private List<String> selectMembersAfter(int seconds) {
    var _ = substitution.selectMembers(getGroup());
    nowNanos += TimeUnit.SECONDS.toNanos(seconds);
    return substitution.selectMembers(getGroup());
  }

  @Test
  void fastestGatewayReplacesTheSlowestFollowerOnceAllHaveLongBeenSlow() {
    setDelays(300, 100, 200, 12, 10);
    assertThat(findSwapAfter(19)).isEmpty();
    assertThat(findSwapAfter(1)).contains(new Swap("g2", "g4"));
  }

  @Test
  void oneFastMemberOrASharedFaultKeepsTheReplicas() {
    setDelays(300, 300, 10, 10, 10);
    assertThat(findSwapAfter(60)).isEmpty();
    setDelays(300, 300, 300, 300, 300);
    assertThat(findSwapAfter(60)).isEmpty();
  }

  @Test
  void secondSwapGivesCommitsAFastMajority() {
    setDelays(300, 100, 200, 12, 10);
    members = List.of("g0", "g1", "g4");
    leader = "g4";
    assertThat(findSwapAfter(20)).contains(new Swap("g0", "g3"));

    members = List.of("g1", "g3", "g4");
    assertThat(findSwapAfter(60)).isEmpty();
    assertThat(selectMembersAfter(60)).containsExactly("g1", "g3", "g4");
  }

  @Test
  void substituteGivesNoZoneAMajority() {
    zones =
        new ZoneLayout(
            IntStream.range(0, 5)
                .mapToObj(
                    index ->
                        new GatewayMember(
                            "g" + index, "", 0, 0, 0, false, "abcba".substring(index, index + 1)))
                .toList());
    setDelays(300, 100, 200, 12, 10);
    assertThat(findSwapAfter(20)).contains(new Swap("g1", "g3"));
  }

  @Test
  void substituteLeavesAMinuteAfterTheReplacedMemberHasRecovered() {
    members = List.of("g0", "g1", "g3");
    setDelays(10, 10, 200, 10);
    assertThat(selectMembersAfter(600)).isEqualTo(members);

    setDelays(10, 10, 10, 10);
    assertThat(selectMembersAfter(59)).isEqualTo(members);
    assertThat(selectMembersAfter(2)).isEqualTo(DESIRED);
  }

  @Test
  void ordinaryChangeOfThePlacementAndADrainAreNotDelayed() {
    members = List.of("g0", "g1", "g3");
    setDelays(10, 10, 30, 10);
    assertThat(selectMembersAfter(0)).isEqualTo(DESIRED);

    setDelays(10, 10, 200);
    reports.remove("g3");
    assertThat(selectMembersAfter(0)).as("while g3 is draining").isEqualTo(DESIRED);
  }
}
