package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PoolRefillTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final PoolRefill refill =
      new PoolRefill(
          LongStream.range(0, 10_000).toArray(), slots -> Collections.shuffle(slots, random));

  @Test
  void congestedLinkGetsOneSmallBatchAtATime() {
    for (int count = 0; count < 3; count++) {
      PoolRefill.Batch batch = refill.takeDueBatch(0);
      for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
        assertThat(batch.getSlots(provider).size()).isEqualTo(PoolRefill.MIN_BATCH_PAGES);
        assertThat(refill.takeDueBatch(0)).isNull();
        batch.onProviderAnswered(TimeUnit.SECONDS.toNanos(1));
      }
    }
  }

  @Test
  void batchesDoubleOnAFastLinkUpToALimit() {
    var sizes = new ArrayList<Integer>();
    for (int count = 0; count < 6; count++) {
      PoolRefill.Batch batch = refill.takeDueBatch(0);
      sizes.add(batch.getSlots(0).size());
      IntStream.range(0, Slots.SHARE_COUNT).forEach(_ -> batch.onProviderAnswered(1));
    }
    assertThat(sizes).containsExactly(64, 128, 256, 512, 768, 768);
  }

  @Test
  void ageCountsTheLaterPages() {
    assertThat(refill.getAge(0)).isEqualTo(9999);
    assertThat(refill.getAge(9999)).isZero();
  }
}
