package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.directory.Extent;

/**
 * The nodes that hold one extent at one provider.
 *
 * @param stripeWidth the number of data nodes, or 1 if each node holds every share
 */
public record Layout(int stripeWidth, int[] nodeIds) {
  public static Layout of(Extent extent, int provider) {
    return new Layout(
        extent.getFormat().stripeWidths().get(provider), extent.getReplicas(provider));
  }
}
