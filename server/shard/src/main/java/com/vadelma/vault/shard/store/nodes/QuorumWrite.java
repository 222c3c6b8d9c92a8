package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.core.LeaderContext;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes one batch to the nodes of a layout, and reports when a quorum has made it durable. */
public final class QuorumWrite {
  /** A node that stalled a write is avoided for this multiple of its latency after it answers. */
  private static final int AVOIDANCE_MULTIPLE = 4;

  private final int quorum;
  private final List<StorageNode> unansweredNodes;

  /** The nodes whose answer has not been counted, because it is missing or waits for a listing. */
  private final List<StorageNode> uncountedNodes;

  private final BooleanConsumer onComplete;
  private final Consumer<StorageNode> onNodeFailed;
  private int acknowledgementCount;
  private int toleratedFailures;
  private Consumer<StorageNode> onAnswerCounted = _ -> {};
  private @Nullable Consumer<StorageNode> onStalledNodeAnswered;

  private QuorumWrite(
      int quorum,
      List<StorageNode> replicas,
      BooleanConsumer onComplete,
      Consumer<StorageNode> onNodeFailed) {
    this.quorum = quorum;
    this.onComplete = onComplete;
    this.onNodeFailed = onNodeFailed;
    unansweredNodes = new ArrayList<>(replicas);
    uncountedNodes = new ArrayList<>(replicas);
    toleratedFailures = replicas.size() - quorum;
  }

  /**
   * Sends each node of {@code layout} the put that {@code puts} gives for its index.
   *
   * @param onComplete called once, with whether the shares are durable
   * @param onNodeFailed called for each node that may lack the shares, even after completion
   */
  public static QuorumWrite sendPut(
      StorageNodes nodes,
      Layout layout,
      IntFunction<Request.Put> puts,
      BooleanConsumer onComplete,
      Consumer<StorageNode> onNodeFailed) {
    List<StorageNode> replicas = nodes.findNodes(layout.nodeIds());
    int quorum = nodes.getRedundancy(layout).getWriteQuorum();
    if (replicas.size() < quorum) {
      onComplete.accept(false);
      return new QuorumWrite(quorum, replicas, onComplete, onNodeFailed);
    }
    long batchBytes = (long) layout.stripeWidth() * puts.apply(0).shares().length;
    BooleanConsumer onFinished =
        isDurable -> {
          nodes.recordBatch(replicas.getFirst().getProvider(), batchBytes, isDurable);
          onComplete.accept(isDurable);
        };
    var write = new QuorumWrite(quorum, replicas, onFinished, onNodeFailed);
    for (StorageNode node : replicas) {
      Request.Put put = puts.apply(layout.findColumn(node));
      Label extent = put.extent();
      node.extentsBeingWritten.add(extent);
      nodes.sendRequest(
          node,
          put,
          response -> {
            node.extentsBeingWritten.remove(extent);
            write.handleResponse(node, response);
          });
    }
    return write;
  }

  /** Returns whether the write is durable or has failed. */
  public boolean isComplete() {
    return acknowledgementCount >= quorum || toleratedFailures < 0;
  }

  /** Unless the write, sent at {@code sentNanos}, is durable, marks the awaited nodes as slow. */
  public void markStalled(LeaderContext context, long sentNanos) {
    if (!isComplete() && onStalledNodeAnswered == null) {
      unansweredNodes.forEach(node -> node.stalledPutCount++);
      onStalledNodeAnswered =
          node ->
              context.schedule(
                  AVOIDANCE_MULTIPLE * (context.nanoTime() - sentNanos),
                  () -> node.stalledPutCount--);
    }
  }

  /**
   * Makes each node that has yet to confirm this durable write lack {@code extentNumber} until it
   * answers.
   */
  public void markUnconfirmedNodes(long extentNumber) {
    uncountedNodes.forEach(node -> node.unconfirmedExtents.add(extentNumber));
    onAnswerCounted = node -> node.unconfirmedExtents.rem(extentNumber);
  }

  private void handleResponse(StorageNode node, Response response) {
    unansweredNodes.remove(node);
    if (onStalledNodeAnswered != null) {
      onStalledNodeAnswered.accept(node);
    }
    boolean done = response instanceof Response.Done;
    if (done && !node.verified) {
      node.deferredAcknowledgements.add(() -> countAnswer(node, node.verified));
    } else {
      countAnswer(node, done);
    }
  }

  private void countAnswer(StorageNode node, boolean durable) {
    uncountedNodes.remove(node);
    onAnswerCounted.accept(node);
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
