package com.vadelma.vault.storage.repair;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeSpace;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.Placement;
import com.vadelma.vault.storage.nodes.StorageNode;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * One provider's space, by the latest reports of the nodes that can take new extents.
 *
 * @param usedBytes by all shards; 0 if the nodes cannot tell
 * @param spareRatio the usable spare bytes per used byte; infinite if the nodes cannot tell
 * @param incomingBytes what draining nodes hold, and will move to the others
 * @param expansion the stored bytes of a new array per byte before parity
 */
public record ProviderSpace(
    double usedBytes, double spareRatio, double incomingBytes, double expansion) {
  public static ProviderSpace measure(NodeTable table, int provider) {
    var spaces = new LinkedHashMap<StorageMember, NodeSpace>();
    double incomingBytes = 0;
    for (StorageNode node : table.getNodes(provider)) {
      NodeSpace space = getPlausibleSpace(node, table.getNodes(provider));
      if (!node.isEligible()) {
        incomingBytes += (double) space.usedBytes();
      } else if (node.isReachable()) {
        spaces.put(node.getMember(), space);
      }
    }
    List<StorageMember> activeNodes = table.getMembership().listActiveNodes(provider);
    int width = Placement.computeWidth(activeNodes);
    int nodeCount = activeNodes.getFirst().kind().getReplicaCount(width);
    // A new leader has yet to hear from some nodes, or to find them unreachable.
    if (table.getNodes(provider).stream()
        .anyMatch(node -> spaces.containsKey(node.getMember()) && !node.hasReplied())) {
      return new ProviderSpace(0, Double.POSITIVE_INFINITY, 0, (double) nodeCount / width);
    }
    return new ProviderSpace(
        spaces.values().stream().mapToDouble(NodeSpace::usedBytes).sum(),
        NodeSpace.computeSpareRatio(spaces, new Redundancy(width, nodeCount)),
        incomingBytes,
        (double) nodeCount / width);
  }

  /**
   * Each piece on a native node has two of its size on others. So a node that claims more than half
   * of what the others hold is not believed, or it could have all stores refused.
   */
  private static NodeSpace getPlausibleSpace(StorageNode node, List<StorageNode> providerNodes) {
    DoubleSummaryStatistics others =
        providerNodes.stream()
            .filter(other -> !other.equals(node))
            .mapToDouble(other -> (double) other.getSpace().usedBytes())
            .filter(bytes -> bytes > 0)
            .summaryStatistics();
    boolean isLimited = node.getMember().kind() == StorageKind.NATIVE && others.getCount() >= 2;
    long maxUsedBytes = isLimited ? (long) (others.getSum() / 2) : Long.MAX_VALUE;
    NodeSpace space = node.getSpace();
    return new NodeSpace(
        Math.clamp(space.usedBytes(), 0, maxUsedBytes), Math.max(0, space.spareBytes()));
  }
}
