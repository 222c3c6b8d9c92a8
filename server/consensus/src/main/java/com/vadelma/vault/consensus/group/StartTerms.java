package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ratis.MemberState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Finds the latest term in which a majority of a group may have restarted. That majority may have
 * lost entries which it committed while the remaining members were paused or cut off.
 */
final class StartTerms {
  private StartTerms() {}

  /** Counts a member without a report as starting now. Returns -1 if the others are no majority. */
  static long findMajorityTerm(
      int shard, String self, MemberState state, Map<String, PeerReport> reports) {
    if (!state.isLogKnown()) {
      return Long.MAX_VALUE;
    }
    long term = -1;
    for (List<String> members : List.of(state.members(), state.oldMembers())) {
      long majorityTerm =
          members.stream()
              .filter(member -> !member.equals(self))
              .map(reports::get)
              .map(report -> report == null ? Long.MAX_VALUE : report.getStartTerm(shard))
              .sorted(Comparator.reverseOrder())
              .skip(members.size() / 2)
              .findFirst()
              .orElse(-1L);
      term = Math.max(term, majorityTerm);
    }
    return term;
  }
}
