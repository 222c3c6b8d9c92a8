package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the other providers receive while nodes of one provider fail writes or report losses. */
class RejectedWritesTest {
  private static final int FAULTY_PROVIDER = 3;

  /** The backup may still spend its fallback pads. This is less than the pads of one log extent. */
  private static final int MAX_FALLBACK_PIECES = 96;

  private LoadedCluster load;
  private SimulatedCluster cluster;
  private BiPredicate<StorageMember, Request> isRejected = (_, _) -> false;

  /** The pieces that provider 0 has been sent. */
  private long healthyPieceCount;

  /** The extents for which provider 0 has been sent log pads. */
  private final Set<Label> logPadExtents = new HashSet<>();

  /** The first label of each backup put that provider 0 has been sent. */
  private final Set<Label> backupBatchLabels = new HashSet<>();

  @Test
  void rejectingProviderStopsAllWritesUntilItRecovers() {
    startCluster(3);
    isRejected = (_, _) -> true;
    load.runLoad(2000);
    load.takeAnswers();
    healthyPieceCount = 0;

    load.runLoad(2000);
    cluster.events.runFor(SECONDS.toNanos(30));

    assertThat(healthyPieceCount).isLessThan(MAX_FALLBACK_PIECES);
    assertThat(load.takeAnswers())
        .filteredOn(answer -> answer.operation() instanceof Operation.Store)
        .extracting(LoadedCluster.Answer::outcome)
        .containsOnly(new Outcome.Refused(Outcome.RefusalCause.PROVIDER_UNAVAILABLE));
    isRejected = (_, _) -> false;
    assertServiceResumesWithin(2);
  }

  /**
   * The budget is 8,192 shares in 3 copies. Later attempts, at doubling intervals, add less than as
   * much again.
   */
  @Test
  void providerThatStoresOnlyProbesExhaustsItsBudgetDespiteRequests() {
    startCluster(3);
    isRejected = (_, request) -> request instanceof Request.Put put && put.labels().size() > 1;
    healthyPieceCount = 0;

    for (int second = 0; second < 300; second++) {
      load.submitOperation(load.createStore(second, 100));
      cluster.events.runFor(SECONDS.toNanos(1));
    }

    assertThat(healthyPieceCount).isLessThan(2 * 3 * 8192);
    load.takeAnswers();
    isRejected = (_, _) -> false;
    assertServiceResumesWithin(10);
  }

  @ParameterizedTest
  @EnumSource(names = {"FALSE_RESTARTS", "WRONG_REPLY_TYPES", "WRONG_CONTENTS"})
  void idleShardStopsWritingForALyingProvider(ReplyForger.Lie lie) {
    startCluster(3);
    cluster.getProviderNodes(FAULTY_PROVIDER).forEach(node -> node.setLies(Set.of(lie)));
    cluster.events.runFor(SECONDS.toNanos(300));
    healthyPieceCount = 0;

    cluster.events.runFor(SECONDS.toNanos(60));

    assertThat(healthyPieceCount).isLessThan(MAX_FALLBACK_PIECES);
  }

  /** Without requests, a backup batch is due only after 256 log entries. */
  @Test
  void failedRepairsCauseNoBackupBatches() {
    startCluster(3);
    var repairCount = new AtomicInteger();
    isRejected =
        (_, request) -> {
          boolean isRepair = !(request instanceof Request.Put);
          repairCount.addAndGet(isRepair ? 1 : 0);
          return isRepair;
        };
    SimulatedStorageNode node = cluster.getProviderNodes(FAULTY_PROVIDER).getFirst();
    node.crash();
    node.wipeDisk();
    node.start();
    cluster.events.runFor(SECONDS.toNanos(10));
    repairCount.set(0);
    backupBatchLabels.clear();
    long initialLogEntryCount = cluster.metrics.getCount(Counter.LOG_ENTRIES);

    cluster.events.runFor(SECONDS.toNanos(60));

    long logEntryCount = cluster.metrics.getCount(Counter.LOG_ENTRIES) - initialLogEntryCount;
    assertThat(repairCount.get()).isGreaterThan(10);
    assertThat((long) backupBatchLabels.size()).isLessThanOrEqualTo(logEntryCount / 256 + 1);
  }

  @Test
  void padsThatAProviderKeepsLosingDoNotAccumulate() {
    startCluster(3);

    reportLossesRepeatedly();

    fetchOncePerSecond(3);
    long initialBytes = cluster.storageNodes.getFirst().getUsedBytes();

    fetchOncePerSecond(5);

    // Without a budget, the node grows by 5 MB per second.
    assertThat(cluster.storageNodes.getFirst().getUsedBytes() - initialBytes).isLessThan(4 << 20);
  }

