package com.vadelma.vault.shard.store.nodes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.ShareCode;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.ShardStatus.WriteFaults;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.ProviderHealth;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends a leader's requests to storage nodes, and derives their health from the answers. */
public final class StorageNodes implements ProviderHealth {
  public static final long REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(1200);
  private static final long IDLE_PROBE_NANOS = MILLISECONDS.toNanos(1000);
  private static final long UNREACHABLE_PROBE_NANOS = MILLISECONDS.toNanos(100);

  private static final int MAX_IDLE_PROBES_PER_TICK = 2;
  private static final int HEDGED_PROBE_NODES = 2;
  private static final long PROBE_HEDGE_NANOS = MILLISECONDS.toNanos(10);

  private final LeaderContext context;
  private final IntSupplier shardCount;
  private final Supplier<Membership> membershipSource;
  private final StorageTransport transport;
  private final ShareCode firstFormatCode;
  private final WriteMonitor writeMonitor;

  /**
   * By provider. Only one that stores write probes and still fails batches can spend its budget.
   */
  private final List<FailedWriteBudget> failureBudgets;

  private final List<BatchProbe> batchProbes;
  private final IdleWriteBudget idleBudget;

  private final Int2ObjectMap<StorageNode> nodes = new Int2ObjectLinkedOpenHashMap<>();
  private List<List<StorageNode>> nodesByProvider = List.of();

  /** For each provider, that of a new striped extent. */
  private List<Redundancy> redundancies = List.of();

  private @Nullable Membership membership;
  private Consumer<StorageNode> restartListener = _ -> {};
  private Predicate<StorageNode> holdsExtents = _ -> true;
  private long lastNodeReturnNanos;
  private long overdueTicket;

  /** When the latest of the requests that have a reply was sent. */
  private long lastRepliedSentNanos;

  /**
   * For each provider, the barrier's last ticket when a request was sent that it answers promptly.
   */
  private final long[] requestedTickets = new long[Membership.PROVIDER_COUNT];

  // Summaries of the nodes' health, recomputed when it changes.
  private List<Integer> unreachableProviders = List.of();
  private List<Integer> unwritableProviders = List.of();
  private boolean spaceLow;

  /** For each provider, the nodes from which placement chooses. */
  private List<List<StorageNode>> placementCandidates = List.of();

  public StorageNodes(
      LeaderContext context,
      IntSupplier shardCount,
      Supplier<Membership> membershipSource,
      StorageTransport transport) {
    this.context = context;
    this.shardCount = shardCount;
    this.membershipSource = membershipSource;
    this.transport = transport;
    lastRepliedSentNanos = context.nanoTime();
    firstFormatCode = ShareCode.of(context.settings.dataPieces());
    writeMonitor = new WriteMonitor(context, this);
    failureBudgets =
        Stream.generate(() -> new FailedWriteBudget(context, 0, this::summarizeHealth))
            .limit(Membership.PROVIDER_COUNT)
            .toList();
    batchProbes =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(
                provider -> new BatchProbe(context, this, provider, failureBudgets.get(provider)))
            .toList();
    idleBudget = new IdleWriteBudget(context);
    refreshMembership();
  }

  /** Returns the code of a {@code layout} without stripes. */
  public ShareCode getCode(Layout layout) {
    return layout.formatVersion() == ExtentFormat.FIRST_VERSION ? firstFormatCode : ShareCode.of(1);
  }

  /** Returns the number of shards that use these nodes. */
  public int getShardCount() {
    return shardCount.getAsInt();
  }

  /** Returns the redundancy of a new striped extent at {@code provider}. */
  public Redundancy getRedundancy(int provider) {
    return redundancies.get(provider);
  }

  /**
   * Returns the redundancy that {@code layout} requires. A layout of an earlier release can name
   * fewer nodes, which does not lower its write quorum.
   */
  public Redundancy getRedundancy(Layout layout) {
    int width = layout.isStriped() ? layout.stripeWidth() : getCode(layout).getDataPieceCount();
    int[] nodeIds = layout.nodeIds();
    StorageNode first = nodeIds.length == 0 ? null : findNode(nodeIds[0]);
    StorageKind kind = first == null ? StorageKind.NATIVE : first.member.kind();
    return new Redundancy(width, Math.max(nodeIds.length, kind.getReplicaCount(width)));
  }

  /** Sets the test for whether the directory places an extent on a node. */
  public void setExtentLookup(Predicate<StorageNode> lookup) {
    holdsExtents = lookup;
  }

