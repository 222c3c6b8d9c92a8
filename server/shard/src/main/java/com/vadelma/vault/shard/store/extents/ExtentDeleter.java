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
   * Returns whether pages must wait for a deletion. If they took the rest of the reserve, the
   * backup could not be written, and nothing could be deleted again.
   */
  public boolean blocksWrites() {
    return pendingCount > 0 && nodes.isSpaceLow();
  }

  /** A copy that this misses is found by a later listing. */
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
