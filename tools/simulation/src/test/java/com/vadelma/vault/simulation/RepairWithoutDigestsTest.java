package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The repair of whole copies at provider 0, for shares that no digest of the directory checks. */
class RepairWithoutDigestsTest {
  private static final int SOURCE_ID = 1;
  private static final int PEER_ID = 2;
  private static final int TARGET_ID = 3;

  private final RequestRecorder recorder = new RequestRecorder();
  private RepairFixture shard;

  @Test
  void forgedShareOfAnExtentOfRelease030IsNotCopied() {
    startShard(true);

    assertNoForgeryIsCopied();
  }

  /** The leader dies while the first flush of an extent is at the nodes, but not committed. */
  @Test
  void forgedShareOfAnUncommittedBatchIsNotCopied() {
    startShard(false);
    recorder.responseFilter =
        (entry, response, callback) -> {
          if (!(entry.request() instanceof Request.Put put && isFlush(put))) {
            callback.accept(response);
          }
        };
    recorder.clearEntries();
    shard.restartGateways();
    shard.load.runLoad(200);
    assertThat(streamPuts()).anyMatch(this::isFlush);
    shard.cluster.gateways.forEach(SimulatedGateway::crash);
    recorder.responseFilter = (_, response, callback) -> callback.accept(response);
    shard.cluster.gateways.forEach(SimulatedGateway::start);

    assertNoForgeryIsCopied();
  }

  @Test
  void extentOfRelease030IsCopiedFromTwoSourcesWithoutASweep() {
    startShard(true);
    long oldestNumber = shard.listExtents().getFirst().getNumber();

    RepairFixture.replaceDisk(shard.getNode(TARGET_ID));
    shard.runForSeconds(20);

    assertThat(shard.getBacklog()).isZero();
    assertThat(shard.listExtents().getFirst().getNumber()).isEqualTo(oldestNumber);
  }

  @Test
  void sweepRestoresExtentsOfRelease030ThatHaveOneSource() {
    startShard(true);

    RepairFixture.replaceDisk(shard.getNode(PEER_ID));
    RepairFixture.replaceDisk(shard.getNode(TARGET_ID));
    shard.runForSeconds(2);
    assertThat(shard.getBacklog()).isPositive();
    shard.runForSeconds(20);

    assertThat(shard.getBacklog()).isZero();
    shard.getNode(SOURCE_ID).crash();
    shard.assertAllRecordsAreReadable();
  }

  @Test
  void shareThatAllCopiesHaveLostDoesNotBlockTheRestOfItsBatch() {
    startShard(false);
    List<Label> batch =
        streamPuts()
            .filter(this::isFlush)
            .map(Request.Put::labels)
            .filter(labels -> labels.size() > 1)
            .toList()
            .getLast();
    shard.getNode(SOURCE_ID).withholdShare(batch.getFirst());
    shard.getNode(PEER_ID).withholdShare(batch.getFirst());

    RepairFixture.replaceDisk(shard.getNode(TARGET_ID));
    shard.runForSeconds(5);

    assertThat(batch.stream().filter(shard.getNode(TARGET_ID)::holdsShare))
        .containsExactlyElementsOf(batch.subList(1, batch.size()));
    assertThat(shard.getBacklog()).isPositive();
  }

  private void startShard(boolean omitsCopyDigests) {
    shard =
        new RepairFixture(
            3,
            cluster -> {
              recorder.attachTo(cluster);
              cluster.log.setOmitsCopyDigests(omitsCopyDigests);
            });
    shard.runForSeconds(1);
    shard.cluster.log.setOmitsCopyDigests(false);
  }

  /** Repairs the target while its only source forges, and compares the two disks meanwhile. */
  private void assertNoForgeryIsCopied() {
    SimulatedStorageNode source = shard.getNode(SOURCE_ID);
    SimulatedStorageNode target = shard.getNode(TARGET_ID);
    List<Label> labels = streamPuts().flatMap(put -> put.labels().stream()).toList();
    source.startForgingToPeers();
    shard.getNode(PEER_ID).crash();
    RepairFixture.replaceDisk(target);

    for (int step = 0; step < 20; step++) {
      shard.cluster.events.runFor(MILLISECONDS.toNanos(200));
      assertThat(
              labels.stream()
                  .filter(label -> target.holdsShare(label) && source.holdsShare(label))
                  .filter(label -> !Arrays.equals(target.findShare(label), source.findShare(label)))
                  .count())
          .as("forged shares at the repaired node")
          .isZero();
    }
    assertThat(recorder.entries).anyMatch(entry -> entry.request() instanceof Request.Repair);
  }

  private boolean isFlush(Request.Put put) {
    return put.stream() == Request.Put.Stream.DATA;
  }

  private Stream<Request.Put> streamPuts() {
    return recorder.entries.stream()
        .filter(entry -> entry.node().id() == SOURCE_ID)
        .map(RequestRecorder.Entry::request)
        .filter(Request.Put.class::isInstance)
        .map(Request.Put.class::cast);
  }
}
