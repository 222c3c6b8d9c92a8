package com.vadelma.vault.consensus;

import java.util.Map;
import java.util.Set;

/**
 * A gateway's answer to a status poll.
 *
 * @param isDraining whether the gateway is about to stop and takes no leadership
 * @param stoppedPeers the gateways whose port refuses this gateway's connections
 * @param groups the hosted groups, by shard
 */
record PeerReport(
    long membershipVersion,
    boolean isDraining,
    ProviderAccess providerAccess,
    Set<String> stoppedPeers,
    Map<Integer, MemberState> groups) {

  MemberState getState(int shard) {
    return groups.getOrDefault(shard, MemberState.EMPTY);
  }
}
