package com.vadelma.vault.consensus.group;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.consensus.comparison.ProbeTimer;
import com.vadelma.vault.consensus.transport.PeerConnection;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import com.vadelma.vault.consensus.transport.Threads;
import java.io.IOException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls every other gateway for its {@link PeerReport}. The reports feed the vote threshold, leader
 * placement and failover. Thread-safe.
 */
final class PeerMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** For a gateway that shares no group with this one, and so takes no part in its failover. */
  private static final Duration UNRELATED_POLL_INTERVAL = Duration.ofMillis(700);

  private static final Duration MAX_REPORT_AGE = Duration.ofSeconds(1);

  /** A new connection that fails sooner than this was refused, as opposed to timing out. */
  private static final Duration MAX_REFUSAL_TIME = Duration.ofMillis(500);

  private record Sample(long requestNanos, PeerReport report) {}

  private final PeerNetwork network;
  private final Set<Integer> hostedShards;
  private final Map<String, Thread> pollers = new ConcurrentHashMap<>();
  private final Map<String, Sample> samples = new ConcurrentHashMap<>();
  private final Map<String, ProbeTimer> timers = new ConcurrentHashMap<>();
  private final Set<String> stoppedPeers = ConcurrentHashMap.newKeySet();

  /** {@code hostedShards} is a thread-safe view. */
  PeerMonitor(PeerNetwork network, Set<Integer> hostedShards) {
    this.hostedShards = hostedShards;
    this.network = network;
  }

  /** Polls exactly {@code peers} from now on. */
  void setPeers(Set<String> peers) {
    pollers.forEach(
        (peer, poller) -> {
          if (!peers.contains(peer)) {
            poller.interrupt();
            pollers.remove(peer);
          }
        });
    for (String peer : peers) {
      pollers.computeIfAbsent(
          peer, _ -> Threads.startDaemon("raft-poll-" + peer, () -> pollPeer(peer)));
    }
  }

  /** Returns the recent reports, by gateway name. */
  Map<String, PeerReport> getReports() {
    return getReportsSince(System.nanoTime() - MAX_REPORT_AGE.toNanos());
  }

  /** Returns the reports that were requested after {@code startNanos}, by gateway name. */
  Map<String, PeerReport> getReportsSince(long startNanos) {
    Map<String, PeerReport> reports = new HashMap<>();
    samples.forEach(
        (peer, sample) -> {
          if (sample.requestNanos() - startNanos > 0) {
            reports.put(peer, sample.report());
          }
        });
    return reports;
  }

  /**
   * Returns the longest poll since the last call, or the greatest value if {@code peer} is lost.
   */
  long pollRoundTripNanos(String peer) {
    long nanos = getTimer(peer).pollMaxNanos(System.nanoTime());
    return samples.containsKey(peer) ? nanos : Long.MAX_VALUE;
  }

  private ProbeTimer getTimer(String peer) {
    return timers.computeIfAbsent(peer, _ -> new ProbeTimer());
  }

  /** Returns the gateways whose machine answers but whose Raft port is closed. */
  Set<String> getStoppedPeers() {
    return Set.copyOf(stoppedPeers);
  }

  @Override
  public void close() {
    setPeers(Set.of());
  }

  private void pollPeer(String peer) throws InterruptedException {
    while (true) {
      long connectNanos = System.nanoTime();
      try {
        pollOnConnection(peer, network.openConnection(peer));
      } catch (IOException | RuntimeException e) {
        network.closeSpareConnections(peer);
        if (samples.remove(peer) != null) {
          LOG.warn("gateway {} is unreachable: {}", peer, e.toString());
          continue;
        }
        // A failed name lookup is fast too, but says nothing about the peer.
        if (!(e instanceof UnknownHostException)
            && System.nanoTime() - connectNanos < MAX_REFUSAL_TIME.toNanos()) {
          stoppedPeers.add(peer);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Polls until {@code connection} fails, or becomes a spare for the next change of leader. */
  private void pollOnConnection(String peer, PeerConnection connection)
      throws IOException, InterruptedException {
    boolean isSpare = false;
    try {
      while (!isSpare) {
        long requestNanos = System.nanoTime();
        getTimer(peer).startProbe(requestNanos);
        byte[] reply =
            connection.sendRequest(FrameType.STATUS, 0, new byte[0], PeerNetwork.REQUEST_TIMEOUT);
        getTimer(peer).finishProbe(System.nanoTime());
        PeerReport report = Json.MAPPER.readValue(reply, PeerReport.class);
        samples.put(peer, new Sample(requestNanos, report));
        stoppedPeers.remove(peer);
        boolean isUnrelated =
            !report.groups().isEmpty()
                && Collections.disjoint(report.groups().keySet(), hostedShards);
        isSpare = !isUnrelated && network.offerSpareConnection(peer, connection);
        // Connects again at once, since only a failed poll shows that the spares are broken.
        if (!isSpare) {
          Thread.sleep(isUnrelated ? UNRELATED_POLL_INTERVAL : POLL_INTERVAL);
        }
      }
    } finally {
      if (!isSpare) {
        connection.close();
      }
    }
  }
}
