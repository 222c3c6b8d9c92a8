package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Full providers, on the production storage engine, which enforces its capacity. */
class DiskSpaceTest {
  private static final long TIMEOUT_NANOS = SmallCluster.TIMEOUT_NANOS;
  private static final int CAPACITY_BYTES = 128 << 20;

  private final SmallCluster shard = new SmallCluster(100);
  private final SeedCluster cluster = shard.cluster;
  private final List<SimulatedStorageNode> closingNodes = cluster.getProviderNodes(0);

  /** Returns the batches of records, of which the last is stored only in part. */
  private List<SimulatedClients> loadUntilRefused() {
    var batches = new ArrayList<SimulatedClients>();
    do {
      assertThat(batches).as("stored batches").hasSizeLessThan(40);
      batches.add(shard.createClients("batch" + batches.size() + "-"));
    } while (batches.getLast().storeAllRecords(SECONDS.toNanos(3)));
    assertThat(shard.recorder.getHistory().calls().getLast().answer().detail())
        .endsWith("DISK_FULL");
    return batches;
  }

  @Test
  void shardThatIsLoadedUntilRefusedSurvivesARefreshAndARestartAndDeletesMakeRoom() {
    closingNodes.forEach(node -> SmallCluster.setCapacity(node, CAPACITY_BYTES));
    cluster.events.runFor(SECONDS.toNanos(2));
    List<SimulatedClients> batches = loadUntilRefused();
    assertThat(batches).hasSizeGreaterThan(2);

    cluster.rotateKey();
    batches.forEach(batch -> assertThat(batch.fetchAllRecords(TIMEOUT_NANOS)).isTrue());
    cluster.listAllNodes().forEach(SimulatedNode::crash);
    cluster.listAllNodes().forEach(SimulatedNode::start);
    assertThat(
            cluster.events.runUntil(
                SECONDS.toNanos(60),
                () -> cluster.getCommittedDirectory().getOldestKeyGeneration() == 2))
        .as("the refresh has ended")
        .isTrue();
    for (SimulatedClients batch : batches.subList(0, batches.size() / 2 + 1)) {
      assertThat(batch.deleteAllRecords(TIMEOUT_NANOS)).isTrue();
    }

    assertThat(batches.getLast().storeAllRecords(TIMEOUT_NANOS)).isTrue();
    batches.forEach(batch -> assertThat(batch.fetchAllRecords(TIMEOUT_NANOS)).isTrue());
    shard.checkHistory();
  }

