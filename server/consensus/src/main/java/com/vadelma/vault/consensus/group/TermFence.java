package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.VoteThreshold;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Shows a starting member that no silent leader can still commit an entry with an acknowledgement
 * that the member has lost. journal/vote-threshold.md has the argument. Serves one start.
 */
final class TermFence {
  /** Exceeds the number of elections that only a silent gateway and lost disks can know of. */
  private static final long HIDDEN_TERM_GAP = 1_000_000;

  private final String self;

  /** The highest term of the first sufficient reports. */
  private long fencedTerm = -1;

  TermFence(String self) {
    this.self = self;
  }

  /** Returns the term in which a member refuses every leader that this fence is about. */
  long getRequiredTerm() {
    return fencedTerm + HIDDEN_TERM_GAP;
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
    if (isQuorumFenced(states, state -> state.term() >= getRequiredTerm())
        || states.values().stream().anyMatch(state -> isCurrentLeader(state, states))) {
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

  /** A deposed leader reports its role too, but has no majority that runs in its term. */
  private boolean isCurrentLeader(MemberState leader, Map<String, MemberState> states) {
    return leader.role() == Role.LEADER
        && leader.term() >= fencedTerm
        && isQuorumFenced(
            states, state -> state.role() != Role.WAITING && state.term() == leader.term());
  }

  /** Returns whether each majority with this member has another that passes {@code isFenced}. */
  private boolean isQuorumFenced(Map<String, MemberState> states, Predicate<MemberState> isFenced) {
    MemberState newest = VoteThreshold.findNewestState(states);
    Predicate<String> isUnfenced =
        member ->
            member.equals(self) || !isFenced.test(states.getOrDefault(member, MemberState.UNKNOWN));
    return Stream.of(newest.members(), newest.oldMembers())
        .filter(members -> members.contains(self))
        .allMatch(members -> members.stream().filter(isUnfenced).count() <= members.size() / 2);
  }

  /** Returns the highest term of a waiting member, or 0 if {@code state} names a leader. */
  static long findAnnouncedTerm(int shard, MemberState state, Map<String, PeerReport> reports) {
    return reports.values().stream()
        .map(report -> report.getState(shard))
        .filter(peer -> state.leader() == null && peer.role() == Role.WAITING)
        .mapToLong(MemberState::term)
        .max()
        .orElse(0);
  }
}
