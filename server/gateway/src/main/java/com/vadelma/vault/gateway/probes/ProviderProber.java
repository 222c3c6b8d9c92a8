package com.vadelma.vault.gateway.probes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ProviderDelays;
import com.vadelma.vault.consensus.comparison.Delay;
import com.vadelma.vault.consensus.comparison.ProbeTimer;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Times round trips to a write quorum of each provider, with probes that write nothing. Every
 * gateway probes the same nodes, the first that reply, so that a slow node makes no gateway look
 * slower than another. Thread-safe.
 */
public final class ProviderProber implements ProviderDelays, AutoCloseable {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(150);
  private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /** Counting ticks keeps a pause of this process from counting against a provider. */
  private static final int UNREACHABLE_AFTER_TICKS = 8;

  /**
   * Hundreds of handshakes at once would delay the rounds of the shards that this gateway leads.
   */
  private static final int MAX_SILENT_PROBES_PER_TICK = 4;

  private static final class NodeState {
    final ProbeTimer timer = new ProbeTimer();
    long lastProbeTick;
    long lastReplyTick;

    /** Whether its last probe got no reply. */
    boolean isSilent;
  }

  private final Scheduler scheduler;
  private final StorageTransport transport;
  private final Supplier<Membership> membership;
  private final PutProber puts;
  private final Map<Integer, NodeState> statesByNodeId = new HashMap<>();
  private long tick;
  private volatile List<Integer> unreachableProviders = List.of();
  private volatile boolean isClosed;

  /** {@code transport} must share no connection with {@code puts}, since a lost put blocks one. */
  public ProviderProber(
      Scheduler scheduler,
      StorageTransport transport,
      Supplier<Membership> membership,
      PutProber puts) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.membership = membership;
    this.puts = puts;
  }

  public void start() {
    scheduler.execute(this::runTick);
  }

  /** Returns the providers of which no write quorum has replied for over a second. */
  public List<Integer> getUnreachableProviders() {
    return unreachableProviders;
  }

  @Override
  public synchronized Delay pollDelay() {
    Delay slowest = puts.getDelay();
    long now = scheduler.nanoTime();
    long maxRoundTripNanos = 0;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<StorageMember> nodes = listNodes(provider);
      if (nodes.isEmpty()) {
        continue;
      }
      long[] nanos =
          selectProbedNodes(nodes).stream()
              .mapToLong(node -> getState(node).timer.pollMaxNanos(now))
              .sorted()
              .toArray();
      int quorum = computeWriteQuorum(nodes);
      maxRoundTripNanos =
          Math.max(maxRoundTripNanos, nanos.length < quorum ? 0 : nanos[quorum - 1]);
      Delay delay =
          nanos.length < quorum || unreachableProviders.contains(provider)
              ? Delay.ofFault("it reaches too few nodes of provider " + provider)
              : Delay.ofNanos("a round trip to provider " + provider + " takes", nanos[quorum - 1]);
      slowest = delay.millis() > slowest.millis() ? delay : slowest;
    }
    puts.recordRoundTrip(Math.min(maxRoundTripNanos, PROBE_TIMEOUT_NANOS));
    return slowest;
  }

  @Override
  public PutReport getPutReport() {
    return puts.getReport();
  }

  @Override
  public void setMemberReports(List<PutReport> reports) {
    puts.setMemberReports(reports);
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private synchronized void runTick() {
    if (isClosed) {
      return;
    }
    tick++;
    Set<Integer> suspectedIds = puts.collectSuspectedNodes();
    var unreachable = new ArrayList<Integer>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<StorageMember> nodes = listNodes(provider);
      if (nodes.isEmpty()) {
        continue;
      }
      probeNodes(nodes, suspectedIds);
      long replyCount =
          nodes.stream()
              .filter(node -> tick - getState(node).lastReplyTick <= UNREACHABLE_AFTER_TICKS)
              .count();
      if (replyCount < computeWriteQuorum(nodes)) {
        unreachable.add(provider);
      }
    }
    unreachableProviders = List.copyOf(unreachable);
    puts.probeNodes(suspectedIds, node -> !getState(node).isSilent);
    scheduler.schedule(TICK_NANOS, this::runTick);
  }

  private void probeNodes(List<StorageMember> nodes, Set<Integer> suspectedIds) {
    List<StorageMember> selected = selectProbedNodes(nodes);
    nodes.stream()
        .filter(node -> selected.contains(node) || suspectedIds.contains(node.id()))
        .forEach(this::probeNode);
    nodes.stream()
        .filter(node -> getState(node).isSilent && !getState(node).timer.isRunning())
        .sorted(Comparator.comparingLong(node -> getState(node).lastProbeTick))
        .limit(MAX_SILENT_PROBES_PER_TICK)
        .toList()
        .forEach(this::probeNode);
  }

  private List<StorageMember> listNodes(int provider) {
    return PeerGroup.listEligibleNodes(membership.get().listActiveNodes(provider));
  }

  /** Returns as many nodes as an extent takes, or all that are not silent. */
  private List<StorageMember> selectProbedNodes(List<StorageMember> nodes) {
    return nodes.stream()
        .filter(node -> !getState(node).isSilent)
        .limit(Redundancy.forStripes(nodes).nodeCount())
        .toList();
  }

  static int computeWriteQuorum(List<StorageMember> nodes) {
    return Math.min(Redundancy.forStripes(nodes).getWriteQuorum(), nodes.size());
  }

  private void probeNode(StorageMember node) {
    NodeState state = getState(node);
    if (!state.timer.isRunning()) {
      state.lastProbeTick = tick;
      state.timer.startProbe(scheduler.nanoTime());
      transport.send(
          node,
          new Request.Probe(),
          PROBE_TIMEOUT_NANOS,
          response -> {
            boolean isAnswered = response instanceof Response.Reply;
            scheduler.execute(() -> recordResult(state, isAnswered));
          });
    }
  }

  private synchronized void recordResult(NodeState state, boolean isAnswered) {
    state.timer.finishProbe(scheduler.nanoTime());
    state.isSilent = !isAnswered;
    if (isAnswered) {
      state.lastReplyTick = tick;
    }
  }

  private NodeState getState(StorageMember node) {
    return statesByNodeId.computeIfAbsent(
        node.id(),
        _ -> {
          // A node that joins has not been silent before, although it may raise the write quorum.
          var state = new NodeState();
          state.lastReplyTick = tick;
          return state;
        });
  }
}
