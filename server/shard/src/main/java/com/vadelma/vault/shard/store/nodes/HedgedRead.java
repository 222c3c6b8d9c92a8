package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LatencyThreshold;
import com.vadelma.vault.shard.core.LeaderContext;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one round's shares from one provider: each from as few nodes as its layout needs, then from
 * all the others if one of those fails, lacks it, forges it or is slow. It does not know which
 * reads are cover, so it cannot show it.
 */
public final class HedgedRead {
  private static final Logger LOG = LoggerFactory.getLogger(HedgedRead.class);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final List<ShareRead> shares;
  private final Comparator<Label> labelOrder;
  private final Runnable onAllAnswered;

  /** The node of each unanswered get. */
  private final List<StorageNode> awaitedNodes = new ArrayList<>();

  private final Map<StorageNode, List<PieceRequest>> unsentRequests = new LinkedHashMap<>();
  private int unansweredCount;

  /** The answered gets that are still missing until {@link #sampleLatency} runs. */
  private int getsUntilSample;

  private Runnable latencySampler = () -> {};

  private record PieceRequest(Label label, ShareRead share) {}

  public HedgedRead(
      LeaderContext context,
      StorageNodes nodes,
      List<ShareRead> shares,
      Comparator<Label> labelOrder,
      Runnable onAllAnswered) {
    this.context = context;
    this.nodes = nodes;
    // The order of the shares decides that of the gets, which must not show what a client needs.
    this.shares = new ArrayList<>(shares);
    this.shares.sort((first, second) -> labelOrder.compare(first.label, second.label));
    this.labelOrder = labelOrder;
    this.onAllAnswered = onAllAnswered;
    unansweredCount = shares.size();
  }

  /**
   * Sends the first gets, and hedges after {@code threshold} or {@code minHedgeNanos}.
   *
   * <p>The threshold learns when two thirds of these gets were answered. The time of the whole read
   * would include the wait for its hedge, so each hedge would make the next one later.
   */
  public void sendRequests(LatencyThreshold threshold, long minHedgeNanos) {
    long hedgeDelayNanos = Math.max(minHedgeNanos, threshold.getNanos());
    long nowNanos = context.nanoTime();
    var copyReadsByPieceCount = new TreeMap<Integer, List<CopyRead>>();
    for (ShareRead share : shares) {
      if (!share.isReadable()) {
        // Sends no request, which would count against the pool's bound until its timeout. Fails in
        // a later event, after the caller has requested the page's other shares.
        context.execute(() -> answerShare(share, null));
        continue;
      }
      switch (share) {
        case CopyRead read ->
            copyReadsByPieceCount
                .computeIfAbsent(read.getPieceCount(), _ -> new ArrayList<>())
                .add(read);
        case StripeRead read ->
            read.selectFirstNodes(node -> node.isSilentSince(nowNanos - hedgeDelayNanos))
                .forEach(node -> addRequest(read, node));
      }
    }
    copyReadsByPieceCount
        .values()
        .forEach(reads -> addCopyRequests(reads, nowNanos - hedgeDelayNanos / 2));
    getsUntilSample = Math.ceilDiv(2 * unsentRequests.size(), 3);
    latencySampler = () -> threshold.recordLatency(context.nanoTime() - nowNanos);
    sendGets();
    scheduleHedge(nowNanos, hedgeDelayNanos);
  }

  private void sampleLatency() {
    latencySampler.run();
    latencySampler = () -> {};
  }

  private void addCopyRequests(List<CopyRead> reads, long silenceCutoffNanos) {
    ReplicaSelector.planReads(
            reads.stream().map(read -> read.holders).toList(),
            reads.getFirst().getPieceCount(),
            silenceCutoffNanos,
            context.random)
        .forEach(
            (node, indexes) ->
                indexes.stream().forEach(index -> addRequest(reads.get(index), node)));
  }

  /**
   * Hedges after {@code delayNanos}, or after a multiple of it while too many nodes are late. If
   * all providers are, the gateway's link is congested, and a hedge would add to that.
   */
  private void scheduleHedge(long sentNanos, long delayNanos) {
    context.scheduleTimeout(
        delayNanos,
        () -> unansweredCount > 0,
        () -> {
          List<ShareRead> due = shares.stream().filter(share -> !share.answered).toList();
          List<ShareRead> hedged =
              nodes.hasReplyToRequestSince(sentNanos)
                  ? due.stream().filter(share -> share.canHedge(awaitedNodes::contains)).toList()
                  : List.of();
          askOtherHolders(hedged);
          if (hedged.size() < due.size()) {
            scheduleHedge(sentNanos, delayNanos);
          }
        });
  }

