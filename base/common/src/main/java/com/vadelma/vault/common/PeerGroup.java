package com.vadelma.vault.common;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The nodes of one operator and kind that are not draining. An extent is stored within one group.
 * Placement, the admission of writes and the operator's reports all take their rules from here.
 */
public record PeerGroup(List<StorageMember> nodes) {
  /**
   * Returns the groups of {@code activeNodes} that may take new extents: those with a node for each
   * copy, and among them those that lack the fewest machines.
   */
  public static List<PeerGroup> listEligibleGroups(List<StorageMember> activeNodes) {
    List<PeerGroup> groups = listCompleteGroups(activeNodes);
    int minMissingCount =
        groups.stream().mapToInt(group -> group.countMissingMachines(1)).min().orElse(0);
    return groups.stream()
        .filter(group -> group.countMissingMachines(1) == minMissingCount)
        .toList();
  }

  /**
   * Returns the groups of {@code activeNodes} with a node for each copy, which may hold extents.
   */
  public static List<PeerGroup> listCompleteGroups(List<StorageMember> activeNodes) {
    return activeNodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> List.of(node.operator(), node.kind()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(PeerGroup::new)
        .filter(group -> group.nodes.size() >= group.getRedundancy(1).nodeCount())
        .toList();
  }

  /** Returns the nodes of {@link #listEligibleGroups}. */
  public static List<StorageMember> listEligibleNodes(List<StorageMember> activeNodes) {
    return listEligibleGroups(activeNodes).stream().flatMap(group -> group.nodes.stream()).toList();
  }

  /**
   * Returns whether the nodes that meet {@code condition} can be a write quorum. An extent takes a
   * second node of a machine only for each machine that the group lacks.
   */
  public boolean hasWriteQuorum(int width, Predicate<StorageMember> condition) {
    List<StorageMember> matchingNodes = nodes.stream().filter(condition).toList();
    return Math.min(
            matchingNodes.size(), countMachines(matchingNodes) + countMissingMachines(width))
        >= getRedundancy(width).getWriteQuorum();
  }

  StorageKind getKind() {
    return nodes.getFirst().kind();
  }

  private Redundancy getRedundancy(int width) {
    return new Redundancy(width, getKind().getReplicaCount(width));
  }

  /** Returns how many more machines the group needs to keep the pieces for {@code width} apart. */
  int countMissingMachines(int width) {
    return Math.max(0, getRedundancy(width).nodeCount() - countMachines(nodes));
  }

  static int countMachines(List<StorageMember> nodes) {
    return (int) nodes.stream().map(StorageMember::machine).distinct().count();
  }
}
