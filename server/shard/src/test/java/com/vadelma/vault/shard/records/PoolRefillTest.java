package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PoolRefillTest {
  private static final int BATCH_COUNT = 3;

  @Test
  void nextBatchIsDueOnlyAfterEveryReadOfThePreviousBatch() {
    long[] slots = LongStream.range(0, BATCH_COUNT * PoolRefill.BATCH_PAGES).toArray();
    var refill = new PoolRefill(slots, new SplittableRandom(1));

    for (int count = 0; count < BATCH_COUNT; count++) {
      assertThat(refill.isBatchDue()).isTrue();
      long[] batch = refill.takeBatch().toLongArray();
      assertThat(batch).hasSize(PoolRefill.BATCH_PAGES);
      for (long slot : batch) {
        assertThat(refill.isBatchDue()).isFalse();
        assertThat(refill.takeBatch().toLongArray()).isEmpty();
        refill.onReadEnded(slot);
      }
    }
    assertThat(refill.isBatchDue()).isFalse();
  }
}
