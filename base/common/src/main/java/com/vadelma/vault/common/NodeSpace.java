package com.vadelma.vault.common;

import java.util.Arrays;
import java.util.List;

/** The bytes that a storage node's shares take, and how many more they may take. */
public record NodeSpace(long usedBytes, long spareBytes) {
  /**
   * Returns the ratio of usable spare bytes to used bytes at a provider with {@code nodes}, or
   * infinity if they report none or are fewer than {@code writeQuorum}.
   */
  public static double computeSpareRatio(List<NodeSpace> nodes, int writeQuorum) {
    double usedBytes = nodes.stream().mapToDouble(NodeSpace::usedBytes).sum();
    if (usedBytes <= 0 || nodes.size() < writeQuorum) {
      return Double.POSITIVE_INFINITY;
    }
    long[] spareBytes = nodes.stream().mapToLong(NodeSpace::spareBytes).sorted().toArray();
    // Caps each node at the least spare space of the emptiest quorum, which a batch needs.
    long usableBytes = spareBytes[spareBytes.length - writeQuorum];
    return Arrays.stream(spareBytes).mapToDouble(bytes -> Math.min(usableBytes, bytes)).sum()
        / usedBytes;
  }
}
