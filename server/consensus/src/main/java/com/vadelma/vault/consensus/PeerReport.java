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
    // Defaults to CONNECTED, so that a gateway of release 0.1.0, which reports no access, can still
    // take a leadership.
    providerAccess = Objects.requireNonNullElse(providerAccess, ProviderAccess.CONNECTED);
  }

  MemberState getState(int shard) {
    return groups.getOrDefault(shard, MemberState.EMPTY);
  }
}
