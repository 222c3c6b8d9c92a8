package com.vadelma.vault.directory.extents;

import java.util.List;

/**
 * The nodes of one provider that hold an extent.
 *
 * @param width the data columns of a stripe (2 or 4), or 1 for whole copies
 * @param nodeIds the node of each column: the data columns, then parity
 * @param incompleteColumns a bit for each column that did not acknowledge all its puts
 */
public record Layout(int width, List<Integer> nodeIds, int incompleteColumns) {
  public static final int MAX_WIDTH = 4;

  public Layout {
    nodeIds = List.copyOf(nodeIds);
  }
}
