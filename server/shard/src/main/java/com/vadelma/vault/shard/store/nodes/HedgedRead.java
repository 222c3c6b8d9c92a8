package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one round's shares from one provider: each from as few replicas as the code needs, then
 * from all the others if one of those fails, lacks it, forges it or is slow. It does not know which
 * reads are cover, so it cannot show it.
 */
public final class HedgedRead {
  private static final Logger LOG = LoggerFactory.getLogger(HedgedRead.class);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final List<ShareRead> shares;
  private final Runnable onAllAnswered;
  private int unansweredCount;

  /** The read of one share. */
  public abstract static class ShareRead {
    final Label label;
    final List<StorageNode> replicas;
    private final List<byte[]> pieces = new ArrayList<>(1);

    /** The sender of each of {@link #pieces}. */
    private final List<StorageNode> senders = new ArrayList<>(1);

    /** Bit {@code i} is set once replica {@code i} has been asked. */
    private int askedReplicas;

    private @Nullable StorageNode nodeLackingShare;
    private int lackingNodeCount;

    private boolean answered;
    private int outstandingRequests;

    protected ShareRead(Label label, List<StorageNode> replicas) {
      this.label = label;
      this.replicas = replicas;
    }

    private long countReachableReplicas() {
      return replicas.stream().filter(node -> node.reachable).count();
    }

    private boolean wasAsked(int replicaIndex) {
      return (askedReplicas & (1 << replicaIndex)) != 0;
    }

    protected abstract boolean isAuthentic(byte[] share);

    /**
     * Called before {@link #onAnswer} with a node that replied without the share, unless the read
     * failed only for lack of replies.
     */
    protected abstract void onCopyMissing(StorageNode node);

    /**
     * Called once.
     *
     * @param share authentic, or null if the replicas did not supply it
     * @param damaged whether the read failed and less than a quorum can still hold the share
     */
    protected abstract void onAnswer(byte @Nullable [] share, boolean damaged);
  }

  public HedgedRead(
      LeaderContext context, StorageNodes nodes, List<ShareRead> shares, Runnable onAllAnswered) {
    this.context = context;
    this.nodes = nodes;
    this.shares = shares;
    this.onAllAnswered = onAllAnswered;
    unansweredCount = shares.size();
  }

  public void sendRequests(Comparator<Label> labelOrder, long hedgeDelayNanos) {
    shares.sort(Comparator.comparing(share -> share.label, labelOrder));
    int pieceCount = nodes.getCode().getDataPieceCount();
    // Fails the shares with too few reachable replicas without a request. Until its timeout, a
    // request would count against the relocation pool's bound.
    var sharesByReachability =
        shares.stream()
            .collect(
                Collectors.partitioningBy(share -> share.countReachableReplicas() >= pieceCount));
    List<ShareRead> readable = sharesByReachability.getOrDefault(true, List.of());
    var batches = new LinkedHashMap<StorageNode, List<ShareRead>>();
    ReplicaSelector.planReads(
            readable.stream().map(share -> share.replicas).toList(),
            pieceCount,
            context.nanoTime() - hedgeDelayNanos / 2,
            context.random)
        .forEach(
            (node, indexes) ->
                indexes.stream()
                    .mapToObj(readable::get)
                    .forEach(share -> addToBatch(batches, share.replicas.indexOf(node), share)));
    for (ShareRead share : sharesByReachability.getOrDefault(false, List.of())) {
      // Fails in a later event, after the caller has requested the page's other shares.
      context.execute(() -> answerShare(share, null));
    }
    batches.forEach(this::sendBatch);
    context.schedule(hedgeDelayNanos, () -> askOtherReplicas(shares));
  }

  private void askOtherReplicas(List<ShareRead> candidates) {
    var batches = new LinkedHashMap<StorageNode, List<ShareRead>>();
    for (ShareRead share : candidates) {
      for (int index = 0; index < share.replicas.size() && !share.answered; index++) {
        if (!share.wasAsked(index)) {
          addToBatch(batches, index, share);
        }
      }
    }
    if (!batches.isEmpty()) {
      context.addCount(ShardMetrics.Counter.HEDGES, 1);
      batches.forEach(this::sendBatch);
    }
  }

