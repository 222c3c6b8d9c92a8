package com.vadelma.vault.shard.records;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolRefillTest {
  private static final int CHUNK_PAGES = PoolRefill.CHUNK_PAGES;
  private static final int PAGE_COUNT = 100_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final InheritedWindow window =
      new InheritedWindow(listSlots(PAGE_COUNT), CHUNK_PAGES, Slots.NONE);
  private int examinedPageCount;
  private final PoolRefill refill =
      new PoolRefill(
          window,
          window.orderChunks(PAGE_COUNT),
          _ -> ++examinedPageCount > 0,
          slots -> Collections.shuffle(slots, random),
          0);

  @Test
  void congestedLinkGetsOneSmallBatchAtATime() {
    for (int count = 0; count < 3; count++) {
      PoolRefill.Batch batch = refill.takeDueBatch(0);
      for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
        assertThat(batch.getSlots(provider).size()).isEqualTo(RefillLimit.MIN_BATCH_PAGES);
        assertThat(refill.takeDueBatch(0)).isNull();
        batch.onProviderAnswered(SECONDS.toNanos(1));
      }
    }
  }

  @Test
  void pagesInFlightDoubleOnAFastLinkUpToALimit() {
    var pageCounts = new ArrayList<Integer>();
    for (int count = 0; count < 6; count++) {
      pageCounts.add(answerDueBatches().stream().mapToInt(batch -> batch.getSlots(0).size()).sum());
    }

    assertThat(pageCounts).containsExactly(64, 128, 256, 512, 1024, 2048);
    assertThat(answerDueBatches().stream().mapToInt(batch -> batch.getSlots(0).size()).sum())
        .isLessThanOrEqualTo(RefillLimit.MAX_PAGES_IN_FLIGHT);
  }

  @Test
  void eachProviderReadsEveryPageOnceByChunksNewestFirst() {
    var batches = new ArrayList<PoolRefill.Batch>();
    while (!refill.isFinished()) {
      batches.addAll(answerDueBatches());
    }

    List<List<Long>> orders =
        IntStream.range(0, Slots.SHARE_COUNT)
            .mapToObj(
                provider ->
                    batches.stream()
                        .flatMap(batch -> batch.getSlots(provider).longStream().boxed())
                        .toList())
            .toList();
    assertThat(orders).doesNotHaveDuplicates();
    for (List<Long> order : orders) {
      assertThat(order.stream().mapToLong(slot -> slot).sorted().toArray())
          .isEqualTo(LongStream.range(0, PAGE_COUNT).toArray());
      assertThat(order.stream().map(slot -> (PAGE_COUNT - 1 - slot) / CHUNK_PAGES)).isSorted();
    }
  }

  @Test
  void firstBatchExaminesOnlyTheNewestChunk() {
    refill.takeDueBatch(0);

    assertThat(examinedPageCount).isEqualTo(CHUNK_PAGES);
    assertThat(refill.getAge(PAGE_COUNT - CHUNK_PAGES)).isEqualTo(CHUNK_PAGES - 1);
    assertThat(refill.isPending(PAGE_COUNT - CHUNK_PAGES - 1)).isFalse();
  }

  @Test
  void longOverdueChunksTakeEveryTurn() {
    assertThat(new InheritedWindow(listSlots(75), 10, Slots.NONE).orderChunks(40).toIntArray())
        .containsExactly(7, 6, 5, 0, 4, 1, 2, 3);
  }

  @Test
  void overdueChunksTakeEverySecondTurn() {
    assertThat(new InheritedWindow(listSlots(65), 10, Slots.NONE).orderChunks(50).toIntArray())
        .containsExactly(6, 0, 5, 1, 2, 3, 4);
  }

  @ParameterizedTest(name = "covered slot {0}")
  @CsvSource({"64, 0", "63, 10", "54, 10", "53, 20", "3, 65", "99, 65"})
  void refillReadsWholeChunksUpToTheCoveredPage(long coveredSlot, int expectedPageCount) {
    var covered = new InheritedWindow(listSlots(65), 10, coveredSlot);

    assertThat(covered.getRefillPageCount()).isEqualTo(expectedPageCount);
  }

  @Test
  void pageIsDistantIfItsChunkEndsAfterTheLongestWait() {
    while (refill.getPassedPageCount() < 2 * CHUNK_PAGES) {
      answerBatch(refill.takeDueBatch(0));
    }

    long nowNanos = SECONDS.toNanos(1);
    assertThat(refill.isDistant(window.getSlot(8 * CHUNK_PAGES - 1), nowNanos)).isFalse();
    assertThat(refill.isDistant(window.getSlot(8 * CHUNK_PAGES), nowNanos)).isTrue();
    assertThat(refill.isDistant(0, nowNanos)).isTrue();
    assertThat(refill.isDistant(0, PoolRefill.MIN_SAMPLE_NANOS - 1)).isFalse();
  }

  private List<PoolRefill.Batch> answerDueBatches() {
    List<PoolRefill.Batch> batches =
        Stream.generate(() -> refill.takeDueBatch(0)).takeWhile(batch -> batch != null).toList();
    batches.forEach(PoolRefillTest::answerBatch);
    return batches;
  }

  private static LongList listSlots(int count) {
    return LongArrayList.toList(LongStream.range(0, count));
  }

  private static void answerBatch(PoolRefill.Batch batch) {
    IntStream.range(0, Slots.SHARE_COUNT).forEach(_ -> batch.onProviderAnswered(1));
  }
}
