package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.records.PoolRefill;
import com.vadelma.vault.shard.records.PoolReplicator;
import com.vadelma.vault.simulation.FailoverFixture.Results;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The copy of the shuffle pool at a successor, and its use by a new leader. */
class WarmSuccessorTest {
  private static final int RECORD_COUNT = 4000;
  private static final int CHUNK_PAGES = PoolRefill.CHUNK_PAGES / 32;
  private static final long STREAM_ID = 7;
  private static final int INDEX_OFFSET = 9;

  private final FailoverFixture shard = loadShard();
  private final Set<Long> readPages = new HashSet<>();
  private final PoolReplicator successor;

  WarmSuccessorTest() throws IOException {
    successor =
        shard.addSuccessor(
            new ShardObserver() {
              @Override
              public void onPageRead(int index, long slot, List<RecordTag> tags, boolean swept) {
                readPages.add(slot);
              }
            });
    shard.sendOperations(1000, 1);
  }

  private static FailoverFixture loadShard() {
    var options = FailoverFixture.describeUniformRecords(RECORD_COUNT, 512, 100, 200, 1000);
    return new FailoverFixture(options, FailoverFixture.DEFAULT_NODE_COUNT, CHUNK_PAGES);
  }

  @Test
  void successorReadsOnlyTheChunksAfterItsLastUpdateAndLosesNoRecord() throws IOException {
    shard.closeStream();
    shard.sendOperations(20, 1);
    shard.runFor(100);
    List<Long> newestFirst = LongList.of(shard.getRecentlyRetiredPages()).reversed();
    shard.promoteSuccessor();
    shard.runFor(1000);

    List<Long> refilled = newestFirst.stream().filter(readPages::contains).toList();
    assertThat(refilled).isNotEmpty().isEqualTo(newestFirst.subList(0, refilled.size()));
    assertThat(refilled.size() % CHUNK_PAGES).isZero();
    assertThat(shard.metrics.getCount(Counter.ADOPTED_PAGES))
        .isPositive()
        .isEqualTo(newestFirst.size() - refilled.size());

    shard.sendOperations(2000, 2, 1);
    assertThat(
            LongList.of(shard.getRecentlyRetiredPages())
                .contains(newestFirst.getFirst().longValue()))
        .isFalse();
    shard.replaceLeader(ShardObserver.NONE);
    assertAllRecordsAreReadable();
  }

  @Test
  void fetchOfAnEntryThatTheCopyLacksWaitsForTheRefill() {
    shard.closeStream();
    shard.sendStore(0, 100, new Results());
    shard.runFor(100);
    assertThat(holdsRecord(0)).isFalse();
    shard.promoteSuccessor();

    assertAllRecordsAreReadable();
  }

  @Test
  void appliedDeleteRemovesTheBodyWithoutAnUpdate() {
    shard.sendStore(0, 1000, new Results());
    shard.runFor(200);
    assertThat(holdsRecord(0)).isTrue();
    shard.closeStream();
    shard.sendDelete(0);
    shard.runFor(100);

    assertThat(holdsRecord(0)).isFalse();
  }

  @Test
  void successorWithoutUpdatesDropsItsCopy() {
    assertThat(successor.isWarm()).isTrue();
    shard.closeStream();
    shard.runFor(NANOSECONDS.toMillis(PoolReplicator.SILENCE_TIMEOUT_NANOS) + 10);

    assertThat(successor.getCopy().streamEntries()).isEmpty();
    assertThat(successor.isWarm()).isFalse();
  }

  @Test
  void transferDoesNotWaitForALargeRecord() {
    var small = new Results();
    var large = new Results();
    shard.sendStore(0, 100, small);
    shard.sendStore(1, 4 << 20, large);
    var _ = shard.prepareTransfer();
    shard.runFor(50);

    assertThat(small.successCount).isOne();
    assertThat(large.failureCount).isOne();
  }

  @Test
  void successorReadsNothingAfterAPlannedTransfer() {
    CompletableFuture<?> preparation = shard.prepareTransfer();
    shard.runUntil(1, preparation::isDone);
    assertThat(preparation.resultNow()).isEqualTo(true);
    // Stands for the flush of the stream, which has an update at least every 100 ms.
    shard.runFor(110);
    List<Long> window = LongList.of(shard.getRecentlyRetiredPages());
    shard.promoteSuccessor();
    shard.runFor(1000);

    assertThat(readPages).doesNotContainAnyElementsOf(window);
    assertAllRecordsAreReadable();
  }

