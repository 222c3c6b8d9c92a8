package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.simulation.FailoverFixture.Results;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader without a copy of the shuffle pool, whose refill takes about 10 s. */
class ColdRefillTest {
  private static final int RECORD_COUNT = 60_000;
  private static final int CHUNK_PAGES = 256;

  private final FailoverFixture shard = loadShard();

  private static FailoverFixture loadShard() {
    var options = FailoverFixture.describeUniformRecords(RECORD_COUNT, 512, 400);
    options.memoryFraction = 0.5;
    var loaded = new FailoverFixture(options, 3, CHUNK_PAGES);
    loaded.runFor(100);
    loaded.link.inbound.bytesPerSecond = 25e6;
    return loaded;
  }

  @Test
  void newestRecordsAreServedFirstAndDistantOnesAreRefusedAtOnce() throws IOException {
    int oldestIndex =
        IntStream.range(0, RECORD_COUNT).dropWhile(shard::isInUnreadPage).findFirst().orElseThrow();
    shard.replaceLeader(ShardObserver.NONE);
    var newest = new Results();
    shard.sendFetch(RECORD_COUNT - 1, newest);
    shard.runFor(750);
    assertThat(newest.successCount).isOne();

    var oldest = new Results();
    shard.sendFetch(oldestIndex, oldest);
    shard.runFor(1);
    assertThat(oldest.failureCount).isOne();

    shard.runFor(15_000);
    shard.sendFetch(oldestIndex, oldest);
    shard.runFor(100);
    assertThat(oldest.successCount).isOne();
  }

  /** The leaders retire over three times the longest delay in all. */
  @Test
  void windowStaysBoundedWhenNoLeaderFinishesItsRefill() throws IOException {
    for (int count = 0; count < 35; count++) {
      shard.replaceLeader(ShardObserver.NONE);
      Results stores = shard.sendOperations(40, 4, 0);
      shard.runFor(300);

      assertThat(stores.failureCount).isZero();
      assertThat(shard.getWindowPages()).isLessThan(3 * shard.computeMaxPoolDelay() / 2);
    }
    // The window's pages, and as many unused slots in the extents that the leaders left open.
    assertThat(shard.getLogSlots()).isLessThan(3L * shard.computeMaxPoolDelay());
  }
}
