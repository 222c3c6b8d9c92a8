package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.provider.StorageSettings;
import com.vadelma.vault.simulation.LoadedCluster.Answer;
import com.vadelma.vault.simulation.ReplyForger.Lie;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One node of a provider without spare nodes falsifies its replies for as long as a test runs. */
class LyingNodeTest {
  private static final int NODES_PER_PROVIDER = 3;
  private static final long LISTING_PERIOD_MILLIS = 2000;

  @ParameterizedTest
  @EnumSource(Lie.class)
  void shardServesAndRecovers(Lie lie) throws IOException {
    var load = new LoadedCluster(1, NODES_PER_PROVIDER);
    SimulatedCluster cluster = load.cluster;
    getLyingNode(load).setLies(Set.of(lie));
    cluster.rotateKey();
    cluster.events.runFor(MILLISECONDS.toNanos(LISTING_PERIOD_MILLIS));
    load.runLoad(500);
    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);

    cluster.events.runFor(SECONDS.toNanos(1));
    long recordCount = cluster.getCommittedDirectory().getRecords().getRecordCount();
    long nextExtentNumber = getPages(load).getNextExtentNumber();
    cluster.gateways.forEach(SimulatedGateway::crash);
    cluster.recoverGateways();
    assertThat(cluster.getCommittedDirectory().getRecords().getRecordCount())
        .isEqualTo(recordCount);
    assertThat(getPages(load).getNextExtentNumber()).isLessThan(nextExtentNumber + 2000);

    cluster.events.runFor(SECONDS.toNanos(3));
    load.runLoad(200);
    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
  }

  @Test
  void falseSizesDoNotRefuseStoresWhileThePeersHaveSpace() {
    var load = new LoadedCluster(1, NODES_PER_PROVIDER);
    for (SimulatedStorageNode node : load.cluster.getProviderNodes(0)) {
      node.setSettings(
          new StorageSettings(64 << 10, 256 << 20, 1 << 20, Duration.ofHours(1), 1 << 20, 8 << 20));
      node.crash();
      node.start();
      load.cluster.events.runFor(SECONDS.toNanos(1));
    }
    getLyingNode(load).setLies(Set.of(Lie.WRONG_SPACE));
    load.runLoad(1000);

    assertThat(load.takeAnswers()).noneMatch(Answer::isFailure);
  }

  @Test
  void falseRestartsCauseFewListingsAndExtents() {
    var listingCount = new AtomicInteger();
    var load =
        new LoadedCluster(
            1,
            NODES_PER_PROVIDER,
            cluster ->
                cluster.transportDecorator =
                    transport ->
                        (node, request, timeoutNanos, callback) -> {
                          if (node.id() == 1 && request instanceof Request.ListExtents) {
                            listingCount.incrementAndGet();
                          }
                          transport.send(node, request, timeoutNanos, callback);
                        });
    getLyingNode(load).setLies(Set.of(Lie.FALSE_RESTARTS));
    listingCount.set(0);
    load.runLoad(2000);
    assertThat(listingCount.get()).isLessThan(30);

    long nextExtentNumber = getPages(load).getNextExtentNumber();
    load.cluster.events.runFor(SECONDS.toNanos(120));
    assertThat(getPages(load).getNextExtentNumber() - nextExtentNumber).isLessThan(40);
  }

  @Test
  void falseForgeryReportsDoNotKeepAnIdleShardSweeping() {
    var load = new LoadedCluster(1, NODES_PER_PROVIDER);
    getLyingNode(load).setLies(Set.of(Lie.WRONG_CONTENTS, Lie.FALSE_FORGERY_REPORTS));
    load.cluster.events.runFor(SECONDS.toNanos(60));

    long relocationCount = load.cluster.directoryChecker.getRelocationCount();
    load.cluster.events.runFor(SECONDS.toNanos(20));
    assertThat(load.cluster.directoryChecker.getRelocationCount()).isEqualTo(relocationCount);
  }

  private static SimulatedStorageNode getLyingNode(LoadedCluster load) {
    return load.cluster.storageNodes.getFirst();
  }

  private static PageTable getPages(LoadedCluster load) {
    return load.cluster.getCommittedDirectory().getPages();
  }
}
