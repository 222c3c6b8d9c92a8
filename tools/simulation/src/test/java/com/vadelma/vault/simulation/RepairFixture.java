package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A loaded shard, and where provider 0 stores its extents. Nodes are replaced after 60 s. */
final class RepairFixture {
  final LoadedCluster load;
  final SimulatedCluster cluster;

  RepairFixture(int nodeCount, Consumer<SimulatedCluster> configurer) {
    load = new LoadedCluster(1, nodeCount, configurer);
    cluster = load.cluster;
  }

  RepairFixture(int nodeCount, int machineCount) {
    this(nodeCount, cluster -> cluster.limitMachineCount(machineCount));
  }

  /** Runs without requests, and compares the maintained state with a scan ten times a second. */
  void runForSeconds(int seconds) {
    for (int count = 0; count < 10 * seconds; count++) {
      cluster.events.runFor(MILLISECONDS.toNanos(100));
      cluster.drawLeader().getReplica().checkMaintainedState();
    }
  }

  SimulatedStorageNode getNode(int id) {
    return cluster.storageNodes.get(id - 1);
  }

  static void replaceDisk(SimulatedStorageNode node) {
    node.crash();
    node.wipeDisk();
    node.start();
  }

  String getMachine(int nodeId) {
    return cluster.getMembership().nodes().get(nodeId - 1).machine();
  }

  /** Returns the nodes of provider 0 that share a machine with node {@code nodeId}. */
  List<SimulatedStorageNode> listNodesOfMachine(int nodeId) {
    return cluster.getMembership().nodes().stream()
        .filter(node -> node.provider() == 0 && node.machine().equals(getMachine(nodeId)))
        .map(node -> getNode(node.id()))
        .toList();
  }

  List<Extent> listExtents() {
    return List.copyOf(cluster.getCommittedDirectory().getPages().getExtents());
  }

  long countExtentsOn(int nodeId) {
    return listExtents().stream()
        .filter(extent -> Arrays.stream(extent.getReplicas(0)).anyMatch(id -> id == nodeId))
        .count();
  }

  long countMachines(Extent extent) {
    return Arrays.stream(extent.getReplicas(0)).mapToObj(this::getMachine).distinct().count();
  }

  /** Returns the number of extents with two pieces on one machine. */
  long countColocatedExtents() {
    return listExtents().stream()
        .filter(extent -> countMachines(extent) < extent.getReplicas(0).length)
        .count();
  }

  int getBacklog() {
    return getStatus().leader().repairBacklogExtents();
  }

  ShardStatus getStatus() {
    CompletableFuture<ShardStatus> status = cluster.drawLeader().getReplica().getStatus();
    assertThat(cluster.events.runUntil(SECONDS.toNanos(1), status::isDone)).isTrue();
    return status.join();
  }

  /** Changes the leader, and empties the caches and the shuffle pool. */
  void restartGateways() {
    cluster.gateways.forEach(SimulatedGateway::crash);
    cluster.gateways.forEach(SimulatedGateway::start);
    cluster.events.runFor(SECONDS.toNanos(3));
  }

  void assertAllRecordsAreReadable() {
    restartGateways();
    for (int index = 0; index < LoadedCluster.RECORD_COUNT; index++) {
      load.submitOperation(load.createFetch(index));
      cluster.events.runFor(MILLISECONDS.toNanos(1) / 2);
    }
    assertThat(load.takeAnswers()).hasSize(LoadedCluster.RECORD_COUNT).noneMatch(Answer::isFailure);
  }
}
