package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PoolRefillTest {
  private final PoolRefill refill =
      new PoolRefill(LongStream.range(0, 10_000).toArray(), new SplittableRandom(1));

  @Test
  void congestedLinkGetsOneSmallBatchAtATime() {
    for (int count = 0; count < 3; count++) {
      long[] batch = refill.takeBatch(0).toLongArray();
      assertThat(batch).hasSize(PoolRefill.MIN_BATCH_PAGES);
      for (long slot : batch) {
        assertThat(refill.takeBatch(0).toLongArray()).isEmpty();
        refill.onReadEnded(slot, TimeUnit.SECONDS.toNanos(1));
      }
    }
  }

  @Test
  void batchesDoubleOnAFastLinkUpToALimit() {
    var sizes = new ArrayList<Integer>();
    for (int count = 0; count < 6; count++) {
      LongList batch = refill.takeBatch(0);
      sizes.add(batch.size());
      batch.forEach(slot -> refill.onReadEnded(slot, 1));
    }
    assertThat(sizes).containsExactly(64, 128, 256, 512, 768, 768);
  }

  @Test
  void ageCountsTheLaterPages() {
    assertThat(refill.getAge(0)).isEqualTo(9999);
    assertThat(refill.getAge(9999)).isZero();
  }
}
