package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Gives each gateway that believes that it leads a successor, which changes at random. Elections
 * ignore successors, so warm, stale and cold gateways all take over.
 */
final class SuccessorStreams {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final int CHANGE_ODDS = 40;

  private final SeedCluster cluster;
  private final Map<String, SimulatedSuccessorStream> streamsByLeader = new HashMap<>();

  SuccessorStreams(SeedCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts and closes streams, now and periodically. */
  void updateStreams() {
    for (SimulatedGateway gateway : cluster.gateways) {
      SimulatedSuccessorStream stream = streamsByLeader.get(gateway.getName());
      if (stream == null && gateway.believesItLeads()) {
        streamsByLeader.put(gateway.getName(), startStream(gateway));
      } else if (stream != null
          && (!gateway.believesItLeads() || cluster.random.nextInt(CHANGE_ODDS) == 0)) {
        stream.close();
        streamsByLeader.remove(gateway.getName());
      }
    }
    cluster.events.schedule(TICK_NANOS, this::updateStreams);
  }

  private SimulatedSuccessorStream startStream(SimulatedGateway leader) {
    SimulatedGateway successor =
        cluster.drawElement(
            cluster.gateways.stream().filter(other -> !other.equals(leader)).toList());
    var stream =
        new SimulatedSuccessorStream(
            leader.getProcess(),
            leader.getWarmState(),
            successor::getWarmState,
            message -> {
              if (cluster.network.areConnected(leader.getName(), successor.getName())) {
                cluster.events.schedule(cluster.network.drawLatency(), message);
              }
            },
            cluster.random);
    stream.start();
    return stream;
  }
}
