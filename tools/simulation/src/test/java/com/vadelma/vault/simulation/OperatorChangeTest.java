package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import com.vadelma.vault.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A provider whose nodes have two operators, in virtual time. */
class OperatorChangeTest {
  private static final String NEW_OPERATOR = "new-operator";

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "6, 1"})
  void operatorWithTooFewNodesTakesNoExtent(int nodeCount, int addedCount) {
    var shard = new RepairFixture(nodeCount, _ -> {});
    List<SimulatedStorageNode> addedNodes = addNodes(shard, addedCount);
    shard.load.runLoad(2000);
    assertThat(shard.load.takeAnswers()).noneMatch(Answer::isFailure);
    assertThat(addedNodes).extracting(SimulatedStorageNode::getPutBytes).containsOnly(0L);
    assertThat(shard.listExtents())
        .filteredOn(extent -> !extent.getFormat().isLog())
        .extracting(extent -> extent.getReplicas(0).length)
        .containsOnly(nodeCount);
  }

  @Test
  void writesAreRefusedIfNoOperatorHasThreeNodes() {
    var shard = new RepairFixture(3, _ -> {});
    addNodes(shard, 1);
    shard.cluster.drainNode(shard.getNode(1));
    shard.runForSeconds(1);
    shard.load.submitOperation(shard.load.createStore(0, 100));
    assertThat(shard.load.takeAnswers())
        .extracting(Answer::outcome)
        .containsExactly(new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE));
  }

  @Test
  void drainedNodesDoNotHideAnOutageOfTheirProvider() {
    var shard = new RepairFixture(3, _ -> {});
    List<SimulatedStorageNode> addedNodes = addNodes(shard, 3);
    shard.cluster.drainNodes(node -> node.id() <= 3);
    shard.runForSeconds(30);
    assertThat(List.of(1, 2, 3)).extracting(shard::countExtentsOn).containsOnly(0L);

    addedNodes.forEach(SimulatedStorageNode::crash);
    assertOutage(shard);
    shard.restartGateways();
    assertOutage(shard);
    addedNodes.forEach(SimulatedStorageNode::start);
    shard.assertAllRecordsAreReadable();
  }

  /** Nodes of two operators do not copy from each other, so only the sweep can move an extent. */
  @Test
  @ExpectedFailure(issue = "A10", message = "extents on a draining node")
  void drainFinishesDespiteQuarantinedPages() {
    var shard = new RepairFixture(3, _ -> {});
    shard.cluster.getProviderNodes(1).forEach(node -> node.setForgingShares(true));
    addNodes(shard, 3);

    shard.cluster.drainNodes(node -> node.id() <= 3);
    shard.runForSeconds(30);

    assertThat(shard.getStatus().quarantinedPages()).isPositive();
    assertThat(shard.countExtentsOn(1)).as("extents on a draining node").isZero();
  }

  /** Fetches an absent record, which needs no share. */
  private static void assertOutage(RepairFixture shard) {
    shard.load.submitOperation(shard.load.createFetch(LoadedCluster.RECORD_COUNT));
    assertThat(shard.load.takeAnswers()).singleElement().matches(Answer::isFailure);
    assertThat(shard.getStatus().leader().unreachableProviders()).containsExactly(0);
  }

  private static List<SimulatedStorageNode> addNodes(RepairFixture shard, int addedCount) {
    int oldCount = shard.cluster.getProviderNodes(0).size();
    for (int index = 0; index < addedCount; index++) {
      shard.cluster.addStorageNode(0, NEW_OPERATOR);
    }
    return shard.cluster.getProviderNodes(0).subList(oldCount, oldCount + addedCount);
  }
}
