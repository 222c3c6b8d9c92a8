package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.protocol.ShareCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The members among the nodes of a layout, and the rules by which repair may replace one.
 *
 * <p>Redundancy counts machines. A layout needs another machine for each node, so that it survives
 * the loss of any two. Whole copies at an operator with fewer machines need all of those.
 */
public final class ReplicaSet {
  private final Layout layout;
  private final ShareCode code;
  private final List<StorageNode> members;
  private final int requiredNodeCount;

  public ReplicaSet(StorageNodes nodes, Layout layout) {
    this.layout = layout;
    code = nodes.getCode(layout);
    members = nodes.findNodes(layout.nodeIds());
    requiredNodeCount = nodes.getRedundancy(layout).nodeCount();
  }

  /** Returns whether the layout names fewer nodes than their kind requires. */
  public boolean lacksNode() {
    return layout.nodeIds().length < requiredNodeCount;
  }

  /**
   * Returns whether the layout has too few nodes or machines, even if all its copies are intact.
   */
  public boolean lacksRedundancy() {
    return lacksNode() || lacksMachine();
  }

  /** Returns whether the members are on fewer machines than the layout needs. */
  private boolean lacksMachine() {
    return lacksMachine(collectMachines(members));
  }

  private boolean lacksMachine(Set<String> machines) {
    return machines.size() < layout.nodeIds().length
        && (layout.isStriped() || machines.size() < collectMachines(listActivePeers()).size());
  }

  /** Returns whether {@code node} shares its machine with a member, and one of them must move. */
  public boolean isColocated(StorageNode node) {
    return lacksMachine()
        && collectMachines(listOtherMembers(layout.findColumn(node)))
            .contains(node.member.machine());
  }

  /** Returns the members without the one in {@code column}. */
  public List<StorageNode> listOtherMembers(int column) {
    return members.stream().filter(node -> node.getId() != layout.nodeIds()[column]).toList();
  }

  /** Returns the nodes that may take over {@code column}, whether they are healthy or not. */
  public List<StorageNode> listSpares(int column) {
    List<StorageNode> others = listOtherMembers(column);
    Set<String> machines = collectMachines(others);
    Set<String> excludedMachines = lacksMachine(machines) ? machines : Set.of();
    return listActivePeers().stream()
        .filter(node -> node.member.kind() == StorageKind.NATIVE && !members.contains(node))
        .filter(node -> !excludedMachines.contains(node.member.machine()))
        .filter(
            node ->
                others.stream().allMatch(other -> code.canShareExtent(other.getId(), node.getId())))
        .toList();
  }

  /** Returns the nodes that do not drain and may share an extent with the members. */
  private List<StorageNode> listActivePeers() {
    if (members.isEmpty()) {
      return List.of();
    }
    StorageNode first = members.getFirst();
    return first.providerNodes.stream()
        .filter(node -> !node.member.draining() && node.member.isPeerOf(first.member))
        .toList();
  }

  private static Set<String> collectMachines(List<StorageNode> nodes) {
    var machines = new HashSet<String>();
    nodes.forEach(node -> machines.add(node.member.machine()));
    return machines;
  }
}
