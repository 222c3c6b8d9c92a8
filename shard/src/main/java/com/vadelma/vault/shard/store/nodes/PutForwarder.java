package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.protocol.BodyAuthenticator;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.HedgeDelay;
import com.vadelma.vault.shard.core.LeaderContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Sends the shares of a put to one replica, the relay, which forwards them to the others.
 *
 * <p>Those get only the put's header from the gateway, and answer it on their own connections. So
 * each acknowledgement comes from the node that it concerns, with that node's state, and none waits
 * for another. If the relay fails or is slow, the gateway sends the body itself.
 */
final class PutForwarder {
  private static final Comparator<StorageNode> RELAY_PREFERENCE =
      Comparator.comparing((StorageNode node) -> !node.acceptsWrites())
          .thenComparingInt(StorageNode::getReadPenalty);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final List<HedgeDelay> hedgeDelays =
      Stream.generate(HedgeDelay::new).limit(Membership.PROVIDER_COUNT).toList();

  PutForwarder(LeaderContext context, StorageNodes nodes) {
    this.context = context;
    this.nodes = nodes;
  }

  /**
   * Calls {@code callback} once for each of {@code replicas}, as if it had been sent {@code put}.
   */
  void sendPut(
      List<StorageNode> replicas,
      Request.Put put,
      int quorum,
      BiConsumer<StorageNode, Response> callback) {
    new ForwardedPut(replicas, put, quorum, callback).start();
  }

  private final class ForwardedPut {
    private final Request.PutHeader header;
    private final BiConsumer<StorageNode, Response> callback;
    private final StorageNode relay;
    private final HedgeDelay hedgeDelay;

    /** The targets that have not answered, and to which the gateway has not sent the body. */
    private final List<StorageNode> pendingTargets;

    /** Emptied with {@link #pendingTargets}, so that the timers do not retain the bytes. */
    private byte[] shares;

    private int missingAcknowledgements;
    private final long startNanos = context.nanoTime();
    private long lastSendNanos = startNanos;
    private boolean isLatencyRecorded;

    ForwardedPut(
        List<StorageNode> replicas,
        Request.Put put,
        int quorum,
        BiConsumer<StorageNode, Response> callback) {
      this.callback = callback;
      shares = put.shares();
      header =
          new Request.PutHeader(
              put.owner(),
              put.extent(),
              put.labels(),
              shares.length / put.labels().size(),
              BodyAuthenticator.createAuthenticator(shares, context.random));
      missingAcknowledgements = quorum;
      pendingTargets = new ArrayList<>(replicas);
      Collections.shuffle(pendingTargets, context.random);
      relay = Collections.min(pendingTargets, RELAY_PREFERENCE);
      pendingTargets.remove(relay);
      hedgeDelay = hedgeDelays.get(relay.getProvider());
    }

    void start() {
      List<Request.Source> addresses =
          pendingTargets.stream().map(node -> Request.Source.of(node.member)).toList();
      nodes.send(
          relay,
          new Request.Put(header.owner(), header.extent(), header.labels(), shares, addresses),
          response -> handleResponse(relay, response));
      for (StorageNode target : pendingTargets) {
        nodes.send(target, header, response -> handleResponse(target, response));
      }
      context.schedule(hedgeDelay.getNanos(), this::hedgeWrite);
    }

    /** Once the quorum is reached, no client waits, and a slow target probably has the body. */
    private void hedgeWrite() {
      if (missingAcknowledgements > 0) {
        sendBodyDirectly();
      } else if (!pendingTargets.isEmpty()) {
        context.schedule(HedgeDelay.MAX_NANOS, this::sendBodyDirectly);
      }
    }

    private void handleResponse(StorageNode node, Response response) {
      removeTargets(List.of(node));
      if (response instanceof Response.Done) {
        missingAcknowledgements--;
        if (!isLatencyRecorded) {
          isLatencyRecorded = true;
          // A sample that included the hedge delay would raise that delay without bound.
          hedgeDelay.recordLatency(
              context.nanoTime() - (node.equals(relay) ? startNanos : lastSendNanos));
        }
      } else if (node.equals(relay)) {
        sendBodyDirectly();
      }
      callback.accept(node, response);
    }

    private void sendBodyDirectly() {
      if (pendingTargets.isEmpty()) {
        return;
      }
      context.addCount(ShardMetrics.Counter.WRITE_HEDGES, 1);
      lastSendNanos = context.nanoTime();
      var body = new Request.PutBody(header.labels().getFirst(), shares);
      pendingTargets.forEach(target -> nodes.send(target, body, _ -> {}));
      removeTargets(List.copyOf(pendingTargets));
    }

    private void removeTargets(List<StorageNode> targets) {
      pendingTargets.removeAll(targets);
      if (pendingTargets.isEmpty()) {
        shares = new byte[0];
      }
    }
  }
}
