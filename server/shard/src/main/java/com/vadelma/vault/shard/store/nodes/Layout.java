package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The nodes that hold one extent at one provider.
 *
 * @param stripeWidth the number of data nodes, or 1 if each node holds a piece of every share
 * @param nodeIds with stripes, by column: the data nodes and then the two parity nodes
 * @param formatVersion that of {@link ExtentFormat}
 */
public record Layout(int stripeWidth, int[] nodeIds, int formatVersion) {
  public static Layout of(Extent extent, int provider) {
    ExtentFormat format = extent.getFormat();
    return new Layout(
        format.stripeWidths().get(provider), extent.getReplicas(provider), format.version());
  }

  public boolean isStriped() {
    return stripeWidth > 1;
  }

  /** Returns the index of {@code node} in {@link #nodeIds}, or -1. */
  public int findColumn(StorageNode node) {
    return IntArrayList.wrap(nodeIds).indexOf(node.getId());
  }
}
