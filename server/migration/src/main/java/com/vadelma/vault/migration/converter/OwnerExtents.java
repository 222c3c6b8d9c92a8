package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Deletes what a node lists for one owner. Each engine has owners of its own for each shard. */
final class OwnerExtents {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int MAX_DELETED_EXTENTS = 1024;

  private OwnerExtents() {}

  /** Returns whether {@code node} has confirmed the deletion of all but {@code keptExtents}. */
  static CompletableFuture<Boolean> deleteExtents(
      StorageTransport transport, StorageMember node, long owner, Set<Label> keptExtents) {
    return transport
        .sendAsync(node, new Request.ListExtents(owner), TIMEOUT_NANOS)
        .thenCompose(
            response ->
                response instanceof Response.Extents listing
                    ? deleteLabels(transport, node, listLabels(listing, keptExtents))
                    : CompletableFuture.completedFuture(false));
  }

  /** A node that lists another owner's extent could have deleted it anyway. */
  private static List<Label> listLabels(Response.Extents listing, Set<Label> keptExtents) {
    return listing.extents().stream()
        .map(Response.ExtentSummary::extent)
        .filter(label -> !keptExtents.contains(label))
        .sorted()
        .toList();
  }

  private static CompletableFuture<Boolean> deleteLabels(
      StorageTransport transport, StorageMember node, List<Label> labels) {
    if (labels.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    int count = Math.min(labels.size(), MAX_DELETED_EXTENTS);
    return transport
        .sendAsync(node, new Request.Delete(labels.subList(0, count)), TIMEOUT_NANOS)
        .thenCompose(
            response ->
                response instanceof Response.Done
                    ? deleteLabels(transport, node, labels.subList(count, labels.size()))
                    : CompletableFuture.completedFuture(false));
  }
}
