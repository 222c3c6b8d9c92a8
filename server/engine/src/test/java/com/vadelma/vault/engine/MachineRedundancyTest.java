package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.LoadedShard.listDistinctFailures;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import com.vadelma.vault.testing.ExpectedFailure;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repairs and drains at a provider whose nodes share machines or have two operators. */
class MachineRedundancyTest {
  private static final String NEW_OPERATOR = "new-operator";

  private LoadedShard shard;

  /** Leaves a shard whose repair has moved the pieces apart, as far as the machines allow. */
  private void loadShard(int nodeCount, int machineCount) {
    shard = new LoadedShard(nodeCount);
    shard.updateMembers(node -> "machine" + node.id() % machineCount, _ -> false);
    shard.advanceSeconds(30);
    assertThat(shard.getBacklog()).isZero();
  }

  private String getMachine(int nodeId) {
    return shard.fixture.membership.nodes().get(nodeId - 1).machine();
  }

  private List<MemoryNode> listNodesOfMachine(int nodeId) {
    return shard.fixture.membership.nodes().stream()
        .filter(node -> node.provider() == 0 && node.machine().equals(getMachine(nodeId)))
        .map(node -> shard.getNode(node.id()))
        .toList();
  }

  private long countMachines(Layout layout) {
    return layout.nodeIds().stream().map(this::getMachine).distinct().count();
  }

  private long countColocatedExtents() {
    return shard.listLayouts().stream()
        .filter(layout -> countMachines(layout) < layout.nodeIds().size())
        .count();
  }

  @Test
  void longOutageOfTwoMachinesDoesNotGatherCopiesOnTheThird() {
    loadShard(9, 3);
    listNodesOfMachine(1).forEach(node -> node.setLink(Link.REFUSING));
    listNodesOfMachine(2).forEach(node -> node.setLink(Link.REFUSING));
    shard.advanceSeconds(75);
    shard.listNodes(0).forEach(node -> node.setLink(Link.UP));
    shard.advanceSeconds(10);

    assertThat(shard.getBacklog()).isZero();
    assertThat(countColocatedExtents()).isZero();
    listNodesOfMachine(3).forEach(node -> node.restart(false));
    shard.checkRecordsFromProviders();
  }

  /** The rows are whole copies, a stripe with a spare machine, and a stripe that is too wide. */
  @ParameterizedTest
  @CsvSource({"4, 1, 3", "7, 7, 6", "7, 7, 5"})
  void colocatedPiecesAreInTheBacklogUntilTheyHaveMoved(
      int nodeCount, int oldMachineCount, int newMachineCount) {
    loadShard(nodeCount, oldMachineCount);

    // Nodes 1 and 2 get one machine.
    shard.updateMembers(
        node -> "machine" + Math.max(0, node.id() - 2) % newMachineCount, _ -> false);
    shard.runLoad(60);

    assertThat(countColocatedExtents()).isPositive();
    assertThat(shard.getBacklog()).isPositive();
    shard.advanceSeconds(30);
    assertThat(countColocatedExtents()).isZero();
    assertThat(shard.getBacklog()).isZero();
    shard.checkRecordsFromProviders();
  }

  /** Node 2 is alone on its machine in the first row, and has a neighbor in the second. */
  @ParameterizedTest
  @CsvSource({"7, 6", "12, 6"})
  void drainNeverPutsTwoPiecesOfAStripeOnOneMachine(int nodeCount, int machineCount) {
    loadShard(nodeCount, machineCount);
    assertThat(shard.countExtentsOn(2)).isPositive();
    shard.fixture.commitListener = (_, _) -> assertThat(countColocatedExtents()).isZero();

    shard.drainNodes(2);
    shard.advanceSeconds(30);

    assertThat(shard.countExtentsOn(2)).isZero();
    assertThat(shard.getBacklog()).isZero();
  }