  /** Each listing is repeated to the length that it has on a shard of full size. */
  @Test
  void newLeaderServesButDoesNotFlushWhileItComparesListings() {
    shard.link.responseFilter =
        response ->
            response instanceof Response.Extents listing
                ? new Response.Extents(
                    listing.state(),
                    IntStream.range(0, 5000)
                        .mapToObj(index -> listing.extents().get(index % listing.extents().size()))
                        .toList())
                : response;
    shard.promoteSuccessor();
    long flushCount = shard.metrics.getCount(Counter.FLUSHES);
    var results = new Results();
    // These retire enough pages to make a flush due.
    IntStream.range(0, 400).forEach(index -> shard.sendOperation(index, index % 2 == 0, results));
    shard.runFor(500);
    assertThat(results.successCount).isEqualTo(400);
    assertThat(shard.metrics.getCount(Counter.FLUSHES)).isEqualTo(flushCount);

    shard.runFor(500);
    assertThat(shard.metrics.getCount(Counter.FLUSHES)).isGreaterThan(flushCount);
  }

  @Test
  void formerLeaderDropsItsCopy() {
    PoolReplicator former = shard.getLeaderState();
    shard.promoteSuccessor();

    assertThat(former.getCopy().streamEntries()).isEmpty();
    assertThat(former.isWarm()).isFalse();
  }

  @Test
  void successorOfAColdLeaderIsWarmOnlyAfterTheRefill() throws IOException {
    shard.link.inbound.bytesPerSecond = 5e6;
    shard.replaceLeader(ShardObserver.NONE);
    PoolReplicator next = shard.addSuccessor(ShardObserver.NONE);
    shard.runFor(1500);
    assertThat(next.getCopy().streamEntries()).isNotEmpty();
    assertThat(next.isWarm()).isFalse();

    shard.link.inbound.bytesPerSecond = 1e9;
    shard.runFor(2000);
    assertThat(next.isWarm()).isTrue();
  }

  @Test
  void updateAfterAGapIsRefused() {
    List<byte[]> updates = takeUpdates(3);

    assertThat(deliverUpdate(updates.get(0))).isCompleted();
    assertThat(deliverUpdate(updates.get(2))).isCompletedExceptionally();
  }

  @Test
  void updateOfAnEarlierEpochIsRefused() throws IOException {
    byte[] update = takeUpdates(1).getFirst();
    shard.promoteSuccessor();
    PoolReplicator next = shard.addSuccessor(ShardObserver.NONE);
    shard.runFor(100);

    CompletableFuture<?> acknowledgement = next.receiveUpdate(update);
    shard.runFor(1);
    assertThat(acknowledgement).isCompletedExceptionally();
  }

  @Test
  void successorThatLagsBehindTheLogQueuesFewUpdates() {
    shard.removeSuccessor();
    shard.sendOperations(100, 1);
    var acknowledgements = new ArrayList<CompletableFuture<?>>();
    takeUpdates(20).forEach(update -> acknowledgements.add(deliverUpdate(update)));

    assertThat(acknowledgements.get(14)).isCompleted();
    assertThat(acknowledgements.get(15)).isNotDone();
    assertThat(acknowledgements.get(16)).isCompletedExceptionally();
  }

  /** A late update of a stream, sent as its first, claims entries that it does not carry. */
  @Test
  void incompleteCopyIsDiscardedAndTheWindowIsRead() throws IOException {
    PoolReplicator next = shard.addSuccessor(ShardObserver.NONE);
    shard.closeStream();
    shard.runFor(3000);
    byte[] update = takeUpdates(10).getLast();
    ByteBuffer.wrap(update).putLong(INDEX_OFFSET, 0);
    var _ = next.receiveUpdate(update);
    shard.runFor(1);
    shard.promoteSuccessor();
    shard.runFor(1000);

    assertThat(shard.metrics.getCount(Counter.INCOMPLETE_POOL_COPIES)).isOne();
    assertAllRecordsAreReadable();
  }

  private List<byte[]> takeUpdates(int count) {
    shard.closeStream();
    shard.runFor(10);
    List<CompletableFuture<WarmState.Update>> updates =
        IntStream.range(0, count)
            .mapToObj(index -> shard.getLeaderState().takeUpdate(STREAM_ID, index))
            .toList();
    shard.runFor(1);
    return updates.stream().map(update -> update.resultNow().encoder().get()).toList();
  }

  private CompletableFuture<?> deliverUpdate(byte[] update) {
    CompletableFuture<?> acknowledgement = successor.receiveUpdate(update);
    shard.runFor(1);
    return acknowledgement;
  }

  private boolean holdsRecord(int index) {
    RecordTag tag = shard.computeTag(index);
    return successor.getCopy().streamEntries().anyMatch(entry -> entry.tag().equals(tag));
  }

  private void assertAllRecordsAreReadable() {
    var results = new Results();
    for (int index = 0; index < RECORD_COUNT; index++) {
      shard.sendFetch(index, results);
      shard.runFor(index % 2);
    }
    shard.runFor(1000);
    assertThat(results.successCount).isEqualTo(RECORD_COUNT);
  }
}
