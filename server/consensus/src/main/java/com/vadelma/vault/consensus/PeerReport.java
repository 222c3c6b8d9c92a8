package com.vadelma.vault.consensus;

import java.util.Map;
import java.util.Objects;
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

  PeerReport {
    // A gateway of release 0.1.0 reports no access, and must still be able to take a leadership.
    providerAccess = Objects.requireNonNullElse(providerAccess, ProviderAccess.CONNECTED);
  }

  MemberState getState(int shard) {
    return groups.getOrDefault(shard, MemberState.EMPTY);
  }
}
