package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.NodeSpace;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Estimates the providers' space from their nodes' reports. The bytes that a drain or a narrower
 * layout will add to the remaining nodes count as used.
 */
record ProviderSpace(LeaderContext context, StorageNodes nodes) {
  private static final int MAX_SAMPLED_EXTENTS = 32;

  /** Returns the lowest ratio of spare to used bytes among the providers that report them. */
  double computeSpareRatio() {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .mapToDouble(this::computeSpareRatio)
        .min()
        .orElseThrow();
  }

  private double computeSpareRatio(int provider) {
    List<StorageNode> targets = listTargets(provider);
    double usedBytes = targets.stream().mapToDouble(StorageNode::getUsedBytes).sum();
    double growth = estimateLayoutGrowth(provider);
    long maxSpareBytes =
        computeMaxSpareBytes(
            targets, usedBytes * (growth - 1) + estimateDrainedBytes(provider, targets, growth));
    var spaces = new LinkedHashMap<Membership.StorageMember, NodeSpace>();
    for (StorageNode node : targets) {
      long spareBytes = Math.min(node.getSpareBytes(), maxSpareBytes);
      double addedBytes = (double) node.getSpareBytes() - (double) spareBytes;
      spaces.put(
          node.getMember(),
          new NodeSpace((long) ((double) node.getUsedBytes() + addedBytes), spareBytes));
    }
    return NodeSpace.computeSpareRatio(spaces, nodes.getRedundancy(provider));
  }

  /**
   * Returns the bytes that the draining nodes' shares will take at {@code targets}. Peers copy an
   * extent in its present layout, whereas other targets receive it in the layout of new extents.
   */
  private double estimateDrainedBytes(int provider, List<StorageNode> targets, double growth) {
    List<StorageNode> sources =
        nodes.getNodes(provider).stream().filter(node -> node.getMember().draining()).toList();
    List<Membership.StorageMember> members = sources.stream().map(StorageNode::getMember).toList();
    boolean hasPeer =
        targets.stream().anyMatch(node -> members.stream().anyMatch(node.getMember()::isPeerOf));
    double factor =
        hasPeer
            ? growth
            : getExpansion(nodes.getRedundancy(provider))
                / getExpansion(Redundancy.forStripes(members));
    return factor
        * sources.stream()
            .filter(StorageNode::isReachable)
            .mapToDouble(StorageNode::getUsedBytes)
            .sum();
  }

  /**
   * Returns the most spare bytes of any node once the emptiest have received {@code incomingBytes}.
   */
  private static long computeMaxSpareBytes(List<StorageNode> targets, double incomingBytes) {
    if (incomingBytes <= 0) {
      return Long.MAX_VALUE;
    }
    long[] spareBytes = targets.stream().mapToLong(StorageNode::getSpareBytes).sorted().toArray();
    double remainingBytes = -incomingBytes;
    double maxSpareBytes = 0;
    for (int count = 1; count <= spareBytes.length; count++) {
      remainingBytes += (double) spareBytes[spareBytes.length - count];
      maxSpareBytes = Math.max(maxSpareBytes, remainingBytes / count);
    }
    return (long) maxSpareBytes;
  }

  /** Returns the factor by which the data extents grow in the layout of new ones; at least 1. */
  private double estimateLayoutGrowth(int provider) {
    List<Extent> extents = context.pages.getDataExtents();
    double expansion = getExpansion(nodes.getRedundancy(provider));
    double presentPieceCount = 0;
    double futurePieceCount = 0;
    for (int index = 0;
        index < extents.size();
        index += Math.ceilDiv(extents.size(), MAX_SAMPLED_EXTENTS)) {
      Extent extent = extents.get(index);
      presentPieceCount +=
          extent.getWrittenSlotCount()
              * getExpansion(nodes.getRedundancy(Layout.of(extent, provider)));
      futurePieceCount += extent.getWrittenSlotCount() * expansion;
    }
    return futurePieceCount > presentPieceCount ? futurePieceCount / presentPieceCount : 1;
  }

  /** Returns the slots by which each shard may grow if all have equal parts of the spare space. */
  double computeSpareSlotsPerShard() {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToDouble(this::computeSpareSlots)
            .min()
            .orElseThrow()
        / nodes.getShardCount();
  }

  private double computeSpareSlots(int provider) {
    double usedBytes = listTargets(provider).stream().mapToDouble(StorageNode::getUsedBytes).sum();
    return computeSpareRatio(provider)
        * Math.max(1, usedBytes)
        / getExpansion(nodes.getRedundancy(provider))
        / context.settings.pageBytes();
  }

  private List<StorageNode> listTargets(int provider) {
    return nodes.getNodes(provider).stream()
        .filter(node -> node.isReachable() && node.isVerified() && node.isEligible())
        .toList();
  }

  private static double getExpansion(Redundancy redundancy) {
    return (double) redundancy.nodeCount() / redundancy.width();
  }
}
