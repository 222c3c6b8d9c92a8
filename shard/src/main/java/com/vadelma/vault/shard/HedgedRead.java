package com.vadelma.vault.shard;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads one round's shares from one provider: each from one replica, then from all the others if
 * that one fails, lacks it or is slow. It does not know which reads are cover, so it cannot show
 * it.
 */
final class HedgedRead {
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final List<ShareRead> shares;
  private final Runnable onAllAnswered;
  private int unansweredCount;

  /** The read of one share. */
  abstract static class ShareRead {
    final Label label;
    final List<StorageNode> replicas;
    private @Nullable StorageNode firstNode;
    private @Nullable StorageNode nodeLackingShare;
    private boolean hedged;
    private boolean answered;
    private int outstandingRequests;

    ShareRead(Label label, List<StorageNode> replicas) {
      this.label = label;
      this.replicas = replicas;
    }

    /**
     * Called once.
     *
     * @param share null if no replica returned it
     * @param nodeLackingShare a node that replied without the share, if any did
     */
    abstract void onAnswer(byte @Nullable [] share, @Nullable StorageNode nodeLackingShare);
  }

  HedgedRead(
      LeaderContext context, StorageNodes nodes, List<ShareRead> shares, Runnable onAllAnswered) {
    this.context = context;
    this.nodes = nodes;
    this.shares = shares;
    this.onAllAnswered = onAllAnswered;
    unansweredCount = shares.size();
  }

  void start(long hedgeDelayNanos) {
    if (context.isEnabled(Mechanism.LABEL_ORDER)) {
      shares.sort(Comparator.comparing(share -> share.label));
    }
    // One order of preference for the whole round keeps its reads in as few requests as possible.
    int salt = context.random.nextInt();
    Comparator<StorageNode> preference =
        Comparator.comparingInt(StorageNode::getReadPenalty)
            .thenComparingInt(node -> (node.getId() + salt) * (salt | 1));
    var batches = new LinkedHashMap<StorageNode, List<ShareRead>>();
    for (ShareRead share : shares) {
      for (StorageNode node : share.replicas) {
        if (share.firstNode == null || preference.compare(node, share.firstNode) < 0) {
          share.firstNode = node;
        }
      }
      if (share.firstNode == null) {
        answerShare(share, null);
      } else {
        addToBatch(batches, share.firstNode, share);
      }
    }
    batches.forEach(this::sendBatch);
    if (context.isEnabled(Mechanism.HEDGED_READS)) {
      context.schedule(hedgeDelayNanos, () -> askOtherReplicas(shares));
    }
  }

  private void askOtherReplicas(List<ShareRead> candidates) {
    var batches = new LinkedHashMap<StorageNode, List<ShareRead>>();
    for (ShareRead share : candidates) {
      if (!share.answered && !share.hedged) {
        share.hedged = true;
        share.replicas.stream()
            .filter(node -> !node.equals(share.firstNode))
            .forEach(node -> addToBatch(batches, node, share));
      }
    }
    if (!batches.isEmpty()) {
      context.addCount(ShardMetrics.Counter.HEDGES, 1);
      batches.forEach(this::sendBatch);
    }
  }

  private static void addToBatch(
      Map<StorageNode, List<ShareRead>> batches, StorageNode node, ShareRead share) {
    share.outstandingRequests++;
    batches.computeIfAbsent(node, _ -> new ArrayList<>()).add(share);
  }

  private void sendBatch(StorageNode node, List<ShareRead> batch) {
    List<Label> labels = batch.stream().map(share -> share.label).toList();
    nodes.send(node, new Request.Get(labels), response -> handleResponse(node, batch, response));
  }

  private void handleResponse(StorageNode node, List<ShareRead> batch, Response response) {
    for (int index = 0; index < batch.size(); index++) {
      ShareRead share = batch.get(index);
      share.outstandingRequests--;
      if (response instanceof Response.Shares reply && reply.shares().size() == batch.size()) {
        byte[] bytes = reply.shares().get(index);
        if (bytes != null && context.hasShareLength(bytes)) {
          answerShare(share, bytes);
        } else {
          share.nodeLackingShare = node;
        }
      }
    }
    askOtherReplicas(batch);
    for (ShareRead share : batch) {
      if (share.outstandingRequests == 0) {
        answerShare(share, null);
      }
    }
  }

  private void answerShare(ShareRead share, byte @Nullable [] bytes) {
    if (!share.answered) {
      share.answered = true;
      share.onAnswer(bytes, share.nodeLackingShare);
      if (--unansweredCount == 0) {
        onAllAnswered.run();
      }
    }
  }
}