  @Test
  void deletesAndFetchesContinueOnNodesThatOtherShardsHaveFilledToTheirReserve() {
    closingNodes.forEach(node -> SmallCluster.setCapacity(node, CAPACITY_BYTES));
    SimulatedClients clients = shard.createClients("r");
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    for (SimulatedStorageNode node : closingNodes) {
      for (int mebibytes = 0; !node.isLowOnSpace(); mebibytes += 4) {
        assertThat(mebibytes).isLessThan(CAPACITY_BYTES >> 20);
        node.addForeignShares(4);
        cluster.events.runFor(MILLISECONDS.toNanos(50));
      }
    }

    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(clients.deleteAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    shard.checkHistory();
  }

  /** Nodes do not log deletions, so a restart makes the extents in their free segments live. */
  @Test
  void serviceResumesAfterARestartOfNodesWhoseOnlySpaceIsFreeSegments() {
    closingNodes.forEach(node -> SmallCluster.setCapacity(node, CAPACITY_BYTES));
    cluster.events.runFor(SECONDS.toNanos(2));
    List<SimulatedClients> batches = loadUntilRefused();
    for (SimulatedClients batch : batches.subList(1, batches.size())) {
      assertThat(batch.deleteAllRecords(TIMEOUT_NANOS)).isTrue();
    }
    cluster.rotateKey();
    cluster.events.runFor(SECONDS.toNanos(15));

    cluster.listAllNodes().forEach(SimulatedNode::crash);
    for (SimulatedStorageNode node : closingNodes) {
      // The segment files exceed this capacity, so the node can create no other.
      node.setSettings(SmallCluster.createSettings(CAPACITY_BYTES / 128, node.getUsedBytes() - 1));
    }
    cluster.listAllNodes().forEach(SimulatedNode::start);

    assertThat(batches.getFirst().storeAllRecords(SECONDS.toNanos(30))).isTrue();
    batches.forEach(batch -> assertThat(batch.fetchAllRecords(TIMEOUT_NANOS)).isTrue());
    shard.checkHistory();
  }

  @ParameterizedTest(name = "it reports losses instead: {0}")
  @ValueSource(booleans = {false, true})
  void providerThatStallsItsWritesDoesNotFillTheOthers(boolean reportsLosses) {
    SimulatedClients clients = shard.createClients("r");
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    clients.startClients();
    for (SimulatedStorageNode node : cluster.getProviderNodes(3)) {
      if (reportsLosses) {
        node.setLies(Set.of(ReplyForger.Lie.WRONG_CONTENTS, ReplyForger.Lie.FALSE_RESTARTS));
      } else {
        node.stallWrites(SECONDS.toNanos(61));
      }
    }

    cluster.events.runFor(SECONDS.toNanos(20));
    long shareBytes = closingNodes.getFirst().getShareBytes();
    cluster.events.runFor(SECONDS.toNanos(40));
    assertThat(closingNodes.getFirst().getShareBytes() - shareBytes)
        .as("the growth of a healthy node")
        .isLessThan(2 << 20);

    clients.stopClients();
    cluster.storageNodes.forEach(node -> node.setLies(Set.of()));
    assertThat(clients.storeAllRecords(SECONDS.toNanos(60))).isTrue();
    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    shard.checkHistory();
  }

  @Test
  void twoLargeNodesOnOneMachineDoNotFillTheOtherMachines() {
    cluster.addStorageNode(0);
    cluster.limitMachineCount(3);
    // The added node has id 13, so it shares the machine of node 1.
    List<SimulatedStorageNode> smallNodes = closingNodes.subList(1, 3);
    for (SimulatedStorageNode node : cluster.getProviderNodes(0)) {
      SmallCluster.setCapacity(node, (smallNodes.contains(node) ? 1 : 4) * CAPACITY_BYTES);
    }
    cluster.events.runFor(SECONDS.toNanos(2));

    loadUntilRefused();

    assertThat(smallNodes).noneMatch(SimulatedStorageNode::isLowOnSpace);
  }

  /** The six new nodes have 2.5 times the space that 4+2 needs, but little beyond three copies. */
  @Test
  void storesContinueWhileAnotherOperatorTakesOverWithAWiderLayout() {
    for (int index = 0; index < 12; index++) {
      assertThat(shard.createClients(index + "-").storeAllRecords(TIMEOUT_NANOS)).isTrue();
    }
    int copyMib = Math.toIntExact(closingNodes.getFirst().getShareBytes() >> 20);
    for (int index = 0; index < 6; index++) {
      cluster.addStorageNode(0, "successor");
      SmallCluster.setCapacity(cluster.storageNodes.getLast(), (copyMib * 5 / 8) << 20);
    }
    cluster.drainNodes(node -> node.id() <= closingNodes.size());
    cluster.events.runFor(MILLISECONDS.toNanos(100));

    assertThat(shard.createClients("last-").storeAllRecords(TIMEOUT_NANOS))
        .as(
            "%s with copies of %d MiB",
            shard.recorder.getHistory().calls().getLast().answer(), copyMib)
        .isTrue();
  }

  /** Other shards have yet to move their shares to the new nodes. */
  @Test
  void storesLeaveTheSpaceOfAnAcceptedDrain() {
    for (int count = 0; count < 16; count++) {
      closingNodes.forEach(node -> node.addForeignShares(4));
      cluster.events.runFor(MILLISECONDS.toNanos(50));
    }
    for (int index = 0; index < closingNodes.size(); index++) {
      cluster.addStorageNode(0);
      SmallCluster.setCapacity(cluster.storageNodes.getLast(), CAPACITY_BYTES);
    }
    cluster.drainNodes(node -> node.id() <= closingNodes.size());
    cluster.events.runFor(SECONDS.toNanos(5));

    assertThat(loadUntilRefused()).hasSize(1);
  }
}