  /** Sets who is told when a node replies with an incarnation that is new to this leader. */
  public void setRestartListener(Consumer<StorageNode> listener) {
    restartListener = listener;
  }

  /** Returns the node, or null if it has left the cluster. */
  public @Nullable StorageNode findNode(int id) {
    return nodes.get(id);
  }

  /** Returns those of {@code ids} that are still members. */
  public List<StorageNode> findNodes(int[] ids) {
    var found = new ArrayList<StorageNode>(ids.length);
    for (int id : ids) {
      StorageNode node = nodes.get(id);
      if (node != null) {
        found.add(node);
      }
    }
    return found;
  }

  public Collection<StorageNode> getNodes() {
    return nodes.values();
  }

  public List<StorageNode> getNodes(int provider) {
    return nodesByProvider.get(provider);
  }

  /**
   * Returns where {@code provider} stores a new extent: in whole copies unless {@code isStriped}.
   * The layout has all required nodes and machines, or else no node and so no write quorum.
   */
  public Layout chooseLayout(int provider, boolean isStriped) {
    int width = isStriped ? redundancies.get(provider).width() : 1;
    List<StorageNode> candidates = placementCandidates.get(provider);
    List<StorageNode> chosen =
        width > 1
            ? ReplicaPlacement.chooseStripeNodes(
                candidates, context.shard, shardCount.getAsInt(), width, context.random)
            : ReplicaPlacement.chooseReplicas(
                candidates,
                (context.shard + context.random.nextDouble()) / shardCount.getAsInt(),
                context.random);
    var layout =
        new Layout(
            width,
            chosen.stream().mapToInt(StorageNode::getId).toArray(),
            ExtentFormat.CURRENT_VERSION);
    return new ReplicaSet(this, layout).lacksRedundancy()
        ? new Layout(width, new int[0], ExtentFormat.CURRENT_VERSION)
        : layout;
  }

  /** Returns whether enough nodes of {@code layout} accept writes to make a batch durable. */
  public boolean hasWriteQuorum(Layout layout) {
    int writableCount = 0;
    for (int id : layout.nodeIds()) {
      StorageNode node = findNode(id);
      writableCount += node != null && node.acceptsWrites() ? 1 : 0;
    }
    return writableCount >= getRedundancy(layout).getWriteQuorum();
  }

  /**
   * Returns whether a new extent would have fewer unreachable or full nodes than {@code layout}.
   */
  public boolean hasHealthierLayout(int provider, Layout layout) {
    int penalty = sumLastingPenalties(layout);
    return penalty > 0 && sumLastingPenalties(chooseLayout(provider, layout.isStriped())) < penalty;
  }

  private int sumLastingPenalties(Layout layout) {
    return findNodes(layout.nodeIds()).stream().mapToInt(StorageNode::getLastingWritePenalty).sum();
  }

  /**
   * Returns whether writes to {@code layout} wait for a slow node, and a new extent's would not.
   */
  public boolean hasFasterLayout(int provider, Layout layout) {
    return !hasFastQuorum(layout) && hasFastQuorum(chooseLayout(provider, layout.isStriped()));
  }

  public boolean hasFastQuorum(Layout layout) {
    return findNodes(layout.nodeIds()).stream()
            .filter(node -> node.acceptsWrites() && !node.isSlow())
            .count()
        >= getRedundancy(layout).getWriteQuorum();
  }

  @Override
  public List<Integer> getUnreachableProviders() {
    return unreachableProviders;
  }

  @Override
  public boolean isWritable() {
    return unwritableProviders.isEmpty();
  }

  /** Returns whether the providers are writable, and the {@link IdleWriteBudget} is not spent. */
  public boolean allowsWrites() {
    return isWritable() && !idleBudget.isSpent();
  }

  public WriteFaults findWriteFaults() {
    return new WriteFaults(
        unwritableProviders.stream()
            .filter(provider -> !unreachableProviders.contains(provider))
            .toList(),
        nodes.values().stream()
            .filter(StorageNode::isUnwritable)
            .map(node -> node.member.name())
            .toList());
  }

  public IdleWriteBudget getIdleBudget() {
    return idleBudget;
  }

  /** Counts one provider's shares of a finished batch against the write budgets. */
  void recordBatch(int provider, long batchBytes, boolean isDurable) {
    idleBudget.recordBatch(batchBytes);
    failureBudgets.get(provider).recordBatch(batchBytes, isDurable);
  }

  @Override
  public boolean isSpaceLow() {
    return spaceLow;
  }

