package com.vadelma.vault.consensus.group;

import com.vadelma.vault.common.ZoneLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans the next configuration of a group on the way to its desired members.
 *
 * @param isRunning whether a gateway's member of the group runs
 */
record MemberPlanner(
    ZoneLayout zones, int replicaCount, String leader, Predicate<String> isRunning) {
  /**
   * Returns {@code current} with at most one member added and one removed, never the leader. No
   * zone gets more members than the largest zone of {@code current} or of {@code desired} has. Raft
   * passes through the joint configuration of both lists, which survives whatever each of them
   * survives.
   */
  List<String> planMembers(List<String> current, List<String> desired) {
    int maxZoneCount = Math.max(zones.countLargestZone(current), zones.countLargestZone(desired));
    List<List<String>> enlarged =
        desired.stream()
            .filter(peer -> !current.contains(peer) && isRunning.test(peer))
            .map(peer -> Stream.concat(current.stream(), Stream.of(peer)).toList())
            .toList();
    return (enlarged.isEmpty() ? List.of(current) : enlarged)
        .stream()
            .flatMap(members -> listRemovals(members, desired).stream())
            .filter(members -> zones.countLargestZone(members) <= maxZoneCount)
            .min(
                Comparator.comparingLong(this::countStoppedMembers)
                    .thenComparingInt(zones::countLargestZone))
            .orElse(current);
  }

  /** Returns each way to remove one surplus member, or {@code members} if there is none. */
  private List<List<String>> listRemovals(List<String> members, List<String> desired) {
    List<List<String>> results = new ArrayList<>();
    for (String removed : members) {
      if (members.size() > replicaCount && !desired.contains(removed) && !removed.equals(leader)) {
        results.add(members.stream().filter(peer -> !peer.equals(removed)).toList());
      }
    }
    return results.isEmpty() ? List.of(members) : results;
  }

  private long countStoppedMembers(List<String> members) {
    return members.stream().filter(isRunning.negate()).count();
  }
}
