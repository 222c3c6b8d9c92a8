package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.history.Call;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import java.util.List;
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
  @CsvSource({"1, 0, 3.0", "1, 1, 1.0", "2, 0, 2.0", "4, 0, 1.5"})
  void gatewayEgressMatchesTheSettings(int dataPieces, int forwardWrites, double expectedRatio) {
    loadRecords(dataPieces, forwardWrites);
    assertThat(cluster.traffic.getEgressRatio()).isCloseTo(expectedRatio, within(0.05));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0", "4, 0"})
  void recordsSurviveTheLossOfEachPairOfAdjacentNodesInTurn(int dataPieces, int forwardWrites) {
    loadRecords(dataPieces, forwardWrites);
    for (int index = 0; index <= dataPieces; index++) {
      replaceDisks(index);
      replaceDisks(index + 1);
      cluster.events.runFor(TIMEOUT_NANOS);
    }
    checkAllRecords();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void repairBesideAForgingNodeRestoresAuthenticRedundancy(int dataPieces) {
    loadRecords(dataPieces, 0);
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
  void forgingRelayCannotAlterTheOtherCopies() {
    loadRecords(1, 1);
    listNodes(0).forEach(SimulatedStorageNode::startForgingToPeers);
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    listNodes(0).forEach(SimulatedStorageNode::crash);
    checkAllRecords();
  }

  @Test
  void pausedRelayCostsOnlyTheHedgeDelay() {
    loadRecords(1, 1);
    long startNanos = recorder.getElapsedNanos();
    clients.startClients();
    for (int pause = 0; pause < 6; pause++) {
      listNodes(pause % 3).forEach(node -> node.getProcess().pause());
      cluster.events.runFor(MILLISECONDS.toNanos(500));
      listNodes(pause % 3).forEach(node -> node.getProcess().resume());
      cluster.events.runFor(MILLISECONDS.toNanos(200));
    }
    clients.stopClients();
    assertThat(recorder.getHistory().calls())
        .filteredOn(call -> call.startNanos() >= startNanos)
        .hasSizeGreaterThan(100)
        .allMatch(Call::hasDefiniteAnswer)
        .extracting(call -> call.endNanos() - call.startNanos())
        .allMatch(latencyNanos -> latencyNanos < MILLISECONDS.toNanos(100));
  }

  private void loadRecords(int dataPieces, int forwardWrites) {
    ObjectNode values = Json.MAPPER.valueToTree(new ShardSettings(512, 3, 2000, 86_400, 60, 64, 4));
    values.put("data_pieces", dataPieces).put("forward_writes", forwardWrites);
    ShardSettings settings = Json.MAPPER.convertValue(values, ShardSettings.class);
    var scenario =
        new Scenario(
            Scenario.Kind.SURVIVABLE_FAULTS,
            settings,
            3,
            dataPieces + 2,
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