  @Override
  public long getLastNodeReturnNanos() {
    return lastNodeReturnNanos;
  }

  /** Returns whether any node has replied to a request that was sent at or after {@code nanos}. */
  boolean hasReplyToRequestSince(long nanos) {
    return lastRepliedSentNanos - nanos >= 0;
  }

  public void sendRequest(StorageNode node, Request request, Consumer<Response> callback) {
    sendRequest(node, request, REQUEST_TIMEOUT_NANOS, callback);
  }

  public void sendRequest(
      StorageNode node, Request request, long timeoutNanos, Consumer<Response> callback) {
    sendRequest(node, request, timeoutNanos, _ -> {}, callback);
  }

  /** Also runs {@code preparation} on the transport's thread, before {@code callback}. */
  public void sendRequest(
      StorageNode node,
      Request request,
      long timeoutNanos,
      Consumer<Response> preparation,
      Consumer<Response> callback) {
    long ticket = context.barrier.getLastTicket();
    if (request instanceof Request.Get
        || (request instanceof Request.Put put && put.stream() == Request.Put.Stream.LOG)) {
      requestedTickets[node.getProvider()] = ticket;
    }
    long sentNanos = context.nanoTime();
    if (node.outstandingRequests++ == 0) {
      node.awaitedSinceNanos = sentNanos;
    }
    Consumer<Response> handler =
        response -> {
          node.outstandingRequests--;
          if (response instanceof Response.Reply reply) {
            if (node.isInUse) {
              context.barrier.onProviderReplied(node.getProvider(), ticket);
            }
            lastRepliedSentNanos += Math.max(0, sentNanos - lastRepliedSentNanos);
            recordReply(node, reply);
          } else if (node.lastReplyNanos - sentNanos <= 0) {
            node.hasLostRequest = true;
            if (node.reachable && !(request instanceof Request.Put && node.areWritesSuspended)) {
              node.reachable = false;
              summarizeHealth();
            }
          }
          if (request instanceof Request.Put put) {
            writeMonitor.recordPutOutcome(node, put.stream(), response, sentNanos);
          }
          callback.accept(response);
        };
    transport.send(
        node.member,
        request,
        timeoutNanos,
        response -> {
          try {
            preparation.accept(response);
            context.executeInBatch(() -> handler.accept(response));
          } catch (RuntimeException e) {
            // The transport would only log it, whereas the shard thread halts the process.
            context.execute(
                () -> {
                  throw e;
                });
          }
        });
  }

  private void recordReply(StorageNode node, Response.Reply reply) {
    node.lastReplyNanos = context.nanoTime();
    node.awaitedSinceNanos = node.lastReplyNanos;
    node.hasLostRequest = false;
    boolean hasSpaceChanged = node.isLowOnSpace() != reply.state().lowSpace();
    boolean isNewIncarnation =
        node.state == null || node.state.incarnation() != reply.state().incarnation();
    node.state = reply.state();
    if (isNewIncarnation || !node.reachable) {
      lastNodeReturnNanos = node.lastReplyNanos;
      idleBudget.onNodeReturned(node);
    }
    if (!node.reachable || hasSpaceChanged) {
      node.reachable = true;
      summarizeHealth();
    }
    if (isNewIncarnation) {
      node.verified = false;
      restartListener.accept(node);
    }
  }

  @Override
  public void probeProviders() {
    long ticket = context.barrier.getLastTicket();
    probeBestNodes(provider -> requestedTickets[provider] < ticket, 1);
    // Hedges only the last probes. On a busy shard, later ones avoid a node that has not replied.
    context.schedule(
        PROBE_HEDGE_NANOS,
        () -> {
          if (context.barrier.getRoundTicket() == ticket) {
            probeBestNodes(
                provider -> !context.barrier.hasContacted(provider, ticket), HEDGED_PROBE_NODES);
          }
        });
  }

