package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Compares the state that events maintain with a scan of the directory, and throws on a difference.
 * Its time grows with the shard, so only checkers call it.
 */
public record InventoryAudit(
    PageTable pages, StorageNodes nodes, Inventory inventory, Repairer repairer) {

  /** Skips the values that a scan in slices is still updating. */
  public void checkMaintainedState() {
    pages.getTotals().checkAgainst(pages.getExtents());
    if (inventory.index.isLoaded()) {
      checkIndex();
      checkRepairQueues();
    }
    if (inventory.redundancy.isUpToDate()) {
      checkBacklog();
    }
  }

  private void checkIndex() {
    CopyIndex index = inventory.index;
    checkEqual("the indexed extent count", index.getExtentCount(), pages.getExtents().size());
    checkEqual(
        "the list of open extents",
        List.copyOf(index.getOpenExtents()),
        pages.getExtents().stream().filter(InventoryAudit::isOpen).toList());
    var extentCounts = new Int2IntOpenHashMap();
    for (ExtentPart part : listParts()) {
      IntList nodeIds = IntList.of(part.extent.getReplicas(part.provider));
      nodeIds.forEach(id -> extentCounts.addTo(id, 1));
      checkEqual(
          "the node list of a part",
          part.copies.stream().map(copy -> copy.nodeId).toList(),
          nodeIds);
    }
    for (StorageNode node : nodes.getNodes()) {
      checkEqual(
          "the extent count of a node",
          inventory.countExtentsOn(node),
          extentCounts.get(node.getId()));
    }
  }

  private void checkRepairQueues() {
    int[] queuedCounts = new int[Membership.PROVIDER_COUNT];
    for (ExtentPart part : listParts()) {
      boolean needsRepair = part.lacksCopy && !isOpen(part.extent);
      boolean isQueued = repairer.getQueue(part.provider).containsPart(part);
      checkEqual(
          "whether a part is queued", isQueued, needsRepair && !repairer.isUnderRepair(part));
      queuedCounts[part.provider] += isQueued ? 1 : 0;
    }
    for (int provider = 0; provider < queuedCounts.length; provider++) {
      checkEqual(
          "the size of a repair queue", repairer.getQueue(provider).size(), queuedCounts[provider]);
    }
  }

  private void checkBacklog() {
    List<ExtentPart> parts = listParts();
    for (ExtentPart part : parts) {
      checkEqual("lacksCopy", part.lacksCopy, inventory.redundancy.lacksCopy(part));
    }
    checkEqual(
        "the repair backlog",
        (long) inventory.redundancy.countBacklog(),
        parts.stream()
            .filter(part -> part.lacksCopy)
            .map(part -> part.extent)
            .filter(extent -> extent.getWrittenSlotCount() > 0 || extent.getPageCount() > 0)
            .distinct()
            .count());
  }

  private List<ExtentPart> listParts() {
    return pages.getExtents().stream()
        .flatMap(extent -> inventory.index.getParts(extent.getNumber()).stream())
        .toList();
  }

  private static boolean isOpen(Extent extent) {
    return extent.getState() == Extent.State.OPEN;
  }

  private static void checkEqual(String name, Object maintained, Object scanned) {
    if (!maintained.equals(scanned)) {
      throw new IllegalStateException(
          "%s is %s, but a scan gives %s".formatted(name, maintained, scanned));
    }
  }
}