  private void askOtherHolders(List<ShareRead> unanswered) {
    unanswered.forEach(share -> share.holders.forEach(node -> addRequest(share, node)));
    if (!unsentRequests.isEmpty()) {
      context.addCount(ShardMetrics.Counter.HEDGES, 1);
      sendGets();
    }
  }

  private void addRequest(ShareRead share, StorageNode node) {
    Label label = share.askedNodes.contains(node) ? null : share.findPieceLabel(node);
    if (label != null) {
      share.askedNodes.add(node);
      share.outstandingRequests++;
      unsentRequests
          .computeIfAbsent(node, _ -> new ArrayList<>())
          .add(new PieceRequest(label, share));
    }
  }

  private void sendGets() {
    var requestsByNode = new LinkedHashMap<>(unsentRequests);
    unsentRequests.clear();
    requestsByNode.forEach(this::sendGet);
  }

  /** Asks once for each label, although two shares of one stripe need the same pieces. */
  private void sendGet(StorageNode node, List<PieceRequest> requests) {
    requests.sort((first, second) -> labelOrder.compare(first.label(), second.label()));
    var indexes = new Object2IntLinkedOpenHashMap<Label>(requests.size());
    requests.forEach(request -> indexes.putIfAbsent(request.label(), indexes.size()));
    awaitedNodes.add(node);
    List<Label> extentsBeingWritten = List.copyOf(node.extentsBeingWritten);
    nodes.sendRequest(
        node,
        new Request.Get(List.copyOf(indexes.keySet())),
        StorageNodes.REQUEST_TIMEOUT_NANOS,
        response -> preparePieces(node, requests, indexes, response),
        response -> handleResponse(node, extentsBeingWritten, requests, indexes, response));
  }

  /** Runs on the transport's thread, to spare the shard thread MACs and decoding. */
  private static void preparePieces(
      StorageNode node,
      List<PieceRequest> requests,
      Object2IntMap<Label> indexes,
      Response response) {
    if (response instanceof Response.Shares reply && reply.shares().size() == indexes.size()) {
      for (PieceRequest request : requests) {
        byte[] piece = reply.shares().get(indexes.getInt(request.label()));
        if (piece != null) {
          request.share().preparePiece(node, piece);
        }
      }
    }
  }

  private void handleResponse(
      StorageNode node,
      List<Label> extentsBeingWritten,
      List<PieceRequest> requests,
      Object2IntMap<Label> indexes,
      Response response) {
    awaitedNodes.remove(node);
    if (--getsUntilSample == 0) {
      sampleLatency();
    }
    var failedReads = new ArrayList<ShareRead>();
    for (PieceRequest request : requests) {
      ShareRead share = request.share();
      share.outstandingRequests--;
      byte[] piece = null;
      if (response instanceof Response.Shares reply && reply.shares().size() == indexes.size()) {
        piece = reply.shares().get(indexes.getInt(request.label()));
        if (piece == null) {
          share.missingPiece = new ShareRead.MissingPiece(node, extentsBeingWritten);
          share.lackingNodeCount++;
        } else {
          addPiece(share, node, piece);
        }
      }
      if (!share.answered && (piece == null || share.outstandingRequests == 0)) {
        failedReads.add(share);
      }
    }
    askOtherHolders(failedReads);
    for (ShareRead share : failedReads) {
      if (share.outstandingRequests == 0) {
        answerShare(share, null);
      }
    }
  }

  private void addPiece(ShareRead share, StorageNode sender, byte[] piece) {
    if (!share.answered) {
      byte[] bytes = share.addPiece(sender, piece, this::reportForgery);
      if (bytes != null) {
        answerShare(share, bytes);
      }
    }
  }

  private void reportForgery(StorageNode node) {
    context.metrics.recordBadShare(node.member.name());
    if (!node.suspect) {
      node.suspect = true;
      LOG.warn(
          "Shard {}: node {} returned a share that fails authentication; replace the node.",
          context.shard,
          node.member.name());
    }
  }

  private void answerShare(ShareRead share, byte @Nullable [] bytes) {
    if (share.answered) {
      return;
    }
    share.answered = true;
    boolean damaged = bytes == null && !share.canQuorumHold();
    if (share.missingPiece != null && (bytes != null || damaged)) {
      share.listener.onPieceMissing(share.missingPiece);
    }
    share.listener.onAnswer(bytes, damaged);
    if (--unansweredCount == 0) {
      sampleLatency();
      onAllAnswered.run();
    }
  }
}