  private void probeBestNodes(IntPredicate needsProbe, int nodeCount) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      if (needsProbe.test(provider)) {
        getNodes(provider).stream()
            .filter(StorageNode::isInUse)
            .sorted(Comparator.comparingInt(StorageNode::getReadPenalty))
            .limit(nodeCount)
            .forEach(node -> sendRequest(node, new Request.Probe(), _ -> {}));
      }
    }
  }

  /** Probes idle and unreachable nodes, and all nodes of a provider that holds up the barrier. */
  public void probeSilentNodes() {
    long now = context.nanoTime();
    for (StorageNode node : nodes.values()) {
      boolean due =
          node.reachable
              ? !context.barrier.hasContacted(node.getProvider(), overdueTicket)
              : now - node.lastProbeNanos > UNREACHABLE_PROBE_NANOS;
      if (due && !node.probing) {
        probeNode(node);
      }
    }
    nodes.values().stream()
        .filter(
            node -> node.reachable && !node.probing && now - node.lastReplyNanos > IDLE_PROBE_NANOS)
        .sorted(Comparator.comparingLong(node -> node.lastReplyNanos - now))
        .limit(MAX_IDLE_PROBES_PER_TICK)
        .forEach(this::probeNode);
    batchProbes.forEach(BatchProbe::sendDueProbes);
    overdueTicket = context.barrier.getRoundTicket();
  }

  private void probeNode(StorageNode node) {
    node.probing = true;
    node.lastProbeNanos = context.nanoTime();
    sendRequest(node, new Request.Probe(), _ -> node.probing = false);
  }

  /** Returns the membership that the next {@link #refreshMembership} applies. */
  public Membership getLatestMembership() {
    return membershipSource.get();
  }

  public void refreshMembership() {
    Membership current = membershipSource.get();
    boolean hasChanged = !current.equals(membership);
    if (hasChanged) {
      applyMembership(current);
    }
    for (StorageNode node : nodes.values()) {
      boolean isInUse = node.isEligible || holdsExtents.test(node);
      hasChanged |= isInUse != node.isInUse;
      node.isInUse = isInUse;
    }
    if (hasChanged) {
      summarizeHealth();
    }
  }

  private void applyMembership(Membership current) {
    membership = current;
    idleBudget.onTrustedEvent();
    for (StorageMember member : current.nodes()) {
      nodes.computeIfAbsent(member.id(), _ -> new StorageNode(member, context.nanoTime())).member =
          member;
    }
    nodes.values().removeIf(node -> !current.nodes().contains(node.member));
    nodesByProvider =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(
                provider ->
                    nodes.values().stream().filter(node -> node.getProvider() == provider).toList())
            .toList();
    redundancies =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(provider -> Redundancy.forStripes(current.listActiveNodes(provider)))
            .toList();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      var eligibleNodes = Set.copyOf(PeerGroup.listEligibleNodes(listActiveNodes(provider)));
      for (StorageNode node : getNodes(provider)) {
        node.providerNodes = getNodes(provider);
        node.isEligible = eligibleNodes.contains(node.member);
      }
    }
  }

  void summarizeHealth() {
    unreachableProviders =
        listProviders(
            provider ->
                getNodes(provider).stream().noneMatch(node -> node.isInUse && node.reachable));
    unwritableProviders =
        listProviders(
            provider ->
                !hasQuorumOf(provider, StorageNode::acceptsWrites)
                    || failureBudgets.get(provider).isSuspended());
    Predicate<StorageNode> hasSpace =
        node -> !node.isLowOnSpace() && (node.reachable || !unwritableProviders.isEmpty());
    spaceLow =
        !listProviders(
                provider -> !hasQuorumOf(provider, hasSpace) && hasQuorumOf(provider, _ -> true))
            .isEmpty();
    placementCandidates =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(this::listPlacementCandidates)
            .toList();
  }

  /** Returns the eligible nodes, without the groups that lack a write quorum if another has one. */
  private List<StorageNode> listPlacementCandidates(int provider) {
    List<PeerGroup> groups = listGroupsWithQuorum(provider, StorageNode::acceptsWrites);
    return groups.isEmpty()
        ? getNodes(provider).stream().filter(node -> node.isEligible).toList()
        : groups.stream()
            .flatMap(group -> group.nodes().stream())
            .map(member -> nodes.get(member.id()))
            .toList();
  }

  private static List<Integer> listProviders(IntPredicate condition) {
    return IntStream.range(0, Membership.PROVIDER_COUNT).filter(condition).boxed().toList();
  }

  private boolean hasQuorumOf(int provider, Predicate<StorageNode> condition) {
    return !listGroupsWithQuorum(provider, condition).isEmpty();
  }

  private List<PeerGroup> listGroupsWithQuorum(int provider, Predicate<StorageNode> condition) {
    return PeerGroup.listGroupsWithQuorum(
        listActiveNodes(provider), member -> condition.test(nodes.get(member.id())));
  }

  private List<StorageMember> listActiveNodes(int provider) {
    return Objects.requireNonNull(membership).listActiveNodes(provider);
  }
}
