package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Faults that must not stop a repair, a drain or a write, in virtual time. */
class RepairProgressTest {
  @Test
  void drainEndsWhileTheOnlySpareIsDown() {
    var shard = new RepairFixture(7, 7);
    shard.getNode(7).crash();
    shard.cluster.drainNode(shard.getNode(1));

    shard.runForSeconds(90);

    assertThat(shard.countExtentsOn(1)).isZero();
    shard.getNode(1).crash();
    shard.assertAllRecordsAreReadable();
  }

  @Test
  void newLeaderContinuesTheDelayBeforeAReplacement() {
    var shard = new RepairFixture(7, 7);
    shard.getNode(1).crash();
    shard.runForSeconds(40);
    shard.restartGateways();
    shard.runForSeconds(10);
    assertThat(shard.countExtentsOn(1)).as("extents on the node after 53 s").isPositive();

    shard.runForSeconds(17);

    assertThat(shard.countExtentsOn(1)).as("extents on the node after 70 s").isZero();
    assertThat(shard.getBacklog()).isZero();
  }

  @Test
  void newLeaderServesWhileHalfOfAProvidersWriteQueuesHang() {
    var shard = new RepairFixture(4, 4);
    shard.runForSeconds(1);
    shard.getNode(1).stallWrites(SECONDS.toNanos(60));
    shard.getNode(2).stallWrites(SECONDS.toNanos(60));
    shard.restartGateways();
    shard.runForSeconds(15);

    shard.load.runLoad(200);

    assertThat(shard.load.takeAnswers()).isNotEmpty().noneMatch(LoadedCluster.Answer::isFailure);
  }

  @Test
  void lostExtentsWithoutLivePagesAreReleased() {
    var shard = new RepairFixture(3, 3);
    for (int index = 0; index < LoadedCluster.RECORD_COUNT; index++) {
      shard.load.submitOperation(shard.load.createDelete(index));
      shard.cluster.events.runFor(SECONDS.toNanos(1) / LoadedCluster.RECORD_COUNT);
    }
    shard.runForSeconds(5);

    shard.cluster.getProviderNodes(0).forEach(RepairFixture::replaceDisk);
    shard.runForSeconds(2);
    assertThat(shard.getBacklog()).isPositive();
    shard.runForSeconds(60);

    assertThat(shard.getBacklog()).isZero();
  }

  @Test
  void repairThatKeepsFailingIsTriedAboutOnceAMinute() {
    var recorder = new RequestRecorder();
    var shard = new RepairFixture(3, recorder::attachTo);
    recorder.responseFilter =
        (entry, response, callback) ->
            callback.accept(
                switch (response) {
                  case Response.Extents listing when entry.node().id() == 1 ->
                      new Response.Extents(listing.state(), List.of());
                  case Response.Done done when isRepair(entry) ->
                      new Response.Rejected(done.state(), "failure");
                  default -> response;
                });
    shard.runForSeconds(80);
    recorder.clearEntries();

    shard.runForSeconds(70);

    assertThat(recorder.entries.stream().filter(RepairProgressTest::isRepair).count())
        .isBetween(1L, 2L * shard.listExtents().size());
  }

  private static boolean isRepair(RequestRecorder.Entry entry) {
    return entry.request() instanceof Request.Repair
        || entry.request() instanceof Request.RepairStripes;
  }

  @Test
  void ageOfTheOldestExtentGrowsUntilTheSweepReleasesIt() {
    var shard = new RepairFixture(3, 3);
    shard.runForSeconds(100);
    assertThat(shard.getStatus().extents().oldestAgeSeconds()).isBetween(99L, 102L);

    shard.cluster.rotateKey();
    shard.runForSeconds(30);

    assertThat(shard.getStatus().extents().oldestAgeSeconds()).isBetween(1L, 31L);
  }

  @Test
  void flushEndsIfARestartedNodeAcknowledgesItAndDiesBeforeItsListing() {
    var recorder = new RequestRecorder();
    var shard = new RepairFixture(6, recorder::attachTo);
    SimulatedStorageNode restartedNode = shard.getNode(1);
    var diesAtNextFlush = new AtomicBoolean();
    recorder.responseFilter =
        (entry, response, callback) -> {
          boolean isFromRestartedNode = entry.node().id() == 1;
          if (isFromRestartedNode
              && entry.request() instanceof Request.Put put
              && put.stream() == Request.Put.Stream.DATA
              && response instanceof Response.Done
              && diesAtNextFlush.getAndSet(false)) {
            restartedNode.crash();
          }
          callback.accept(
              isFromRestartedNode && entry.request() instanceof Request.ListExtents
                  ? new Response.Unreachable("timeout")
                  : response);
        };
    restartedNode.crash();
    restartedNode.start();
    shard.getNode(2).crash();
    shard.load.runLoad(20);
    diesAtNextFlush.set(true);
    for (int millis = 0; millis < 2000 && diesAtNextFlush.get(); millis++) {
      shard.load.runLoad(1);
    }
    assertThat(diesAtNextFlush).isFalse();
    long lastNumber = shard.listExtents().getLast().getNumber();

    shard.getNode(2).start();
    shard.load.runLoad(5000);

    assertThat(shard.listExtents())
        .filteredOn(extent -> extent.getState() == Extent.State.OPEN)
        .extracting(Extent::getNumber)
        .isNotEmpty()
        .allMatch(number -> number > lastNumber);
  }
}
