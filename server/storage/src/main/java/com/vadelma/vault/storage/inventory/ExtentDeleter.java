package com.vadelma.vault.storage.inventory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.storage.arrays.ExtentKeys;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.StorageNode;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/** Sends all deletions of a shard, in one batch per node and tick, and repeats the failed ones. */
final class ExtentDeleter {
  /** Further extents are dropped, and a later listing finds them as orphans. */
  private static final int MAX_QUEUED_EXTENTS = 4096;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(1000);

  private final NodeTable table;
  private final ExtentKeys keys;
  private final InventoryHost host;
  private final LongPredicate isReleaseProven;
  private final Map<Integer, NodeQueue> queuesByNodeId = new LinkedHashMap<>();

  private static final class NodeQueue {
    final Set<ExtentId> extents = new LinkedHashSet<>();

    /** Whether a request or the delay after a failed one is in progress. */
    boolean isBusy;
  }

  ExtentDeleter(
      NodeTable table, ExtentKeys keys, InventoryHost host, LongPredicate isReleaseProven) {
    this.isReleaseProven = isReleaseProven;
    this.table = table;
    this.keys = keys;
    this.host = host;
  }

  /** Queues a released extent. It stays queued until its release is proven. */
  void queueDeletion(int nodeId, ExtentId id) {
    Set<ExtentId> extents = queuesByNodeId.computeIfAbsent(nodeId, _ -> new NodeQueue()).extents;
    if (extents.size() < MAX_QUEUED_EXTENTS) {
      extents.add(id);
    }
  }

  void sendDeletions() {
    queuesByNodeId.keySet().removeIf(nodeId -> table.findNode(nodeId) == null);
    queuesByNodeId.forEach(
        (nodeId, queue) -> {
          StorageNode node = table.findNode(nodeId);
          if (node != null && node.isReachable() && !queue.isBusy && !queue.extents.isEmpty()) {
            sendDeletion(node, queue);
          }
        });
  }

  private void sendDeletion(StorageNode node, NodeQueue queue) {
    // The last check before the request leaves, whatever the caller or a listing has claimed.
    queue.extents.removeIf(
        id ->
            id.counter() >= host.getNextExtentCounter()
                || host.isReferenced(id.epoch(), id.counter()));
    List<ExtentId> batch =
        queue.extents.stream().filter(id -> isReleaseProven.test(id.counter())).toList();
    if (batch.isEmpty()) {
      return;
    }
    List<Label> labels =
        batch.stream()
            .map(id -> keys.computeExtentLabel(node.getProvider(), id.epoch(), id.counter()))
            .sorted()
            .toList();
    queue.isBusy = true;
    table.sendRequest(
        node,
        new Request.Delete(labels),
        0,
        response -> {
          if (response instanceof Response.Done) {
            batch.forEach(queue.extents::remove);
            queue.isBusy = false;
          } else {
            table.schedule(RETRY_DELAY_NANOS, () -> queue.isBusy = false);
          }
        });
  }
}