  @Test
  void providerWithTwoMachinesKeepsACopyOnEach() {
    loadShard(6, 2);
    listNodesOfMachine(1).forEach(node -> node.setLink(Link.REFUSING));
    shard.advanceSeconds(75);
    listNodesOfMachine(1).forEach(node -> node.restart(true));
    shard.advanceSeconds(10);

    assertThat(shard.listLayouts()).extracting(this::countMachines).containsOnly(2L);
    assertThat(shard.getBacklog()).isZero();
  }

  @Test
  void drainEndsWhileTheOnlySpareIsDown() {
    loadShard(7, 7);
    shard.getNode(7).setLink(Link.REFUSING);

    shard.drainNodes(1);
    shard.advanceSeconds(90);

    assertThat(shard.countExtentsOn(1)).isZero();
    shard.getNode(1).setLink(Link.REFUSING);
    shard.checkRecordsFromProviders();
  }

  @Test
  @ExpectedFailure(issue = "N-replacement-timer", message = "extents on the node after 70 s")
  void newLeaderContinuesTheDelayBeforeAReplacement() {
    loadShard(7, 7);
    shard.getNode(1).setLink(Link.REFUSING);
    shard.advanceSeconds(40);

    shard.fixture.restartFromCheckpoint();
    shard.advanceSeconds(13);
    assertThat(shard.countExtentsOn(1)).as("extents on the node after 53 s").isPositive();
    shard.advanceSeconds(17);

    assertThat(shard.countExtentsOn(1)).as("extents on the node after 70 s").isZero();
    assertThat(shard.getBacklog()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "6, 1"})
  void operatorWithTooFewNodesTakesNoExtent(int nodeCount, int addedCount) {
    shard = new LoadedShard(nodeCount);
    List<MemoryNode> addedNodes = shard.addNodes(NEW_OPERATOR, addedCount);

    shard.runLoad(2000);

    assertThat(listDistinctFailures(shard.takeAnswers())).isEmpty();
    assertThat(addedNodes).extracting(MemoryNode::getUsedBytes).containsOnly(0L);
  }

  @Test
  void writesAreRefusedIfNoOperatorHasThreeNodes() {
    shard = new LoadedShard(3);
    shard.addNodes(NEW_OPERATOR, 1);
    shard.drainNodes(1);
    shard.advanceSeconds(1);

    assertThat(shard.fixture.execute(createStore(0, new byte[100])))
        .isEqualTo(new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE));
  }

  @Test
  void drainedNodesDoNotHideAnOutageOfTheirProvider() {
    shard = new LoadedShard(3);
    List<MemoryNode> addedNodes = shard.addNodes(NEW_OPERATOR, 3);
    shard.drainNodes(1, 2, 3);
    shard.advanceSeconds(30);
    assertThat(List.of(1, 2, 3)).extracting(shard::countExtentsOn).containsOnly(0L);

    addedNodes.forEach(node -> node.setLink(Link.REFUSING));
    assertOutage();
    shard.fixture.restartFromCheckpoint();
    shard.advanceSeconds(3);
    assertOutage();

    addedNodes.forEach(node -> node.restart(true));
    shard.checkRecordsFromProviders();
  }

  /** Fetches an absent record, which needs no share. */
  private void assertOutage() {
    assertThat(shard.fixture.execute(createFetch(-1))).isInstanceOf(Outcome.Refused.class);
    assertThat(shard.fixture.getStatus().leader().unreachableProviders()).containsExactly(0);
  }

  @Test
  void ageOfTheOldestExtentGrowsUntilARefreshReleasesIt() {
    loadShard(3, 3);
    shard.advanceSeconds(100);
    assertThat(shard.fixture.getStatus().extents().oldestAgeSeconds()).isBetween(100L, 135L);

    shard.fixture.keyring = shard.fixture.keyring.addGeneration(new SecureRandom());
    shard.advanceSeconds(30);

    assertThat(shard.fixture.getStatus().extents().oldestAgeSeconds()).isBetween(1L, 31L);
  }
}
