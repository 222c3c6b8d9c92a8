package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repairs and drains at a provider with several nodes on each machine, in virtual time. */
class MachineRedundancyTest {
  @Test
  void backlogShowsAChangeOfMachinesBeforeTheLeadersNextTick() {
    var shard = new RepairFixture(4, 4);
    assertThat(shard.getBacklog()).isZero();

    shard.cluster.limitMachineCount(3);

    assertThat(shard.getBacklog()).isPositive();
  }

  @Test
  void longOutageOfTwoMachinesDoesNotGatherCopiesOnTheThird() {
    var shard = new RepairFixture(9, 3);
    shard.listNodesOfMachine(1).forEach(SimulatedStorageNode::crash);
    shard.listNodesOfMachine(2).forEach(SimulatedStorageNode::crash);
    shard.runForSeconds(75);
    shard.cluster.getProviderNodes(0).forEach(SimulatedStorageNode::start);
    shard.runForSeconds(10);
    assertThat(shard.getBacklog()).isZero();
    assertThat(shard.countColocatedExtents()).isZero();

    shard.listNodesOfMachine(3).forEach(RepairFixture::replaceDisk);

    shard.assertAllRecordsAreReadable();
  }

  /** The rows are whole copies, a stripe with a spare machine, and a stripe that is too wide. */
  @ParameterizedTest
  @CsvSource({"4, 1, 3", "7, 7, 6", "7, 7, 5"})
  void colocatedPiecesAreInTheBacklogUntilTheyHaveMoved(
      int nodeCount, int oldMachineCount, int newMachineCount) {
    var shard = new RepairFixture(nodeCount, oldMachineCount);
    shard.runForSeconds(3);
    assertThat(shard.getBacklog()).isZero();

    shard.cluster.limitMachineCount(newMachineCount);
    shard.load.runLoad(60);
    assertThat(shard.countColocatedExtents()).isPositive();
    assertThat(shard.getBacklog()).isPositive();
    shard.load.takeAnswers();
    shard.runForSeconds(30);

    assertThat(shard.countColocatedExtents()).isZero();
    assertThat(shard.getBacklog()).isZero();
    shard.assertAllRecordsAreReadable();
  }

  /** Node 2 is alone on its machine in the first row, and has a neighbor in the second. */
  @ParameterizedTest
  @CsvSource({"7, 6", "12, 6"})
  void drainNeverPutsTwoPiecesOfAStripeOnOneMachine(int nodeCount, int machineCount) {
    var shard = new RepairFixture(nodeCount, machineCount);
    assertThat(shard.countExtentsOn(2)).isPositive();

    shard.cluster.drainNode(shard.getNode(2));
    for (int second = 0; second < 30; second++) {
      shard.runForSeconds(1);
      assertThat(shard.countColocatedExtents()).isZero();
    }

    assertThat(shard.countExtentsOn(2)).isZero();
    assertThat(shard.getBacklog()).isZero();
  }

  @Test
  void providerWithTwoMachinesKeepsACopyOnEach() {
    var shard = new RepairFixture(6, 2);
    shard.runForSeconds(3);
    assertThat(shard.getBacklog()).isZero();

    shard.listNodesOfMachine(1).forEach(SimulatedStorageNode::crash);
    shard.runForSeconds(75);
    shard.listNodesOfMachine(1).forEach(SimulatedStorageNode::start);
    shard.runForSeconds(10);

    assertThat(shard.listExtents()).extracting(shard::countMachines).containsOnly(2L);
    assertThat(shard.getBacklog()).isZero();
  }
}
