package com.vadelma.vault.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import java.util.ArrayList;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrayWriteTest {
  private static final int CHUNK_SLOTS = 2048;

  private final StorageFixture fixture = new StorageFixture(6);
  private final StoredArray array = fixture.planArray(0, 10 * CHUNK_SLOTS, StoredArray.SHARE_BYTES);

  private StorageFixture.Write startWrite() {
    return fixture.startWrite(fixture.storage.getArrays(), array);
  }

  @Test
  void writeStreamsLargePutsThroughABoundedWindow() {
    fixture.listNodes(0).forEach(node -> node.setLink(Link.SILENT));
    var write = startWrite();
    fixture.advanceMillis(1000);

    assertThat(write.nextPosition).isEqualTo(4 * CHUNK_SLOTS);
    assertThat(fixture.listRequests(Request.Put.class))
        .hasSize(4 * 6)
        .allMatch(sent -> ((Request.Put) sent.request()).shares().length == 512 << 10);
    fixture.runUntil(() -> write.isComplete);
    assertThat(write.receipt).isNull();
  }

  @Test
  void putsAreEvenlyPacedUntilTheRateIsLifted() {
    long startNanos = fixture.scheduler.nanoTime();
    var write = startWrite();
    write.transfer.setBytesPerSecond(10 * (256 << 10));
    fixture.advanceMillis(250);
    assertThat(
            fixture.listRequests(Request.Put.class).stream()
                .map(sent -> (sent.nanos() - startNanos) / 1_000_000)
                .distinct())
        .containsExactly(0L, 100L, 200L);

    write.transfer.setBytesPerSecond(Double.POSITIVE_INFINITY);
    assertThat(fixture.runUntil(() -> write.isComplete)).isLessThan(10);
  }

  @Test
  void briefPauseLeavesTheArrayComplete() {
    fixture.getNode(array, 2).pauseUntil(fixture.scheduler.nanoTime() + 200_000_000);
    assertThat(fixture.writeArray(array).layout().incompleteColumns()).isZero();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"SILENT, 800", "REFUSING, 20"})
  void deadNodeDelaysAWriteOnlyBriefly(Link link, int maxMillis) {
    fixture.getNode(array, 2).setLink(link);
    var write = startWrite();
    assertThat(fixture.runUntil(() -> write.isComplete)).isLessThan(maxMillis);
    assertThat(write.receipt.layout().incompleteColumns()).isEqualTo(0b100);
    assertThat(fixture.storage.isDurable(write.receipt)).isTrue();
  }

  @Test
  void nodeThatIsKnownToBeSilentIsNotAwaited() {
    fixture.getNode(array, 2).setLink(Link.SILENT);
    fixture.advanceMillis(3000);
    var write = startWrite();
    assertThat(fixture.runUntil(() -> write.isComplete)).isLessThan(50);
  }

  @Test
  void nodeThatAnEarlierWriteHasAbandonedIsNotAwaitedAgain() {
    ArrayStore store = ShardStorage.createArrayStore(fixture.createEnvironment());
    StoredArray second = fixture.planArray(0, 64, StoredArray.SHARE_BYTES);
    fixture.getNode(array, 2).setLink(Link.SILENT);
    var firstWrite = fixture.startWrite(store, array);
    fixture.runUntil(() -> firstWrite.isComplete);

    var secondWrite = fixture.startWrite(store, second);

    assertThat(fixture.runUntil(() -> secondWrite.isComplete)).isLessThan(50);
  }

  @Test
  void nodeThatIsAlwaysSlowIsAbandoned() {
    int slowNodeId = array.layout().nodeIds().getFirst();
    fixture.providers.setLatency((node, _) -> node.id() == slowNodeId ? 600_000_000 : 1_000_000);
    var write = startWrite();
    assertThat(fixture.runUntil(() -> write.isComplete)).isLessThan(800);
    assertThat(write.receipt.layout().incompleteColumns()).isEqualTo(1);
  }

  @Test
  void slowNodeIsAwaitedLongerWhileItsPeersAreSlowToo() {
    int slowNodeId = array.layout().nodeIds().getFirst();
    fixture.providers.setLatency(
        (node, _) -> node.id() == slowNodeId ? 1_100_000_000 : 700_000_000);

    assertThat(fixture.writeArray(array).layout().incompleteColumns()).isZero();
  }

  @Test
  void putsThatQueueBehindEarlierOnesDoNotTimeOut() {
    var freeNanosByNodeId = new HashMap<Integer, Long>();
    fixture.providers.setLatency(
        (node, request) -> {
          long nowNanos = fixture.scheduler.nanoTime();
          if (!(request instanceof Request.Put put)) {
            return 1_000_000;
          }
          // Each node writes 1.25 MB/s.
          long startNanos = Math.max(nowNanos, freeNanosByNodeId.getOrDefault(node.id(), 0L));
          freeNanosByNodeId.put(node.id(), startNanos + put.shares().length * 800L);
          return freeNanosByNodeId.get(node.id()) - nowNanos;
        });
    var writes = new ArrayList<StorageFixture.Write>();
    for (int count = 0; count < 4; count++) {
      StoredArray planned = fixture.planArray(0, 4 * CHUNK_SLOTS, StoredArray.SHARE_BYTES);
      writes.add(fixture.startWrite(fixture.storage.getArrays(), planned));
    }

    fixture.runUntil(() -> writes.stream().allMatch(write -> write.isComplete));

    assertThat(writes).allMatch(write -> write.receipt != null);
  }

  @Test
  void timeoutsAdaptToALatencyAboveThem() {
    fixture.providers.setLatency(
        (_, request) -> request instanceof Request.Put ? 5_000_000_000L : 1_000_000);

    assertThat(fixture.writeArray(fixture.planArray(0, 64, StoredArray.SEED_BYTES))).isNull();
    assertThat(fixture.writeArray(fixture.planArray(0, 64, StoredArray.SEED_BYTES))).isNotNull();
  }

  @Test
  void writeFailsWithoutAQuorumAndStopsEarly() {
    fixture.getNode(array, 0).setLink(Link.REFUSING);
    fixture.getNode(array, 5).setRejectedRequests(request -> request instanceof Request.Put);
    var write = startWrite();
    fixture.runUntil(() -> write.isComplete);
    assertThat(write.receipt).isNull();
    assertThat(write.nextPosition).isLessThan(array.slotCount());
  }

  @Test
  void layoutWithTooFewNodesDoesNotLowerTheQuorum() {
    var oneCopy = new Layout(1, array.layout().nodeIds().subList(0, 1), 0);
    var shortArray = new StoredArray(array.name(), 0, oneCopy, 64, StoredArray.SHARE_BYTES);
    assertThat(fixture.writeArray(shortArray)).isNull();
  }

  @Test
  void restartBetweenTwoPutsMakesTheColumnIncomplete() {
    var write = startWrite();
    write.transfer.setBytesPerSecond(CHUNK_SLOTS * 1024 * 100);
    fixture.advanceMillis(35);
    fixture.getNode(array, 3).restart(false);
    fixture.runUntil(() -> write.isComplete);
    assertThat(write.receipt.layout().incompleteColumns()).isEqualTo(0b1000);
  }

  @Test
  void cancelledWriteSendsNothingFurther() {
    var write = startWrite();
    fixture.runUntil(() -> write.nextPosition > 0);
    write.transfer.cancel();
    fixture.advanceMillis(5000);
    assertThat(write.isComplete).isFalse();
    assertThat(fixture.listRequests(Request.Put.class)).hasSize(6);
  }

  @Test
  void earlierWriteIsDurableOnlyWhileAQuorumIsUpAndHasNotRestarted() {
    WriteReceipt receipt = fixture.writeArray(fixture.planArray(0, 64, StoredArray.SEED_BYTES));
    fixture.getNode(array, 0).restart(false);
    fixture.advanceMillis(2000);
    assertThat(fixture.storage.isDurable(receipt)).isTrue();

    fixture.getNode(array, 1).setLink(Link.REFUSING);
    fixture.advanceMillis(2000);
    assertThat(fixture.storage.isDurable(receipt)).isFalse();

    fixture.getNode(array, 1).setLink(Link.UP);
    fixture.advanceMillis(2000);
    assertThat(fixture.storage.isDurable(receipt)).isTrue();

    fixture.getNode(array, 1).restart(false);
    fixture.advanceMillis(2000);
    assertThat(fixture.storage.isDurable(receipt)).isFalse();
  }

  @Test
  void restartedNodeCountsOnlyOnceItIsListed() {
    for (int column = 0; column < 2; column++) {
      fixture.getNode(array, column).restart(true);
      fixture.getNode(array, column).setRejectedRequests(r -> r instanceof Request.ListExtents);
    }
    WriteReceipt receipt = fixture.writeArray(array);
    fixture.advanceMillis(2000);
    assertThat(fixture.storage.isDurable(receipt)).isFalse();
    assertThat(fixture.storage.selectStripeLayout(0)).isNull();

    fixture.getNode(array, 0).setRejectedRequests(_ -> false);
    fixture.advanceMillis(400);
    assertThat(fixture.storage.isDurable(receipt)).isTrue();
  }

  @Test
  void logBatchWaitsForAQuorumOfVerifiedNodesAndNoLonger() {
    LogExtent extent = fixture.openLog(1);
    var nodes = extent.layouts().get(1).nodeIds().stream().map(fixture.providers::getNode).toList();
    long startNanos = fixture.scheduler.nanoTime();
    nodes.getLast().pauseUntil(startNanos + 200_000_000);
    assertThat(fixture.writeLogBatch(extent, 0, 8).layout().incompleteColumns()).isEqualTo(0b100);
    assertThat(fixture.scheduler.nanoTime() - startNanos).isEqualTo(3_000_000);

    nodes.getFirst().restart(true);
    nodes.getFirst().setRejectedRequests(request -> request instanceof Request.ListExtents);
    assertThat(fixture.storage.isDurable(fixture.writeLogBatch(extent, 8, 8))).isTrue();

    nodes.get(1).setLink(Link.REFUSING);
    nodes.get(2).setLink(Link.SILENT);
    assertThat(fixture.writeLogBatch(extent, 16, 8)).isNull();
  }

  @Test
  void largePutSucceedsOnALinkOfOneMegabytePerSecond() {
    LogExtent extent = fixture.openLog(1);
    fixture.providers.setLatency(
        (_, request) ->
            1_000_000_000L
                + (request instanceof Request.Put put ? put.shares().length * 1000L : 0));
    assertThat(fixture.writeLogBatch(extent, 0, LogExtent.MAX_BATCH_CELLS)).isNotNull();
  }

  @Test
  void providersAndShardsShareNoIdentifierAndNoBytes() {
    ExtentName name = fixture.planName();
    for (int shard = 0; shard < 2; shard++) {
      fixture.shard = shard;
      ArrayStore store = ShardStorage.createArrayStore(fixture.createEnvironment());
      for (int provider = 0; provider < 4; provider++) {
        Layout layout = fixture.storage.selectStripeLayout(provider);
        var write = fixture.startWrite(store, new StoredArray(name, provider, layout, 64, 32));
        fixture.runUntil(() -> write.isComplete);
      }
    }
    var puts =
        fixture.listRequests(Request.Put.class).stream()
            .map(sent -> (Request.Put) sent.request())
            .toList();
    assertThat(puts.stream().map(Request.Put::owner).distinct()).hasSize(8);
    assertThat(puts.stream().map(Request.Put::extent).distinct()).hasSize(8);
    assertThat(puts.stream().flatMap(put -> put.labels().stream()).distinct()).hasSize(8 * 6);
    assertThat(puts.stream().map(put -> Label.fromBytes(put.shares())).distinct()).hasSize(8 * 6);
  }
}
