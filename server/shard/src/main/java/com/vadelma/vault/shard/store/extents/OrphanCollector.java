package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.Comparator;
import java.util.List;

/**
 * Deletes the data extents that a node lists and should not hold: released ones whose deletion it
 * missed or that came back with an old disk, and copies that have moved to another node.
 */
public final class OrphanCollector {
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Repairer repairer;
  private final DirectoryBackup backup;

  public OrphanCollector(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Repairer repairer,
      DirectoryBackup backup) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.repairer = repairer;
    this.backup = backup;
  }

  public void deleteOrphans(StorageNode node, Inventory.Listing listing) {
    List<ItemId> orphans =
        listing.shareCounts().keySet().stream()
            .filter(id -> id.kind() == ItemId.KIND_DATA && isOrphan(node, id))
            .sorted(Comparator.comparingLong(ItemId::sequence))
            .toList();
    if (!orphans.isEmpty()) {
      // Waits for the barrier, so that a deposed leader does not act on outdated replica sets.
      context.barrier.addWaiter(
          () -> backup.awaitBackup(() -> deleteRemainingOrphans(node, orphans)));
    }
  }

  /**
   * Deletes the {@code candidates} that are still orphans. While the deletion waited, repair may
   * have made {@code node} a replica again.
   */
  private void deleteRemainingOrphans(StorageNode node, List<ItemId> candidates) {
    List<Label> labels =
        candidates.stream()
            .filter(id -> isOrphan(node, id))
            .map(id -> keys.computeExtentLabel(node.getProvider(), id))
            .toList();
    if (!labels.isEmpty()) {
      nodes.sendRequest(node, new Request.Delete(labels), _ -> {});
    }
  }

  private boolean isOrphan(StorageNode node, ItemId id) {
    Extent extent = context.pages.findExtent(id.sequence());
    if (extent == null) {
      return id.sequence() < context.pages.getNextExtentNumber();
    }
    return !nodes.findNodes(extent.getReplicas(node.getProvider())).contains(node)
        && repairer.isFullyReplicated(extent, node.getProvider());
  }
}
