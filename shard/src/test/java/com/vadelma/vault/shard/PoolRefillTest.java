package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PoolRefillTest {
  private static final long[] SLOTS = LongStream.range(0, 1024).toArray();

  @Test
  void batchesCoverAllPagesAndDoNotFollowTheOrderOfRetirement() {
    List<LongList> batches = takeAllBatches(-1);

    assertThat(concatenateBatches(batches)).containsExactlyInAnyOrder(SLOTS);
    assertThat(batches)
        .allMatch(batch -> Collections.max(batch) - Collections.min(batch) > SLOTS.length / 2);
  }

  @Test
  void requestedPageGoesFirstWithItsNeighbors() {
    List<LongList> batches = takeAllBatches(PoolRefill.BATCH_PAGES + 5);

    assertThat(batches.getFirst().toLongArray())
        .isEqualTo(LongStream.range(PoolRefill.BATCH_PAGES, 2L * PoolRefill.BATCH_PAGES).toArray());
    assertThat(concatenateBatches(batches)).containsExactlyInAnyOrder(SLOTS);
  }

  private static List<LongList> takeAllBatches(long requestedSlot) {
    var refill = new PoolRefill(SLOTS, new SplittableRandom(1));
    refill.requestPage(requestedSlot);
    var batches = new ArrayList<LongList>();
    while (refill.isBatchDue()) {
      batches.add(refill.takeBatch());
      assertThat(refill.isBatchDue()).isFalse();
      batches.getLast().forEach(refill::onReadEnded);
    }
    return batches;
  }

  private static long[] concatenateBatches(List<LongList> batches) {
    return batches.stream().flatMapToLong(LongList::longStream).toArray();
  }
}