  private static void addToBatch(
      Map<StorageNode, List<ShareRead>> batches, int replicaIndex, ShareRead share) {
    share.askedReplicas |= 1 << replicaIndex;
    share.outstandingRequests++;
    batches.computeIfAbsent(share.replicas.get(replicaIndex), _ -> new ArrayList<>()).add(share);
  }

  private void sendBatch(StorageNode node, List<ShareRead> batch) {
    List<Label> labels = batch.stream().map(share -> share.label).toList();
    nodes.sendRequest(
        node, new Request.Get(labels), response -> handleResponse(node, batch, response));
  }

  private void handleResponse(StorageNode node, List<ShareRead> batch, Response response) {
    var failedReads = new ArrayList<ShareRead>();
    for (int index = 0; index < batch.size(); index++) {
      ShareRead share = batch.get(index);
      share.outstandingRequests--;
      boolean delivered = false;
      if (response instanceof Response.Shares reply && reply.shares().size() == batch.size()) {
        byte[] bytes = reply.shares().get(index);
        if (bytes != null && nodes.hasShareLength(bytes)) {
          delivered = true;
          addPiece(share, node, bytes);
        } else {
          share.nodeLackingShare = node;
          share.lackingNodeCount++;
        }
      }
      if (!share.answered && (!delivered || share.outstandingRequests == 0)) {
        failedReads.add(share);
      }
    }
    askOtherReplicas(failedReads);
    for (ShareRead share : batch) {
      if (share.outstandingRequests == 0) {
        answerShare(share, null);
      }
    }
  }

  private void addPiece(ShareRead share, StorageNode sender, byte[] piece) {
    share.pieces.add(piece);
    share.senders.add(sender);
    int surplusCount = share.pieces.size() - nodes.getCode().getDataPieceCount();
    if (share.answered || surplusCount < 0) {
      return;
    }
    if (surplusCount == 0) {
      byte[] bytes = nodes.getCode().decodeShare(share.pieces);
      if (bytes != null && share.isAuthentic(bytes)) {
        answerShare(share, bytes);
      }
      return;
    }
    for (byte[] candidate : nodes.getCode().listCandidates(share.pieces)) {
      if (share.isAuthentic(candidate)) {
        reportForgedPieces(share, candidate);
        answerShare(share, candidate);
        return;
      }
    }
  }

  private void reportForgedPieces(ShareRead share, byte[] authenticBytes) {
    for (int index = 0; index < share.pieces.size(); index++) {
      if (nodes.getCode().isPieceOf(share.pieces.get(index), authenticBytes)) {
        continue;
      }
      StorageNode node = share.senders.get(index);
      context.metrics.recordBadShare(node.member.name());
      if (!node.suspect) {
        node.suspect = true;
        LOG.warn(
            "Shard {}: node {} returned a share that fails authentication; replace the node.",
            context.shard,
            node.member.name());
      }
    }
  }

  private void answerShare(ShareRead share, byte @Nullable [] bytes) {
    if (share.answered) {
      return;
    }
    share.answered = true;
    boolean damaged = bytes == null && !canQuorumHold(share);
    if (share.nodeLackingShare != null && (bytes != null || damaged)) {
      share.onCopyMissing(share.nodeLackingShare);
    }
    share.onAnswer(bytes, damaged);
    if (--unansweredCount == 0) {
      onAllAnswered.run();
    }
  }

  /**
   * Returns whether a quorum may still hold the share of a failed read. The failure proves that
   * fewer received pieces are authentic than the code needs, so the others count as forged.
   */
  private boolean canQuorumHold(ShareRead share) {
    int minForgedCount = Math.max(0, share.pieces.size() - nodes.getCode().getDataPieceCount() + 1);
    int replicaCount = share.replicas.size();
    return replicaCount - share.lackingNodeCount - minForgedCount
        >= nodes.computeQuorum(replicaCount);
  }
}
