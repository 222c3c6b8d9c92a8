package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ratis.MemberState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** g1 starts while g0 is silent, and g3 reports that it leads. */
class TermFenceTest {
  private static final List<String> MEMBERS = List.of("g0", "g1", "g2", "g3", "g4");

  @Test
  void leaderWithARunningMajorityExcludesTheSilentGateway() {
    assertThat(findPossibleLeaders(Role.FOLLOWER)).isEmpty();
  }

  @Test
  void leaderWithoutARunningMajorityMayHaveBeenDeposed() {
    assertThat(findPossibleLeaders(Role.WAITING)).containsExactly("g0");
  }

  private static Set<String> findPossibleLeaders(Role roleOfG2) {
    Map<String, MemberState> states =
        Map.of(
            "g1", createState(Role.WAITING),
            "g2", createState(roleOfG2),
            "g3", createState(Role.LEADER),
            "g4", createState(Role.FOLLOWER));
    return new TermFence("g1").findPossibleLeaders(states, Set.copyOf(MEMBERS));
  }

  private static MemberState createState(Role role) {
    String leader = role == Role.WAITING ? null : "g3";
    return new MemberState(
        true, role, 1, 1, 5, 5, 5, leader, MEMBERS, List.of(), true, false, 0, -1);
  }
}
