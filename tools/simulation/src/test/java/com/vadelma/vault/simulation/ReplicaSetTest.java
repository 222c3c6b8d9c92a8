package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted faults, in virtual time, for each way of writing a replica set. */
class ReplicaSetTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(20);

  private SimulatedCluster cluster;
  private HistoryRecorder recorder;
  private SimulatedClients clients;

  @ParameterizedTest
  @CsvSource({"3, 3.0", "5, 2.0", "6, 1.5", "11, 1.25"})
  void gatewayEgressMatchesTheLayout(int nodeCount, double expectedRatio) {
    loadRecords(nodeCount);
    assertThat(cluster.traffic.getEgressRatio()).isCloseTo(expectedRatio, within(0.05));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6, 11})
  void recordsSurviveTheLossOfEachPairOfAdjacentNodesInTurn(int nodeCount) {
    loadRecords(nodeCount);
    for (int index = 0; index < nodeCount - 1; index++) {
      replaceDisks(index);
      replaceDisks(index + 1);
      cluster.events.runFor(TIMEOUT_NANOS);
    }
    checkAllRecords();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6, 11})
  void repairBesideAForgingNodeRestoresAuthenticRedundancy(int nodeCount) {
    loadRecords(nodeCount);
    for (SimulatedStorageNode node : listNodes(0)) {
      node.setForgingShares(true);
      node.startForgingToPeers();
    }
    replaceDisks(1);
    cluster.events.runFor(TIMEOUT_NANOS);
    listNodes(2).forEach(SimulatedStorageNode::crash);
    checkAllRecords();
  }

  @Test
  void repairFromOneHonestSourceRestoresRedundancy() {
    checkRepairFromOneSource(_ -> {});
  }

  @Test
  void repairDoesNotCopyAForgedShareFromItsOnlySource() {
    checkRepairFromOneSource(SimulatedStorageNode::startForgingToPeers);
  }

  /** Repairs a copy while one peer is down, and later leaves it as the only one that can serve. */
  private void checkRepairFromOneSource(Consumer<SimulatedStorageNode> sourceConfigurer) {
    loadRecords(3);
    // Closes the extents, and gives each its three copies.
    replaceDisks(1);
    cluster.events.runFor(TIMEOUT_NANOS);
    SimulatedStorageNode forgingNode = listNodes(0).getFirst();
    SimulatedStorageNode honestNode = listNodes(2).getFirst();
    forgingNode.setForgingShares(true);
    sourceConfigurer.accept(forgingNode);
    honestNode.crash();
    RepairFixture.replaceDisk(listNodes(1).getFirst());
    cluster.events.runFor(SECONDS.toNanos(3));

    honestNode.start();
    new RedundancyChecker(cluster).waitForRedundancy();
    honestNode.crash();
    cluster.gateways.forEach(SimulatedGateway::crash);
    cluster.gateways.forEach(SimulatedGateway::start);
    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS))
        .as("the repaired copy is authentic")
        .isTrue();
  }

  private void loadRecords(int nodeCount) {
    var settings = new ShardSettings(512, 3, 2000, 86_400, 60, 64, 4);
    var scenario =
        new Scenario(
            Scenario.Kind.SURVIVABLE_FAULTS,
            settings,
            3,
            nodeCount,
            100,
            4,
            0,
            500_000,
            MILLISECONDS.toNanos(20));
    cluster = new SimulatedCluster(1, _ -> scenario);
    recorder = new HistoryRecorder(1, cluster.events::getNowNanos);
    clients = new SimulatedClients(cluster, recorder, "r");
    cluster.startNodes();
    cluster.events.runFor(SECONDS.toNanos(1));
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    cluster.events.runFor(SECONDS.toNanos(1));
  }

  /** Returns the node at {@code index} of each provider. */
  private List<SimulatedStorageNode> listNodes(int index) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .mapToObj(provider -> cluster.getProviderNodes(provider).get(index))
        .toList();
  }

  private void replaceDisks(int index) {
    for (SimulatedStorageNode node : listNodes(index)) {
      node.crash();
      node.wipeDisk();
      node.start();
    }
  }

  private void checkAllRecords() {
    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }
}
