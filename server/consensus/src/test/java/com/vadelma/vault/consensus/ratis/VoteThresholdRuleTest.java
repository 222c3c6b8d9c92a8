package com.vadelma.vault.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/** The peers for which g0 waits, with members g0, g1 and g2, while g3 does not answer. */
class VoteThresholdRuleTest {
  private static final MemberState LATEST = createState(10, 0);

  @Test
  void membersWithALogSuffice() {
    assertThat(findAwaitedPeers(createState(5, 0))).isEmpty();
  }

  @Test
  void laggingMemberWhoseThresholdAnotherMemberHoldsSuffices() {
    assertThat(findAwaitedPeers(createState(5, 10))).isEmpty();
  }

  @Test
  void memberWithoutALogRequiresAllGateways() {
    assertThat(findAwaitedPeers(MemberState.EMPTY)).containsExactly("g3");
  }

  @Test
  void memberWhoseThresholdIsAboveEveryKnownLogRequiresAllGateways() {
    assertThat(findAwaitedPeers(createState(5, 11))).containsExactly("g3");
  }

  @Test
  void fourOfFiveMembersWithALogSuffice() {
    assertThat(findAwaitedPeersOfFive(false)).isEmpty();
  }

  /** Three members with a log are a majority, so plain Raft would elect a leader. */
  @Test
  @ExpectedFailure(issue = "N-five-replicas-wait", message = "the peers that g0 awaits")
  void fourOfFiveMembersSufficeIfOneHasAnEmptyDisk() {
    assertThat(findAwaitedPeersOfFive(true)).as("the peers that g0 awaits").isEmpty();
  }

  /** The members are g0 to g4, and g4 does not answer. */
  private static Set<String> findAwaitedPeersOfFive(boolean hasEmptyDisk) {
    List<String> members = List.of("g0", "g1", "g2", "g3", "g4");
    MemberState intact =
        MemberState.createWaiting(
            1, TermIndex.valueOf(1, 10), members, List.of(), TermIndex.valueOf(1, 0));
    MemberState fourthMember = hasEmptyDisk ? MemberState.EMPTY : intact;
    return VoteThreshold.findAwaitedPeers(
        "g0",
        Map.of("g0", intact, "g1", intact, "g2", intact, "g3", fourthMember),
        Set.copyOf(members));
  }

  private static Set<String> findAwaitedPeers(MemberState thirdMember) {
    return VoteThreshold.findAwaitedPeers(
        "g0",
        Map.of("g0", MemberState.EMPTY, "g1", LATEST, "g2", thirdMember),
        Set.of("g0", "g1", "g2", "g3"));
  }

  private static MemberState createState(long lastIndex, long thresholdIndex) {
    return MemberState.createWaiting(
        1,
        TermIndex.valueOf(1, lastIndex),
        List.of("g0", "g1", "g2"),
        List.of(),
        TermIndex.valueOf(1, thresholdIndex));
  }
}
