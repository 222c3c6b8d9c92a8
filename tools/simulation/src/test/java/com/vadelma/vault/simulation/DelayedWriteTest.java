package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import org.junit.jupiter.api.Test;

/** Keyed writes arrive again after their keys may have expired, as from a paused gateway. */
class DelayedWriteTest {
  private static final long SEED = 1;
  private static final long SERVICE_TIMEOUT_NANOS = SECONDS.toNanos(20);

  @Test
  void delayedRepetitionsKeepTheHistoryLinearizable() {
    var cluster =
        new SimulatedCluster(
            SEED, random -> Scenario.drawScenario(Scenario.Kind.SURVIVABLE_FAULTS, random));
    var recorder = new HistoryRecorder(SEED, cluster.events::getNowNanos);
    var clients = new SimulatedClients(cluster, recorder, "r");
    cluster.startNodes();
    cluster.events.runFor(SECONDS.toNanos(1));
    clients.enableDelayedRepetitions();
    assertThat(clients.storeAllRecords(SERVICE_TIMEOUT_NANOS)).isTrue();
    clients.startClients();
    cluster.events.runFor(SECONDS.toNanos(4));

    SimulatedProcess leader = cluster.drawLeader().getProcess();
    leader.pause();
    cluster.events.runFor(SECONDS.toNanos(4));
    clients.stopClients();
    cluster.events.runFor(MINUTES.toNanos(7));
    leader.resume();
    cluster.events.runFor(SimulatedClients.MAX_REPETITION_DELAY_NANOS - MINUTES.toNanos(7));

    assertThat(clients.fetchAllRecords(SERVICE_TIMEOUT_NANOS)).isTrue();
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }
}
