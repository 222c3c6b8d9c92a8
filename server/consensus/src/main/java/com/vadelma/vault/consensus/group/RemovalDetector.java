package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.StateMachineDriver;
import java.util.Map;
import java.util.Optional;

/** Decides whether a group has removed this gateway's member, which may then delete its files. */
record RemovalDetector(ConsensusConfig config, int shard, StateMachineDriver driver) {
  /**
   * Returns the state of a leader that shows the removal.
   *
   * @param lastLogTerm the term of this member's last entry, or 0 if it has none
   */
  Optional<MemberState> findRemoval(Map<String, PeerReport> reports, long lastLogTerm) {
    long version = config.membership().get().version();
    String self = config.gatewayName();
    boolean isDesired = config.getDesiredMembers(shard).contains(self);
    // A desired member that a substitute replaces deletes its log, which would otherwise outlast
    // the erasure deadline, and then waits with an empty one.
    if (isDesired && lastLogTerm == 0) {
      return Optional.empty();
    }
    return reports.values().stream()
        .filter(
            report ->
                !report
                    .findSubstitutedMembers(shard)
                    .map(names -> names.contains(self))
                    .orElse(isDesired))
        .filter(report -> report.membershipVersion() >= version)
        .filter(report -> report.excludesMember(shard, self))
        .map(report -> report.getState(shard))
        .filter(state -> state.term() >= lastLogTerm)
        .filter(state -> state.commitIndex() >= driver.getSubmittedIndex())
        .findAny();
  }
}
