package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.ZoneLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's zone is the first letter of its name. */
class MemberPlannerTest {
  private static final List<String> NAMES =
      List.of("a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3", "d1");
  private static final ZoneLayout ZONES =
      new ZoneLayout(
          NAMES.stream()
              .map(name -> new GatewayMember(name, "host", 0, 0, 0, false, name.substring(0, 1)))
              .toList());

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void everyMoveEndsAndGivesNoZoneAMajorityThatItLacked(int replicaCount) {
    var random = new Random(replicaCount);
    for (int round = 0; round < 3000; round++) {
      List<String> current = drawMembers(random, replicaCount);
      List<String> desired =
          Stream.generate(() -> drawMembers(random, replicaCount))
              .filter(members -> ZONES.countLargestZone(members) <= replicaCount / 2)
              .findFirst()
              .orElseThrow();
      String leader = current.getFirst();
      while (!current.containsAll(desired)) {
        // As in GroupBalancer, a leader that is leaving hands over as soon as it can.
        if (!desired.contains(leader)) {
          leader = desired.stream().filter(current::contains).findFirst().orElse(leader);
        }
        List<String> next =
            new MemberPlanner(ZONES, replicaCount, leader, _ -> true).planMembers(current, desired);
        assertThat(next).hasSize(replicaCount).contains(leader).isNotEqualTo(current);
        assertThat(ZONES.countLargestZone(next))
            .as("from %s to %s", current, next)
            .isLessThanOrEqualTo(Math.max(replicaCount / 2, ZONES.countLargestZone(current)));
        current = next;
      }
    }
  }

  @Test
  void stoppedMemberIsReplacedFirst() {
    var planner = new MemberPlanner(ZONES, 3, "a1", name -> !name.equals("c1"));
    assertThat(planner.planMembers(List.of("a1", "b1", "c1"), List.of("a1", "b2", "c2")))
        .containsExactly("a1", "b1", "c2");
  }

  @Test
  void stoppedMemberStaysUntilOneCanJoinWithoutGivingAZoneAMajority() {
    var planner = new MemberPlanner(ZONES, 3, "a1", name -> !name.startsWith("c"));
    assertThat(planner.planMembers(List.of("a1", "b1", "c1"), List.of("a2", "b1", "c2")))
        .containsExactly("a1", "b1", "c1");
  }

  @Test
  void withoutZonesTheFirstDesiredMemberReplacesTheFirstSurplusOne() {
    var planner = new MemberPlanner(new ZoneLayout(List.of()), 3, "a1", _ -> true);
    assertThat(planner.planMembers(List.of("a1", "b1", "c1"), List.of("a2", "a3", "a1")))
        .containsExactly("a1", "c1", "a2");
  }

  private static List<String> drawMembers(Random random, int count) {
    var names = new ArrayList<>(NAMES);
    Collections.shuffle(names, random);
    return names.subList(0, count);
  }
}
