package com.vadelma.vault.storage.nodes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a leader's probes: to each provider for the barrier, to idle and unreachable nodes, and
 * <em>write probes</em> to a node that has failed a put.
 *
 * <p>A write probe is a put of random bytes, which is deleted again. A node takes no new extent
 * from a rejected put or a failed write probe until it has stored one. Retrying with real writes
 * instead would leave useless log pads at the other providers each time.
 */
public final class NodeProber {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProber.class);

  private static final Request PROBE = new Request.Probe();
  private static final int FIRST_HEDGE_NODE_COUNT = 2;

  /** The delay after the first hedge, after which all nodes of the provider are probed. */
  private static final long BROADCAST_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private static final long IDLE_PERIOD_NANOS = MILLISECONDS.toNanos(1000);
  private static final long UNREACHABLE_PERIOD_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_IDLE_PROBES_PER_TICK = 2;

  private static final long WRITE_PROBE_PERIOD_NANOS = MILLISECONDS.toNanos(1000);

  // As large as a typical put, because a link may drop only large packets.
  private static final int WRITE_PROBE_ITEM_COUNT = 8;
  private static final int WRITE_PROBE_ITEM_BYTES = 16 << 10;

  private static final Pattern UNPRINTABLE_CHARACTER = Pattern.compile("\\P{Print}");

  private final NodeTable table;
  private final Int2ObjectMap<ProbeState> statesByNodeId = new Int2ObjectOpenHashMap<>();

  /** By provider, the latest call of {@link #probeProviders} that one of its nodes has answered. */
  private final long[] answeredSequences = new long[Membership.PROVIDER_COUNT];

  private final HedgeDelay[] hedgeDelays = new HedgeDelay[Membership.PROVIDER_COUNT];
  private long lastSequence;
  private int nextIdleIndex;

  private static final class ProbeState {
    boolean isProbing;
    long lastProbeNanos;
    boolean isProbingWrites;
    long lastWriteProbeNanos;
    Request.Put.Stream failedStream = Request.Put.Stream.DATA;
  }

  public NodeProber(NodeTable table) {
    this.table = table;
    Arrays.setAll(hedgeDelays, _ -> HedgeDelay.forProbes());
  }

  /** Probes one responsive node of each provider, and more nodes if that one is late. */
  public void probeProviders() {
    long sequence = ++lastSequence;
    // The barrier waits for the slowest provider, so all share its delay.
    long hedgeDelayNanos = 0;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      probeResponsiveNodes(provider, 0, 1, sequence);
      hedgeDelayNanos = Math.max(hedgeDelayNanos, hedgeDelays[provider].getNanos());
    }
    table.schedule(hedgeDelayNanos, () -> hedgeProbes(sequence));
  }

  private void hedgeProbes(long sequence) {
    for (int index = 0; index < Membership.PROVIDER_COUNT; index++) {
      int provider = index;
      if (answeredSequences[provider] < sequence) {
        probeResponsiveNodes(provider, 1, FIRST_HEDGE_NODE_COUNT, sequence);
        table.schedule(BROADCAST_DELAY_NANOS, () -> broadcastProbes(provider, sequence));
      }
    }
  }

  private void broadcastProbes(int provider, long sequence) {
    if (answeredSequences[provider] < sequence) {
      for (StorageNode node : table.getNodes(provider)) {
        if (node.isInUse() && node.isReachable) {
          probeNodeOnce(node);
        }
      }
    }
  }

  /** Skips the first {@code ringOffset} nodes, since a hedge must not repeat the first probe's. */
  private void probeResponsiveNodes(int provider, int ringOffset, int count, long sequence) {
    List<StorageNode> nodes = table.getNodes(provider);
    long nowNanos = table.nanoTime();
    int responsiveCount = 0;
    for (int index = 0; index < nodes.size() && responsiveCount < ringOffset + count; index++) {
      StorageNode node = nodes.get((table.getEnvironment().shard() + index) % nodes.size());
      if (node.isInUse() && !node.isStalled(nowNanos) && responsiveCount++ >= ringOffset) {
        table.sendRequest(
            node,
            PROBE,
            0,
            response -> {
              recordAnswer(provider, sequence, response);
              if (response instanceof Response.Reply) {
                hedgeDelays[provider].recordLatency(table.nanoTime() - nowNanos);
              }
            });
      }
    }
    if (responsiveCount == 0 && ringOffset == 0) {
      // A stalled node answers in order, so a probe behind its backlog is the earliest contact.
      nodes.stream()
          .filter(node -> node.isInUse() && node.isReachable)
          .findFirst()
          .ifPresent(
              node ->
                  table.sendRequest(
                      node, PROBE, 0, response -> recordAnswer(provider, sequence, response)));
    }
  }

  private void recordAnswer(int provider, long sequence, Response response) {
    if (response instanceof Response.Reply) {
      answeredSequences[provider] = Math.max(answeredSequences[provider], sequence);
    }
  }

  /** Sends the probes and write probes that are due. */
  public void sendDueProbes() {
    long nowNanos = table.nanoTime();
    List<StorageNode> nodes = List.copyOf(table.getNodes());
    int firstIndex = nextIdleIndex;
    int idleProbeCount = 0;
    for (int index = firstIndex; index < firstIndex + nodes.size(); index++) {
      StorageNode node = nodes.get(index % nodes.size());
      ProbeState state = getState(node);
      if (!node.isReachable) {
        if (nowNanos - state.lastProbeNanos >= UNREACHABLE_PERIOD_NANOS) {
          probeNodeOnce(node);
        }
      } else if (node.needsWriteProbe) {
        sendDueWriteProbe(node, state);
      } else if (nowNanos - node.lastReplyNanos > IDLE_PERIOD_NANOS
          && idleProbeCount++ < MAX_IDLE_PROBES_PER_TICK) {
        probeNodeOnce(node);
        nextIdleIndex = (index + 1) % nodes.size();
      }
    }
  }

  /** Probes the node, unless it has left the cluster or an earlier probe is unanswered. */
  public void probeNode(int nodeId) {
    StorageNode node = table.findNode(nodeId);
    if (node != null) {
      probeNodeOnce(node);
    }
  }

  private void probeNodeOnce(StorageNode node) {
    ProbeState state = getState(node);
    if (!state.isProbing) {
      state.isProbing = true;
      state.lastProbeNanos = table.nanoTime();
      table.sendRequest(node, PROBE, 0, _ -> state.isProbing = false);
    }
  }

  /** Records that {@code node} answered a put with anything but success. */
  public void onPutFailed(StorageNode node, Request.Put.Stream stream, Response response) {
    if (response instanceof Response.Rejected rejected) {
      suspendWrites(node, rejected.reason());
    }
    requestWriteProbe(node, stream);
  }

  /** Each stream has its own queue at the node, so the probe uses the one that failed. */
  public void requestWriteProbe(StorageNode node, Request.Put.Stream stream) {
    ProbeState state = getState(node);
    node.needsWriteProbe = true;
    state.failedStream = stream;
    if (node.isReachable) {
      sendDueWriteProbe(node, state);
    }
  }

  private void sendDueWriteProbe(StorageNode node, ProbeState state) {
    long nowNanos = table.nanoTime();
    if (state.isProbingWrites || nowNanos - state.lastWriteProbeNanos < WRITE_PROBE_PERIOD_NANOS) {
      return;
    }
    state.isProbingWrites = true;
    state.lastWriteProbeNanos = nowNanos;
    var put =
        Request.Put.createWriteProbe(
            node.getId(),
            WRITE_PROBE_ITEM_COUNT,
            WRITE_PROBE_ITEM_BYTES,
            state.failedStream,
            table.getEnvironment().random());
    table.sendRequest(
        node,
        put,
        0,
        response -> {
          state.isProbingWrites = false;
          // A put without a reply may have been stored too.
          table.sendRequest(node, new Request.Delete(List.of(put.extent())), 0, _ -> {});
          if (!(response instanceof Response.Done)) {
            suspendWrites(node, "a write probe failed");
            return;
          }
          node.needsWriteProbe = false;
          if (node.areWritesSuspended) {
            node.areWritesSuspended = false;
            table.reportHealthChange();
          }
        });
  }

  private void suspendWrites(StorageNode node, String untrustedReason) {
    if (node.areWritesSuspended) {
      return;
    }
    node.areWritesSuspended = true;
    node.suspensionNanos = table.nanoTime();
    table.reportHealthChange();
    if (node.isReachable) {
      LOG.warn(
          "Shard {}: node {} cannot take writes ({}); check its disk and its release.",
          table.getEnvironment().shard(),
          node.member.name(),
          UNPRINTABLE_CHARACTER.matcher("%.200s".formatted(untrustedReason)).replaceAll("?"));
    }
  }

  private ProbeState getState(StorageNode node) {
    ProbeState state = statesByNodeId.get(node.getId());
    if (state == null) {
      state = new ProbeState();
      state.lastProbeNanos = table.nanoTime() - UNREACHABLE_PERIOD_NANOS;
      state.lastWriteProbeNanos = table.nanoTime() - WRITE_PROBE_PERIOD_NANOS;
      statesByNodeId.put(node.getId(), state);
    }
    return state;
  }
}
