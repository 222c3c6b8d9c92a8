package com.vadelma.vault.common;

import com.vadelma.vault.common.Membership.StorageMember;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The bytes that a storage node's shares take, and how many more they may take. */
public record NodeSpace(long usedBytes, long spareBytes) {
  /**
   * Returns the ratio of usable spare bytes to used bytes at a provider with {@code nodes}, or
   * infinity if they report none or lack a write quorum. The nodes of a machine count together.
   */
  public static double computeSpareRatio(
      Map<StorageMember, NodeSpace> nodes, Redundancy redundancy) {
    double usedBytes = nodes.values().stream().mapToDouble(NodeSpace::usedBytes).sum();
    long[] spareBytes =
        redundancy.sumByFailureDomain(
            List.copyOf(nodes.keySet()),
            node -> Objects.requireNonNull(nodes.get(node)).spareBytes());
    int writeQuorum = redundancy.getWriteQuorum();
    if (usedBytes <= 0 || spareBytes.length < writeQuorum) {
      return Double.POSITIVE_INFINITY;
    }
    Arrays.sort(spareBytes);
    // Caps each machine at the least spare space of the emptiest quorum, which a batch needs.
    long usableBytes = spareBytes[spareBytes.length - writeQuorum];
    return Arrays.stream(spareBytes).mapToDouble(bytes -> Math.min(usableBytes, bytes)).sum()
        / usedBytes;
  }
}
