package com.vadelma.vault.gateway;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ProviderAccess;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Probes the providers, whether or not this gateway leads a shard, to find its {@link
 * ProviderAccess}. A provider counts as silent unless a write quorum of its nodes replies.
 *
 * <p>It counts ticks instead of time, so a pause of this process does not count against a provider.
 * The getters and {@link #close} are thread-safe; the rest runs on the scheduler.
 */
final class ProviderMonitor implements AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int PROBE_INTERVAL_TICKS = 2;

  // The ticks of silence after which each step is taken.
  private static final int SEARCH_AFTER_TICKS = 4;
  private static final int UNSTABLE_AFTER_TICKS = 7;
  private static final int CUT_OFF_AFTER_TICKS = 14;

  /**
   * The ticks without silence after which the access is CONNECTED again. This exceeds the time to
   * reopen a connection, by which gateways differ at the end of an outage.
   */
  private static final int RECOVERY_TICKS = 30;

  /**
   * Limits the probes of further nodes, because hundreds of handshakes at once would delay the
   * rounds of the shards that this gateway leads.
   */
  private static final int MAX_SEARCH_PROBES_PER_TICK = 4;

  private static final class NodeState {
    long lastProbeTick;
    long lastReplyTick;
    boolean isProbing;

    /** A node that joins has not been silent before, although it may raise the write quorum. */
    NodeState(long firstTick) {
      lastReplyTick = firstTick - 1;
    }
  }

  private final Scheduler scheduler;
  private final StorageTransport transport;
  private final Supplier<Membership> membership;

  private final Map<Integer, NodeState> statesByNodeId = new HashMap<>();
  private final List<RoundTripWindow> roundTrips =
      Stream.generate(RoundTripWindow::new).limit(Membership.PROVIDER_COUNT).toList();
  private long tick;
  private long lastUnstableTick;
  private volatile ProviderAccess access = ProviderAccess.UNSTABLE;
  private volatile List<Integer> unreachableProviders = List.of();
  private volatile long roundTripMillis;
  private volatile boolean isClosed;

  ProviderMonitor(
      Scheduler scheduler, StorageTransport transport, Supplier<Membership> membership) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.membership = membership;
  }

  void start() {
    scheduler.execute(this::runTick);
  }

  ProviderAccess getAccess() {
    return access;
  }

  /** Returns the lasting round trip to the slowest provider, or 0 while that of any is unknown. */
  long getRoundTripMillis() {
    return roundTripMillis;
  }

  /** Returns the providers that make the access {@link ProviderAccess#CUT_OFF}. */
  List<Integer> getUnreachableProviders() {
    return unreachableProviders;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void runTick() {
    if (isClosed) {
      return;
    }
    tick++;
    var unreachable = new ArrayList<Integer>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      long silentTicks = probeProvider(provider);
      if (silentTicks >= UNSTABLE_AFTER_TICKS) {
        lastUnstableTick = tick;
      }
      if (silentTicks >= CUT_OFF_AFTER_TICKS) {
        unreachable.add(provider);
      }
    }
    unreachableProviders = List.copyOf(unreachable);
    LongSummaryStatistics millis =
        roundTrips.stream().mapToLong(RoundTripWindow::getRoundTripMillis).summaryStatistics();
    roundTripMillis = millis.getMin() == 0 ? 0 : millis.getMax();
    if (!unreachable.isEmpty()) {
      access = ProviderAccess.CUT_OFF;
    } else {
      boolean isStable = tick - lastUnstableTick >= RECOVERY_TICKS;
      access = isStable ? ProviderAccess.CONNECTED : ProviderAccess.UNSTABLE;
    }
    scheduler.schedule(TICK_NANOS, this::runTick);
  }

  /**
   * Probes as many of the nodes that replied last as an extent takes, and other nodes only while
   * that is silent.
   *
   * @return the ticks since a write quorum replied
   */
  private long probeProvider(int provider) {
    List<StorageMember> nodes =
        PeerGroup.listEligibleNodes(membership.get().listActiveNodes(provider)).stream()
            .sorted(Comparator.comparingLong(node -> -getState(node).lastReplyTick))
            .toList();
    if (nodes.isEmpty()) {
      return 0;
    }
    Redundancy redundancy = Redundancy.forStripes(nodes);
    int quorum = computeWriteQuorum(nodes);
    long silentTicks = tick - getState(nodes.get(quorum - 1)).lastReplyTick;
    nodes.stream().limit(redundancy.nodeCount()).filter(this::isProbeDue).forEach(this::probeNode);
    if (silentTicks >= SEARCH_AFTER_TICKS) {
      nodes.stream()
          .filter(this::isProbeDue)
          .sorted(Comparator.comparingLong(node -> getState(node).lastProbeTick))
          .limit(MAX_SEARCH_PROBES_PER_TICK)
          .forEach(this::probeNode);
    }
    return silentTicks;
  }

  static int computeWriteQuorum(List<StorageMember> nodes) {
    return Math.min(Redundancy.forStripes(nodes).getWriteQuorum(), nodes.size());
  }

  private boolean isProbeDue(StorageMember node) {
    NodeState state = getState(node);
    return !state.isProbing && tick - state.lastProbeTick >= PROBE_INTERVAL_TICKS;
  }

  private void probeNode(StorageMember node) {
    NodeState state = getState(node);
    state.isProbing = true;
    state.lastProbeTick = tick;
    long sentNanos = scheduler.nanoTime();
    transport.send(
        node,
        new Request.Probe(),
        PROBE_TIMEOUT_NANOS,
        response ->
            scheduler.execute(
                () -> {
                  state.isProbing = false;
                  if (response instanceof Response.Reply) {
                    state.lastReplyTick = tick;
                    roundTrips
                        .get(node.provider())
                        .recordRoundTrip(
                            TimeUnit.NANOSECONDS.toSeconds(tick * TICK_NANOS),
                            scheduler.nanoTime() - sentNanos);
                  }
                }));
  }

  private NodeState getState(StorageMember node) {
    return statesByNodeId.computeIfAbsent(node.id(), _ -> new NodeState(tick));
  }
}
