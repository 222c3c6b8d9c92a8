package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import org.junit.jupiter.api.Test;

class LogRepairTest {
  private static final int NODES_PER_PROVIDER = 3;

  private boolean losesBatches = true;

  @Test
  void idleShardRepairsLogBatchesThatLackACopy() {
    var scenario =
        new Scenario(
            Scenario.Kind.NO_FAULTS,
            ScenarioGenerator.createSettings(PadFormat.SEED, 40_000, 86_400, 1),
            3,
            NODES_PER_PROVIDER,
            1,
            1,
            0,
            MILLISECONDS.toNanos(1),
            1);
    var cluster = new SeedCluster(0, _ -> scenario, new BatchLoss());
    cluster.startNodes();
    var clients =
        new SimulatedClients(cluster, new HistoryRecorder(0, cluster.events::getNowNanos), "r");
    assertThat(clients.storeAllRecords(SECONDS.toNanos(30))).isTrue();
    losesBatches = false;

    cluster.log.electLeader();
    cluster.events.runFor(SECONDS.toNanos(60));

    assertThat(new InventoryChecker(cluster).findIncompleteColumn())
        .as("an incomplete column")
        .isEmpty();
  }

  /** Loses the log batches that go to one node of each provider. */
  private final class BatchLoss implements EngineDecorator {
    @Override
    public StorageTransport decorateTransport(StorageTransport transport, Scheduler scheduler) {
      return (node, request, timeoutNanos, callback) -> {
        if (losesBatches
            && node.id() % NODES_PER_PROVIDER == 0
            && request instanceof Request.Put put
            && put.stream() == Request.Put.Stream.LOG) {
          scheduler.schedule(
              timeoutNanos, () -> callback.accept(new Response.Unreachable("timeout")));
        } else {
          transport.send(node, request, timeoutNanos, callback);
        }
      };
    }
  }
}
