package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Deletes released extents at the providers, once the backup no longer refers to them. */
public final class ExtentDeleter {
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final DirectoryBackup backup;
  private final List<Extent> dueExtents = new ArrayList<>();
  private int pendingCount;

  /** When the last deletion left, or the first of the pending extents was released. */
  private long progressNanos;

  public ExtentDeleter(
      LeaderContext context, StorageNodes nodes, ShardKeys keys, DirectoryBackup backup) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.backup = backup;
  }

  public void onExtentReleased(Extent extent) {
    context.addCount(ShardMetrics.Counter.EXTENTS_DELETED, 1);
    if (pendingCount++ == 0) {
      progressNanos = context.nanoTime();
    }
    backup.awaitProvenBackup(
        () -> {
          if (dueExtents.isEmpty()) {
            context.execute(this::deleteDueExtents);
          }
          dueExtents.add(extent);
        });
  }

  /**
   * Returns whether writes must wait for a deletion, because it is overdue or space is low. If they
   * used up the nodes' reserve, the backup could not be written, and no extent could be deleted
   * again.
   */
  public boolean blocksWrites() {
    return isOverdue() || (pendingCount > 0 && nodes.isSpaceLow());
  }

  /**
   * Returns whether deletions have waited long for the backup. Writes must then wait too, or a
   * provider that fails only the backup would fill the others' disks.
   */
  public boolean isOverdue() {
    return pendingCount > 0 && context.nanoTime() - progressNanos > OVERDUE_NANOS;
  }

  /**
   * Sends each node one deletion. {@link OrphanCollector} later deletes any copy that this misses.
   */
  private void deleteDueExtents() {
    var labelsByNode = new LinkedHashMap<StorageNode, List<Label>>();
    for (Extent extent : dueExtents) {
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        Label label = keys.computeExtentLabel(provider, extent);
        nodes
            .findNodes(extent.getReplicas(provider))
            .forEach(node -> labelsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(label));
      }
    }
    pendingCount -= dueExtents.size();
    progressNanos = context.nanoTime();
    dueExtents.clear();
    labelsByNode.forEach(
        (node, labels) -> nodes.sendRequest(node, new Request.Delete(labels), _ -> {}));
  }
}
