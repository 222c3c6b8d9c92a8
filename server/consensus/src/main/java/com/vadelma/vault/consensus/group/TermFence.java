package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.VoteThreshold;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Shows a starting member that no silent leader can still commit an entry with an acknowledgement
 * that the member has lost. journal/vote-threshold.md has the argument. Serves one start.
 */
final class TermFence {
  private final String self;

  /** The highest term of the first sufficient reports. No lost acknowledgement has a higher one. */
  private long fencedTerm = -1;

  TermFence(String self) {
    this.self = self;
  }

  /** Returns the term in which a member refuses every leader that this fence is about. */
  long getRequiredTerm() {
    return fencedTerm + 1;
  }

  /**
   * Returns the silent gateways that may lead. Call only with {@code states} for which {@link
   * VoteThreshold#findAwaitedPeers} is empty.
   */
  Set<String> findPossibleLeaders(Map<String, MemberState> states, Set<String> gateways) {
    if (fencedTerm < 0) {
      fencedTerm = states.values().stream().mapToLong(MemberState::term).max().orElseThrow();
    }
    MemberState newest = VoteThreshold.findNewestState(states);
    if (states.values().stream()
            .anyMatch(state -> state.role() == Role.LEADER && state.term() >= fencedTerm)
        || Stream.of(newest.members(), newest.oldMembers())
            .allMatch(members -> isQuorumFenced(members, states))) {
      return Set.of();
    }
    // A leader that removes itself is in no reported configuration until the change is committed.
    Set<String> silent =
        new TreeSet<>(newest.isConfigurationStable() ? newest.members() : gateways);
    silent.addAll(newest.members());
    silent.addAll(newest.oldMembers());
    silent.removeAll(states.keySet());
    return silent;
  }

  /** Returns whether each majority of {@code members} with this member has one in a later term. */
  private boolean isQuorumFenced(List<String> members, Map<String, MemberState> states) {
    return !members.contains(self)
        || members.stream()
                .filter(
                    member ->
                        member.equals(self)
                            || states.getOrDefault(member, MemberState.UNKNOWN).term()
                                <= fencedTerm)
                .count()
            <= members.size() / 2;
  }
}
