package com.vadelma.vault.shard;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.List;
import java.util.function.Consumer;

/** Writes one batch of shares to a replica set, and reports when a quorum has made it durable. */
final class QuorumWrite {
  private final int quorum;
  private final BooleanConsumer onComplete;
  private final Consumer<StorageNode> onNodeFailed;
  private int acknowledgementCount;
  private int toleratedFailures;

  private QuorumWrite(
      int quorum, int nodeCount, BooleanConsumer onComplete, Consumer<StorageNode> onNodeFailed) {
    this.quorum = quorum;
    this.onComplete = onComplete;
    this.onNodeFailed = onNodeFailed;
    toleratedFailures = nodeCount - quorum;
  }

  /**
   * Sends {@code put} to each of {@code replicaIds}.
   *
   * @param onComplete called once, with whether the shares are durable
   * @param onNodeFailed called for each node that may lack the shares, even after completion
   */
  static void send(
      StorageNodes nodes,
      int[] replicaIds,
      Request.Put put,
      BooleanConsumer onComplete,
      Consumer<StorageNode> onNodeFailed) {
    List<StorageNode> replicas = nodes.findNodes(replicaIds);
    int quorum = nodes.computeQuorum(replicaIds.length);
    if (replicas.size() < quorum) {
      onComplete.accept(false);
      return;
    }
    var write = new QuorumWrite(quorum, replicas.size(), onComplete, onNodeFailed);
    Label extent = put.extent();
    replicas.forEach(node -> node.extentsBeingWritten.add(extent));
    nodes.sendPut(
        replicaIds,
        put,
        (node, response) -> {
          node.extentsBeingWritten.remove(extent);
          write.handleResponse(node, response);
        });
  }

  private void handleResponse(StorageNode node, Response response) {
    boolean done = response instanceof Response.Done;
    if (done && !node.verified) {
      node.deferredAcknowledgements.add(() -> countAnswer(node, node.verified));
    } else {
      countAnswer(node, done);
    }
  }

  private void countAnswer(StorageNode node, boolean durable) {
    if (durable) {
      if (++acknowledgementCount == quorum) {
        onComplete.accept(true);
      }
      return;
    }
    onNodeFailed.accept(node);
    if (toleratedFailures-- == 0) {
      onComplete.accept(false);
    }
  }
}