  /** The budget is 4 extents per second, and 4 slots for each logged page. */
  @Test
  void logPadsThatAProviderKeepsLosingStayWithinTheirBudgetDespiteRequests() {
    startCluster(3);
    reportLossesRepeatedly();
    fetchOncePerSecond(10);
    logPadExtents.clear();

    fetchOncePerSecond(10);

    assertThat(logPadExtents.size()).isLessThanOrEqualTo(64);
    cluster.getProviderNodes(FAULTY_PROVIDER).forEach(node -> node.setLies(Set.of()));
    cluster.events.runFor(SECONDS.toNanos(5));
    load.takeAnswers();
    assertServiceResumesWithin(5);
  }

  @Test
  void diskUseStopsGrowingWhileAProviderKeepsReportingLosses() {
    startCluster(3);
    reportLossesRepeatedly();
    fetchOncePerSecond(20);
    long initialBytes = cluster.storageNodes.getFirst().getShareBytes();

    fetchOncePerSecond(40);

    assertThat(cluster.storageNodes.getFirst().getShareBytes() - initialBytes)
        .as("the growth of a healthy node, against two pad pools")
        .isLessThan(2 << 20);
  }

  private void reportLossesRepeatedly() {
    cluster
        .getProviderNodes(FAULTY_PROVIDER)
        .forEach(
            node ->
                node.setLies(
                    Set.of(ReplyForger.Lie.WRONG_CONTENTS, ReplyForger.Lie.FALSE_RESTARTS)));
  }

  private void fetchOncePerSecond(int seconds) {
    for (int second = 0; second < seconds; second++) {
      load.submitOperation(load.createFetch(-1));
      cluster.events.runFor(SECONDS.toNanos(1));
    }
  }

  @Test
  void spareTakesOverFromARejectingNode() {
    startCluster(7);
    int nodeId = cluster.getMembership().listActiveNodes(FAULTY_PROVIDER).getFirst().id();
    isRejected = (node, _) -> node.id() == nodeId;
    load.runLoad(500);

    cluster.events.runFor(
        SECONDS.toNanos(cluster.scenario.settings().nodeReplacementSeconds() + 20L));

    assertThat(load.takeAnswers()).noneMatch(LoadedCluster.Answer::isFailure);
    assertThat(cluster.getCommittedDirectory().getPages().getDataExtents())
        .allSatisfy(
            extent -> assertThat(extent.getReplicas(FAULTY_PROVIDER)).doesNotContain(nodeId));
  }

  @Test
  void spareTakesOverFromANodeThatReturnsEmptyOnAFullDisk() {
    var shard = new RepairFixture(4, 4);
    assertThat(shard.countExtentsOn(1)).isPositive();
    SimulatedStorageNode node = shard.getNode(1);
    node.crash();
    shard.runForSeconds(5);
    node.wipeDisk();
    node.setDiskFull(true);
    node.start();

    shard.runForSeconds(30);
    assertThat(shard.getBacklog()).as("before node_replacement_seconds").isPositive();
    shard.runForSeconds(50);

    assertThat(shard.getBacklog()).isZero();
    shard.assertAllRecordsAreReadable();
  }

  @Test
  void idleShardKeepsWritingDuringARollingRestart() {
    startCluster(7);
    for (SimulatedStorageNode node : cluster.storageNodes) {
      healthyPieceCount = 0;
      node.crash();
      node.wipeDisk();
      node.start();
      cluster.events.runFor(SECONDS.toNanos(8));

      assertThat(healthyPieceCount)
          .as("the new log pads after %s restarts", node.getName())
          .isPositive();
    }
  }

  private void assertServiceResumesWithin(int seconds) {
    cluster.events.runFor(SECONDS.toNanos(seconds));
    load.runLoad(500);
    assertThat(load.takeAnswers()).noneMatch(LoadedCluster.Answer::isFailure);
  }

  private void startCluster(int nodesPerProvider) {
    load =
        new LoadedCluster(
            1, nodesPerProvider, created -> created.transportDecorator = this::decorateTransport);
    cluster = load.cluster;
  }

  /** Sends a probe in place of each rejected write, so that the rejection has the node's state. */
  private StorageTransport decorateTransport(StorageTransport transport) {
    return (node, request, timeoutNanos, callback) -> {
      if (request instanceof Request.Put put) {
        healthyPieceCount += node.provider() == 0 ? put.labels().size() : 0;
        if (node.provider() == 0 && put.stream() == Request.Put.Stream.LOG_PADS) {
          logPadExtents.add(put.extent());
        } else if (node.provider() == 0 && put.stream() == Request.Put.Stream.BACKUP) {
          backupBatchLabels.add(put.labels().getFirst());
        }
      }
      boolean isWrite =
          request instanceof Request.Put
              || request instanceof Request.Repair
              || request instanceof Request.RepairStripes;
      if (isWrite && node.provider() == FAULTY_PROVIDER && isRejected.test(node, request)) {
        cluster.traffic.onRequestSent(node, request);
        transport.send(
            node,
            new Request.Probe(),
            timeoutNanos,
            response ->
                callback.accept(
                    response instanceof Response.Reply reply
                        ? new Response.Rejected(reply.state(), "read-only disk")
                        : response));
        return;
      }
      transport.send(node, request, timeoutNanos, callback);
    };
  }
}
