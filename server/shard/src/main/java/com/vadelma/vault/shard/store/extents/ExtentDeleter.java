package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.List;

/** Deletes released extents at the providers, once the backup no longer refers to them. */
public final class ExtentDeleter {
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final DirectoryBackup backup;
  private int pendingCount;

  public ExtentDeleter(
      LeaderContext context, StorageNodes nodes, ShardKeys keys, DirectoryBackup backup) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.backup = backup;
  }

  public void onExtentReleased(Extent extent) {
    context.addCount(ShardMetrics.Counter.EXTENTS_DELETED, 1);
    pendingCount++;
    backup.awaitBackup(() -> deleteExtent(extent));
  }

  /**
   * Returns whether rounds must wait for a deletion because space is low. If they used up the
   * nodes' reserve, the backup could not be written, and no extent could be deleted again.
   */
  public boolean blocksWrites() {
    return pendingCount > 0 && nodes.isSpaceLow();
  }

  /** Sends the deletion once. {@link OrphanCollector} later deletes any copy that this misses. */
  private void deleteExtent(Extent extent) {
    pendingCount--;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      var delete = new Request.Delete(List.of(keys.computeExtentLabel(provider, extent)));
      nodes
          .findNodes(extent.getReplicas(provider))
          .forEach(node -> nodes.sendRequest(node, delete, _ -> {}));
    }
  }
}
