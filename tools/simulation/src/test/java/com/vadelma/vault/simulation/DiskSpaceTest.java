package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.provider.StorageSettings;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks, in virtual time, that a shard does not fill its providers' disks. */
class DiskSpaceTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final int CAPACITY_BYTES = 32 << 20;

  private SimulatedCluster cluster;
  private HistoryRecorder recorder;

  /** Each fetch rewrites a page of a store that is all live: the worst case for the reserve. */
  @Test
  void storeLoadedUntilRefusedIsReadRepeatedlyWithoutFillingDisks() {
    startCluster(64);
    List<SimulatedClients> batches = loadUntilRefused();

    for (int pass = 0; pass < 2; pass++) {
      for (SimulatedClients batch : batches) {
        assertThat(batch.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
        assertThat(getMaxUsedBytes()).isLessThan(CAPACITY_BYTES);
      }
    }

    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }

  /** The six new nodes have 2.5 times the space that 4+2 needs, but little beyond three copies. */
  @Test
  void storesContinueWhileAnotherOperatorTakesOverWithAWiderLayout() {
    createCluster(64, 3);
    cluster.startNodes();
    IntStream.range(0, 48).forEach(this::storeBatch);
    int copyMib = Math.toIntExact(cluster.storageNodes.getFirst().getShareBytes() >> 20);
    for (int index = 0; index < 6; index++) {
      cluster.addStorageNode(0, "successor");
      setCapacity(cluster.storageNodes.getLast(), (copyMib * 5 / 8) << 20);
    }

    cluster.drainNodes(node -> node.id() <= 3);

    storeBatch(48);
  }

  @Test
  void idleShardSweepsUntilNodesHaveTheirReserve() {
    startCluster(512);
    int lowSpaceCount = 0;
    List<SimulatedClients> batches = loadUntilRefused();

    // One pass ends no batch with low space for one seed in six.
    for (int index = 0; index < 3 * batches.size(); index++) {
      assertThat(batches.get(index % batches.size()).fetchAllRecords(TIMEOUT_NANOS)).isTrue();
      if (isProviderLowOnSpace()) {
        lowSpaceCount++;
        cluster.events.runUntil(TIMEOUT_NANOS, () -> !isProviderLowOnSpace());
        assertThat(isProviderLowOnSpace()).isFalse();
      }
    }

    assertThat(lowSpaceCount).isPositive();
  }

  @Test
  void deletesOnFullDisksMakeRoomForStores() {
    startCluster(64);
    List<SimulatedClients> batches = loadUntilRefused();

    for (SimulatedClients batch : batches.subList(0, batches.size() / 2)) {
      assertThat(batch.deleteAllRecords(TIMEOUT_NANOS)).isTrue();
    }

    assertThat(batches.getLast().storeAllRecords(TIMEOUT_NANOS)).isTrue();
    for (SimulatedClients batch : batches) {
      assertThat(batch.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    }
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }

  @Test
  void twoLargeNodesOnOneMachineDoNotFillTheOtherMachines() {
    createCluster(64, 4);
    cluster.limitMachineCount(3);
    cluster.startNodes();
    List<SimulatedStorageNode> nodes = cluster.getProviderNodes(0);
    List<SimulatedStorageNode> smallNodes = nodes.subList(1, 3);
    nodes.forEach(node -> setCapacity(node, (smallNodes.contains(node) ? 1 : 4) * CAPACITY_BYTES));

    loadUntilRefused();

    assertThat(smallNodes).noneMatch(SimulatedStorageNode::isLowOnSpace);
  }

  /** Other shards have yet to move 16 MiB to the new nodes. */
  @Test
  void storesLeaveTheSpaceOfAnAcceptedDrain() {
    startCluster(64);
    cluster.getProviderNodes(0).forEach(node -> addSharesOfOtherShards(node, 16));
    for (int index = 0; index < 3; index++) {
      cluster.addStorageNode(0);
      setCapacity(cluster.storageNodes.getLast(), CAPACITY_BYTES);
    }
    cluster.drainNodes(node -> node.id() <= 3);

    List<SimulatedClients> batches = loadUntilRefused();

    assertThat(batches).hasSizeGreaterThan(1);
    assertThat(
            cluster.storageNodes.getFirst().getShareBytes()
                + cluster.storageNodes.getLast().getShareBytes())
        .as("bytes of one copy after the drain, which must leave the reserve")
        .isBetween(16L << 20, CAPACITY_BYTES * 3L / 4);
  }

  @Test
  @ExpectedFailure(issue = "N-foreign-full-disk", message = "deletes on full disks")
  void deletesContinueOnDisksThatAnotherProgramHasFilled() {
    createCluster(64, 3);
    cluster.startNodes();
    var clients = new SimulatedClients(cluster, recorder, "r");
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();

    cluster.getProviderNodes(0).forEach(node -> node.setDiskFull(true));
    assertThat(clients.deleteAllRecords(TIMEOUT_NANOS)).as("deletes on full disks").isTrue();
  }

  /** Nodes do not log deletions, so a restart makes the extents in their free segments live. */
  @Test
  void serviceResumesAfterARestartOfNodesWhoseOnlySpaceIsFreeSegments() {
    startCluster(64);
    List<SimulatedClients> batches = loadUntilRefused();
    for (SimulatedClients batch : batches.subList(1, batches.size())) {
      assertThat(batch.deleteAllRecords(TIMEOUT_NANOS)).isTrue();
    }
    cluster.events.runFor(SECONDS.toNanos(3));
    assertThat(batches.getFirst().storeAllRecords(TIMEOUT_NANOS)).isTrue();

    cluster.listAllNodes().forEach(SimulatedNode::crash);
    // The segment files exceed this capacity, so no node can create another.
    cluster
        .getProviderNodes(0)
        .forEach(node -> node.setSettings(createSettings(CAPACITY_BYTES / 64, CAPACITY_BYTES / 3)));
    cluster.listAllNodes().forEach(SimulatedNode::start);

    assertThat(batches.getLast().storeAllRecords(SECONDS.toNanos(30))).isTrue();
    for (SimulatedClients batch : batches) {
      assertThat(batch.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    }
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }

  @Test
  void stalledWritesAtOneProviderDoNotFillTheOthers() {
    startCluster(64);
    var clients = new SimulatedClients(cluster, recorder, "r");
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    clients.startClients();
    cluster.getProviderNodes(3).forEach(node -> node.stallWrites(SECONDS.toNanos(25)));
    // The stall takes 3 s to detect, and the backup then writes fallback batches until its pads are
    // spent.
    cluster.events.runFor(SECONDS.toNanos(10));
    long usedBytes = getMaxUsedBytes();

    cluster.events.runFor(SECONDS.toNanos(14));

    assertThat(getMaxUsedBytes()).isLessThanOrEqualTo(usedBytes);
    clients.stopClients();
    assertThat(clients.storeAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(clients.fetchAllRecords(TIMEOUT_NANOS)).isTrue();
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }

  private void startCluster(int minPadPoolSize) {
    createCluster(minPadPoolSize, 3);
    cluster.startNodes();
    cluster.storageNodes.forEach(node -> setCapacity(node, CAPACITY_BYTES));
  }

  private void createCluster(int minPadPoolSize, int nodesPerProvider) {
    var settings = new ShardSettings(4608, 3, 2000, 86_400, 60, minPadPoolSize, 16);
    var scenario =
        new Scenario(
            Scenario.Kind.SURVIVABLE_FAULTS,
            settings,
            3,
            nodesPerProvider,
            100,
            8,
            0,
            500_000,
            MILLISECONDS.toNanos(20));
    cluster = new SimulatedCluster(1, _ -> scenario);
    recorder = new HistoryRecorder(1, cluster.events::getNowNanos);
  }

  /** Restarts {@code node} with 64 segments that total {@code capacityBytes}. */
  static void setCapacity(SimulatedStorageNode node, int capacityBytes) {
    node.crash();
    node.setSettings(createSettings(capacityBytes / 64, capacityBytes));
    node.start();
  }

  static void addSharesOfOtherShards(SimulatedStorageNode node, int mebibytes) {
    for (int index = 0; index < mebibytes * 16; index++) {
      var put =
          new Request.Put(
              -1,
              new Label(-1, -1),
              List.of(new Label(-1, index)),
              new byte[64 << 10],
              Request.Put.Stream.DATA);
      node.handleRequest(put, false, _ -> {});
    }
  }

  private static StorageSettings createSettings(int segmentBytes, int capacityBytes) {
    return new StorageSettings(
        segmentBytes, capacityBytes, 2L * segmentBytes, Duration.ofMinutes(10), 1 << 18, 8 << 20);
  }

  private void storeBatch(int index) {
    cluster.events.runFor(MILLISECONDS.toNanos(100));
    assertThat(new SimulatedClients(cluster, recorder, index + "-").storeAllRecords(TIMEOUT_NANOS))
        .as("batch %d is stored", index)
        .isTrue();
  }

  private List<SimulatedClients> loadUntilRefused() {
    var batches = new ArrayList<SimulatedClients>();
    do {
      batches.add(new SimulatedClients(cluster, recorder, "batch" + batches.size() + "-"));
      cluster.events.runFor(MILLISECONDS.toNanos(100));
    } while (batches.getLast().storeAllRecords(TIMEOUT_NANOS));
    return batches;
  }

  private boolean isProviderLowOnSpace() {
    return cluster.getProviderNodes(0).stream().filter(SimulatedStorageNode::isLowOnSpace).count()
        > 1;
  }

  private long getMaxUsedBytes() {
    return cluster.storageNodes.stream()
        .mapToLong(SimulatedStorageNode::getUsedBytes)
        .max()
        .orElseThrow();
  }
}
