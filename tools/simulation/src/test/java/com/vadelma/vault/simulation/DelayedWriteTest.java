package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Keyed writes arrive again after their keys may have expired, as from a paused gateway. */
class DelayedWriteTest {
  @Test
  void delayedRepetitionsKeepTheHistoryLinearizable() {
    var shard = new SmallCluster(20);
    SeedCluster cluster = shard.cluster;
    SimulatedClients clients = shard.createClients("r");
    clients.enableDelayedRepetitions();
    assertThat(clients.storeAllRecords(SmallCluster.TIMEOUT_NANOS)).isTrue();

    clients.startClients();
    cluster.events.runFor(SECONDS.toNanos(4));
    SimulatedProcess leader = cluster.drawLeader().getProcess();
    leader.pause();
    cluster.events.runFor(SECONDS.toNanos(4));
    clients.stopClients();
    cluster.events.runFor(MINUTES.toNanos(7));
    leader.resume();
    cluster.events.runFor(SimulatedClients.MAX_REPETITION_DELAY_NANOS - MINUTES.toNanos(7));

    assertThat(clients.fetchAllRecords(SmallCluster.TIMEOUT_NANOS)).isTrue();
    shard.checkHistory();
  }
}
