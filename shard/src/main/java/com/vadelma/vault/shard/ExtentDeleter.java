package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Request;
import java.util.List;

/** Deletes released extents at the providers, once the backup no longer refers to them. */
final class ExtentDeleter {
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final BackupWriter backup;
  private int pendingCount;

  ExtentDeleter(LeaderContext context, StorageNodes nodes, ShardKeys keys, BackupWriter backup) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.backup = backup;
  }

  void onExtentReleased(Extent extent) {
    context.addCount(ShardMetrics.Counter.EXTENTS_DELETED, 1);
    pendingCount++;
    backup.awaitBackup(() -> deleteExtent(extent));
  }

  /**
   * Returns whether pages must wait for a deletion. If they took the rest of the reserve, the
   * backup could not be written, and nothing could be deleted again.
   */
  boolean blocksWrites() {
    return pendingCount > 0 && nodes.isSpaceLow();
  }

  /** A copy that this misses is found by a later listing. */
  private void deleteExtent(Extent extent) {
    pendingCount--;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      var delete = new Request.Delete(List.of(keys.computeExtentLabel(provider, extent)));
      nodes
          .findNodes(extent.getReplicas(provider))
          .forEach(node -> nodes.send(node, delete, _ -> {}));
    }
  }
}
