package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.simulation.ReplyForger.Lie;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One node of a provider without spare nodes falsifies its replies for as long as a test runs. */
class LyingNodeTest {
  private static final long TIMEOUT_NANOS = SmallCluster.TIMEOUT_NANOS;

  private final SmallCluster shard = new SmallCluster(40);
  private final SeedCluster cluster = shard.cluster;

  private void checkLoadWithoutFailures(SimulatedClients clients) {
    int earlierCallCount = shard.recorder.getHistory().calls().size();
    clients.startClients();
    cluster.events.runFor(SECONDS.toNanos(2));
    clients.stopClients();
    assertThat(shard.recorder.getHistory().calls().stream().skip(earlierCallCount))
        .isNotEmpty()
        .filteredOn(call -> !call.hasDefiniteAnswer())
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void shardServesRecoversAndStopsWriting(Lie lie) throws IOException {
    cluster.getProviderNodes(0).forEach(node -> SmallCluster.setCapacity(node, 256 << 20));
    SimulatedClients clients = shard.createClients("r");
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    cluster.storageNodes.getFirst().setLies(Set.of(lie));
    cluster.rotateKey();
    checkLoadWithoutFailures(clients);
    cluster.events.runFor(SECONDS.toNanos(1));

    cluster.gateways.forEach(SimulatedGateway::crash);
    cluster.recoverGateways();

    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    checkLoadWithoutFailures(clients);
    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    shard.checkHistory();
    new IdleChecker(cluster, cluster.storageNodes.subList(1, cluster.storageNodes.size()))
        .waitUntilWritesStop(100 << 20);
  }
}
