package com.vadelma.vault.consensus.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ratis.MemberState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's answer to a status poll.
 *
 * @param isDraining whether the gateway is about to stop and takes no leadership
 * @param stoppedPeers the gateways whose port refuses this gateway's connections
 * @param groups the hosted groups, by shard
 * @param warmShards the shards whose {@code WarmState} is warm
 * @param isWarmingUp see {@code ReplicaHost#isWarmingUp}
 * @param comparison null from a host that measures no providers
 */
record PeerReport(
    long membershipVersion,
    boolean isDraining,
    Set<String> stoppedPeers,
    Map<Integer, MemberState> groups,
    Set<Integer> warmShards,
    boolean isWarmingUp,
    ServiceReport service,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ComparisonReport comparison) {
  /** Returns the members that the gateway, as the leader, has selected for the desired ones. */
  Optional<List<String>> findSubstitutedMembers(int shard) {
    return Optional.ofNullable(comparison).map(part -> part.selectedMembersByShard().get(shard));
  }

  MemberHealth getHealth(int shard) {
    return service.healthByShard().getOrDefault(shard, MemberHealth.FAULTY);
  }

  /**
   * Returns whether the gateway leads {@code shard}, and neither has nor is adding {@code name}.
   */
  boolean excludesMember(int shard, String name) {
    MemberState state = getState(shard);
    return state.role() == Role.LEADER
        && state.isConfigurationStable()
        && !state.members().contains(name)
        && !service.pendingMembersByShard().getOrDefault(shard, List.of()).contains(name);
  }

  /** Returns the greatest value if the term is unknown. */
  long getStartTerm(int shard) {
    return service.startTermsByShard().getOrDefault(shard, Long.MAX_VALUE);
  }

  boolean isWarm(int shard) {
    return warmShards.contains(shard);
  }

  MemberState getState(int shard) {
    return groups.getOrDefault(shard, MemberState.EMPTY);
  }

  /** Returns the peers whose membership may name further gateways to ask. */
  static List<String> listPeersWithNewerMembership(
      Map<String, PeerReport> reports, Membership membership) {
    return reports.entrySet().stream()
        .filter(report -> report.getValue().membershipVersion() > membership.version())
        .map(Map.Entry::getKey)
        .toList();
  }
}
