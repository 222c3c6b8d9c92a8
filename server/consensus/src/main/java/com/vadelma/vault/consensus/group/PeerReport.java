package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ProviderAccess;
import com.vadelma.vault.consensus.ratis.MemberState;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's answer to a status poll.
 *
 * @param isDraining whether the gateway is about to stop and takes no leadership
 * @param stoppedPeers the gateways whose port refuses this gateway's connections
 * @param groups the hosted groups, by shard
 * @param warmShards the shards whose {@code WarmState} is warm; null from release 0.2.0
 * @param isWarmingUp see {@code ReplicaHost#isWarmingUp}
 * @param providerRoundTripMillis see {@code ReplicaHost#getProviderRoundTripMillis}
 */
record PeerReport(
    long membershipVersion,
    boolean isDraining,
    ProviderAccess providerAccess,
    Set<String> stoppedPeers,
    Map<Integer, MemberState> groups,
    @Nullable Set<Integer> warmShards,
    boolean isWarmingUp,
    long providerRoundTripMillis) {
  boolean acceptsWarmUpdates() {
    return warmShards != null;
  }

  boolean isWarm(int shard) {
    return warmShards != null && warmShards.contains(shard);
  }

  MemberState getState(int shard) {
    return groups.getOrDefault(shard, MemberState.EMPTY);
  }
}
