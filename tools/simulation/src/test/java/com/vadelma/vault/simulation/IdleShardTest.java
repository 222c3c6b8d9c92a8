package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.history.HistoryRecorder;
import org.junit.jupiter.api.Test;

class IdleShardTest {
  private static final int MIN_PAD_POOL_SIZE = 64;

  /**
   * The shuffle pool's minimum size exceeds the records, so every entry that is read stays in the
   * pool.
   */
  @Test
  void pooledEntriesDoNotPinSweptExtents() {
    var settings = new ShardSettings(512, 2, 2000, 86_400, 60, MIN_PAD_POOL_SIZE, 1000);
    var scenario =
        new Scenario(
            Scenario.Kind.NO_FAULTS, settings, 3, 3, 100, 4, 0, 500_000, MILLISECONDS.toNanos(20));
    var cluster = new SimulatedCluster(1, _ -> scenario);
    var clients =
        new SimulatedClients(cluster, new HistoryRecorder(1, cluster.events::getNowNanos), "r");
    cluster.startNodes();
    assertThat(clients.storeAllRecords(SECONDS.toNanos(20))).isTrue();
    clients.startClients();
    cluster.events.runFor(SECONDS.toNanos(2));
    clients.stopClients();
    cluster.events.runFor(SECONDS.toNanos(5));

    assertThat(cluster.getCommittedDirectory().getPages().getPageCount())
        .isLessThan(10 * MIN_PAD_POOL_SIZE);
    assertThat(clients.fetchAllRecords(SECONDS.toNanos(20))).isTrue();
  }
}
