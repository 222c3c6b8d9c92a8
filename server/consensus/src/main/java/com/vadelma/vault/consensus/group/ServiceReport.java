package com.vadelma.vault.consensus.group;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The part of a {@link PeerReport} about the members that the gateway runs.
 *
 * @param pendingMembersByShard the target of each change of members that the gateway runs as leader
 * @param startTermsByShard see {@code GroupMember#getStartTerm}
 * @param unroutableGateways see {@code ReplicaHost#getUnroutableGateways}
 */
record ServiceReport(
    Map<Integer, MemberHealth> healthByShard,
    Map<Integer, List<String>> pendingMembersByShard,
    Map<Integer, Long> startTermsByShard,
    Set<String> unroutableGateways) {}
