package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.records.PoolCopy;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each gateway that believes that it leads a successor, which changes at random, and checks
 * the copies of the shuffle pool. Elections ignore successors, so warm, stale and cold gateways all
 * take over.
 */
final class SimulatedSuccessors {
  /** A window has 2 to about 100 pages, so most takeovers with a copy both adopt and refill. */
  private static final int CHUNK_PAGES = 4;

  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final int CHANGE_ODDS = 40;

  private final SimulatedCluster cluster;
  private final Map<String, SimulatedSuccessorStream> streamsByLeader = new HashMap<>();

  private SimulatedSuccessors(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Call it before the gateways start. */
  static void enableSuccessors(SimulatedCluster cluster) {
    cluster.mechanisms =
        new ScaledChunks(
            CHUNK_PAGES,
            () -> cluster.logChecker.onRefillChunkStarted(cluster.events.getNowNanos()));
    var successors = new SimulatedSuccessors(cluster);
    cluster.logChecker.setRefillLength(successors::countPagesToRefill);
    cluster.events.schedule(0, successors::runTick);
  }

  /** Returns the pages of the chunks that are newer than the gateway's covered page. */
  private int countPagesToRefill(String gatewayName, long[] window) {
    SimulatedGateway leader =
        cluster.gateways.stream()
            .filter(gateway -> gateway.getName().equals(gatewayName))
            .findFirst()
            .orElseThrow();
    long coveredSlot = leader.getReplica().getWarmState().getCopy().getCoveredSlot();
    int pageCount = 0;
    for (long slot : window) {
      pageCount = slot == coveredSlot && slot != Slots.NONE ? 0 : pageCount + 1;
    }
    return Math.ceilDiv(pageCount, CHUNK_PAGES) * CHUNK_PAGES;
  }

  private void runTick() {
    for (SimulatedGateway gateway : cluster.gateways) {
      checkCopy(gateway);
      SimulatedSuccessorStream stream = streamsByLeader.get(gateway.getName());
      if (stream == null && gateway.believesItLeads()) {
        streamsByLeader.put(gateway.getName(), startStream(gateway));
      } else if (stream != null
          && (!gateway.believesItLeads() || cluster.random.nextInt(CHANGE_ODDS) == 0)) {
        stream.close();
        streamsByLeader.remove(gateway.getName());
      }
    }
    Invariant.ADOPTED_COPY_IS_COMPLETE.check(
        cluster.metrics.getCount(Counter.INCOMPLETE_POOL_COPIES) == 0,
        () -> "a new leader found an entry missing from a page that its copy covers");
    cluster.events.schedule(TICK_NANOS, this::runTick);
  }

  private SimulatedSuccessorStream startStream(SimulatedGateway leader) {
    SimulatedGateway successor =
        cluster.drawElement(
            cluster.gateways.stream().filter(other -> !other.equals(leader)).toList());
    var stream =
        new SimulatedSuccessorStream(
            leader.getProcess(),
            leader.getReplica().getWarmState(),
            () -> successor.getReplica().getWarmState(),
            message -> {
              if (cluster.network.areConnected(leader.getName(), successor.getName())) {
                cluster.events.schedule(cluster.network.drawLatency(), message);
              }
            },
            cluster.random);
    stream.start();
    return stream;
  }

  private static void checkCopy(SimulatedGateway gateway) {
    ShardReplica replica = gateway.getReplica();
    RecordTable records = replica.getDirectory().getRecords();
    PoolCopy copy = replica.getWarmState().getCopy();
    Invariant.COPY_HOLDS_ONLY_LIVE_ENTRIES.check(
        copy.streamEntries().allMatch(entry -> entry.isLive(records)),
        () -> gateway.getName() + " holds a body that its directory no longer names");
  }
}
