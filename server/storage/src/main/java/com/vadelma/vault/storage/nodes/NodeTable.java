package com.vadelma.vault.storage.nodes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.storage.StorageEnvironment;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one thread's requests to storage nodes, and derives their health from the responses. All
 * callbacks run on that thread, in a later task, and none after {@link #stop}.
 */
public final class NodeTable {
  private static final long INTERACTIVE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1200);
  private static final long BULK_TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);

  /** Timeouts grow with size, so that a large transfer succeeds on a link of 1 MB/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 1000;

  /** No node can hold more unanswered bytes, since its connection refuses further requests. */
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  /** A bulk timeout grows by this multiple of the node's latency. A retry would add to its load. */
  private static final int BULK_LATENCY_MULTIPLE = 2;

  /** Follows the nodes of a leader. */
  public interface Listener {
    /** Returns the value that {@link #onNodeReplied} receives for a request that is sent now. */
    long getTicket();

    void onNodeReplied(StorageNode node, long ticket);

    /** The node has replied with another incarnation than before. */
    void onNodeRestarted(StorageNode node);

    void onPutFailed(StorageNode node, Request.Put.Stream stream, Response response);

    /** The membership, or a node's reachability, verification, space or writability has changed. */
    void onHealthChanged();

    /** A response has changed the node's reachability, incarnation or space. */
    default void onNodeChanged(StorageNode node) {}
  }

  private final StorageEnvironment environment;
  private final @Nullable Listener listener;
  private final Int2ObjectMap<StorageNode> nodes = new Int2ObjectLinkedOpenHashMap<>();
  private List<List<StorageNode>> nodesByProvider = List.of();
  private Membership membership;

  // Responses wait here and not in the scheduler, which may drop a task and so leak its buffer.
  private final Queue<Call> answeredCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private volatile boolean isStopped;

  /** Without a {@code listener} nobody lists the nodes, so all count as verified. */
  public NodeTable(StorageEnvironment environment, @Nullable Listener listener) {
    this.environment = environment;
    this.listener = listener;
    membership = environment.membership().get();
    applyMembership();
  }

  public StorageEnvironment getEnvironment() {
    return environment;
  }

  public long nanoTime() {
    return environment.scheduler().nanoTime();
  }

  /** Runs {@code task} after {@code delayNanos}, unless the table has stopped by then. */
  public void schedule(long delayNanos, Runnable task) {
    environment.scheduler().schedule(Math.max(0, delayNanos), () -> runUnlessStopped(task));
  }

  public void runUnlessStopped(Runnable task) {
    if (!isStopped) {
      task.run();
    }
  }

  public boolean isStopped() {
    return isStopped;
  }

  public void stop() {
    isStopped = true;
    drainCalls();
  }

  /** Returns the node, or null if it has left the cluster. */
  public @Nullable StorageNode findNode(int id) {
    return nodes.get(id);
  }

  /** Returns the node of {@code column}, or null if it has left the cluster. */
  public @Nullable StorageNode findNode(Layout layout, int column) {
    return findNode(layout.nodeIds().get(column));
  }

  public Collection<StorageNode> getNodes() {
    return nodes.values();
  }

  public List<StorageNode> getNodes(int provider) {
    return nodesByProvider.get(provider);
  }

  public Membership getMembership() {
    return membership;
  }

  /**
   * Returns how many nodes must sync a write. It follows from the width and the kind of node, so a
   * layout that names too few nodes does not lower it.
   */
  public int getWriteQuorum(Layout layout) {
    StorageNode first = layout.nodeIds().isEmpty() ? null : findNode(layout, 0);
    StorageKind kind = first == null ? StorageKind.NATIVE : first.member.kind();
    return new Redundancy(layout.width(), kind.getReplicaCount(layout.width())).getWriteQuorum();
  }

  /** Returns whether {@code layout} has pieces on one machine that a new extent would not have. */
  public boolean isColocated(Layout layout) {
    var machines = new HashSet<String>();
    StorageNode first = findNode(layout, 0);
    for (int column = 0; column < layout.nodeIds().size(); column++) {
      StorageNode node = findNode(layout, column);
      if (node == null) {
        return false;
      }
      machines.add(node.member.machine());
    }
    return first != null
        && machines.size() < layout.nodeIds().size()
        && (layout.width() > 1 || machines.size() < countPeerMachines(first));
  }

  private long countPeerMachines(StorageNode node) {
    return getNodes(node.getProvider()).stream()
        .filter(peer -> peer.isEligible && peer.member.isPeerOf(node.member))
        .map(peer -> peer.member.machine())
        .distinct()
        .count();
  }

  /** Records that the listing of {@code incarnation} agrees with the directory. */
  public void markVerified(StorageNode node, long incarnation) {
    if (!node.isVerified && node.hasIncarnation(incarnation)) {
      node.isVerified = true;
      reportHealthChange();
    }
  }

  /** Returns the argument of {@link #applyListings} for the table of another thread. */
  public List<StorageNode.Listing> getListings(int provider) {
    return getNodes(provider).stream().map(StorageNode::getListing).toList();
  }

  public void applyListings(List<StorageNode.Listing> listings) {
    for (StorageNode.Listing listing : listings) {
      StorageNode node = findNode(listing.nodeId());
      if (node != null) {
        node.isVerified = listing.isVerified();
        node.setLackedArrays(listing.lackedCounters());
      }
    }
  }

  public void refreshMembership() {
    Membership current = environment.membership().get();
    if (!current.equals(membership)) {
      membership = current;
      applyMembership();
      reportHealthChange();
    }
  }

  private void applyMembership() {
    for (StorageMember member : membership.nodes()) {
      nodes.computeIfAbsent(member.id(), _ -> new StorageNode(member, listener == null, nanoTime()))
              .member =
          member;
    }
    Set<StorageMember> members = Set.copyOf(membership.nodes());
    nodes.values().removeIf(node -> !members.contains(node.member));
    nodesByProvider =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(
                provider ->
                    nodes.values().stream().filter(node -> node.getProvider() == provider).toList())
            .toList();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      var eligible = Set.copyOf(PeerGroup.listEligibleNodes(membership.listActiveNodes(provider)));
      getNodes(provider).forEach(node -> node.isEligible = eligible.contains(node.member));
    }
  }

  private void reportNodeChange(StorageNode node) {
    if (listener != null) {
      listener.onNodeChanged(node);
      listener.onHealthChanged();
    }
  }

  void reportHealthChange() {
    if (listener != null) {
      listener.onHealthChanged();
    }
  }

  /**
   * Sends {@code request}. The buffer of a {@link Response.Slots} is valid only during {@code
   * callback}.
   *
   * @param payloadBytes the size of the items that the request or its reply carries
   */
  public void sendRequest(
      StorageNode node, Request request, int payloadBytes, Consumer<Response> callback) {
    if (request instanceof Request.Put put) {
      sendPut(node, BufferPut.wrapPut(put), callback);
    } else if (!isStopped) {
      var call = new Call(node, TrafficClass.of(request), null, payloadBytes, callback);
      environment.transport().send(node.member, request, call.timeoutNanos, call);
    }
  }

  /** Sends {@code put}, whose buffer the caller may release once this method has returned. */
  public void sendPut(StorageNode node, BufferPut put, Consumer<Response> callback) {
    if (!isStopped) {
      boolean isInteractive = put.stream() == Request.Put.Stream.LOG;
      TrafficClass trafficClass = isInteractive ? TrafficClass.INTERACTIVE : TrafficClass.BULK;
      var call = new Call(node, trafficClass, put.stream(), put.items().readableBytes(), callback);
      environment.transport().sendPut(node.member, put, call.timeoutNanos, call);
    }
  }

  private void drainCalls() {
    isDrainScheduled.set(false);
    for (Call call = answeredCalls.poll(); call != null; call = answeredCalls.poll()) {
      call.complete();
    }
  }

  private void recordReply(StorageNode node, Response.NodeState state) {
    node.lastReplyNanos = nanoTime();
    boolean hasRestarted = node.state != null && !node.hasIncarnation(state.incarnation());
    boolean hasChanged =
        hasRestarted || !node.isReachable || node.isLowOnSpace() != state.lowSpace();
    node.state = state;
    node.isReachable = true;
    if (hasRestarted && listener != null) {
      if (node.isVerified) {
        node.unverifiedSinceNanos = node.lastReplyNanos;
      }
      node.isVerified = false;
      listener.onNodeRestarted(node);
    }
    if (hasChanged) {
      reportNodeChange(node);
    }
  }

  private void recordLoss(StorageNode node) {
    node.lastLossNanos = nanoTime();
    if (node.isReachable) {
      node.isReachable = false;
      reportNodeChange(node);
    }
  }

  /** One request. The transport passes it the response on any thread. */
  private final class Call implements Consumer<Response> {
    private final StorageNode node;
    private final boolean isInteractive;
    private final Request.Put.@Nullable Stream putStream;
    private final int payloadBytes;
    private final long timeoutNanos;
    private final Consumer<Response> callback;
    private final long ticket = listener == null ? 0 : listener.getTicket();
    private final long sentNanos = nanoTime();
    private @Nullable Response response;

    Call(
        StorageNode node,
        TrafficClass trafficClass,
        Request.Put.@Nullable Stream putStream,
        int payloadBytes,
        Consumer<Response> callback) {
      this.node = node;
      this.putStream = putStream;
      this.payloadBytes = payloadBytes;
      this.callback = callback;
      isInteractive = trafficClass == TrafficClass.INTERACTIVE;
      if (isInteractive && node.awaitedRequestCount++ == 0) {
        node.awaitedSinceNanos = sentNanos;
      }
      if (!isInteractive && putStream != null && node.unansweredPutCount++ == 0) {
        node.putSilentSinceNanos = sentNanos;
      }
      node.unansweredBulkBytes += isInteractive ? 0 : payloadBytes;
      timeoutNanos =
          isInteractive
              ? INTERACTIVE_TIMEOUT_NANOS + payloadBytes * TIMEOUT_NANOS_PER_BYTE
              : BULK_TIMEOUT_NANOS
                  + Math.min(node.unansweredBulkBytes, MAX_BACKLOG_BYTES) * TIMEOUT_NANOS_PER_BYTE
                  + BULK_LATENCY_MULTIPLE * node.getBulkLatencyNanos(sentNanos);
    }

    /** A put that has timed out counts too, or a latency above the timeout would stay unknown. */
    private void recordBulkResponse(Response received) {
      node.unansweredPutCount -= putStream == null ? 0 : 1;
      node.unansweredBulkBytes -= payloadBytes;
      long nowNanos = nanoTime();
      if (received instanceof Response.Reply && putStream != null) {
        node.putSilentSinceNanos = nowNanos;
      }
      if (received instanceof Response.Reply
          || (putStream != null && nowNanos - sentNanos >= BULK_TIMEOUT_NANOS)) {
        node.bulkLatency.recordLatency(nowNanos - sentNanos, nowNanos);
      }
    }

    @Override
    public void accept(Response received) {
      if (received instanceof Response.Slots reply) {
        reply.slots().retain();
      }
      response = received;
      answeredCalls.add(this);
      if (isStopped) {
        drainCalls();
      } else if (!isDrainScheduled.getAndSet(true)) {
        environment.scheduler().execute(NodeTable.this::drainCalls);
      }
    }

    void complete() {
      try {
        if (!isStopped && response != null) {
          handleResponse(response);
        }
      } finally {
        if (response instanceof Response.Slots reply) {
          reply.slots().release();
        }
      }
    }

    private void handleResponse(Response received) {
      if (isInteractive) {
        node.awaitedRequestCount--;
      } else {
        recordBulkResponse(received);
      }
      if (received instanceof Response.Reply reply) {
        recordReply(node, reply.state());
        if (isInteractive) {
          node.awaitedSinceNanos = node.lastReplyNanos;
        }
        if (listener != null) {
          listener.onNodeReplied(node, ticket);
        }
      } else if (node.lastReplyNanos - sentNanos <= 0) {
        recordLoss(node);
      }
      if (listener != null && putStream != null && !(received instanceof Response.Done)) {
        listener.onPutFailed(node, putStream, received);
      }
      // The listener may have stopped the table.
      if (!isStopped) {
        callback.accept(received);
      }
    }
  }
}
