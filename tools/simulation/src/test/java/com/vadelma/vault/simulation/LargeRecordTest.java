package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.simulation.FailoverFixture.Results;
import java.math.BigDecimal;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A large record beside 1,800 clients that saturate the shard's link with small records. */
class LargeRecordTest {
  private static final int SMALL_RECORD_COUNT = 20_000;
  private static final int LARGE_RECORD_INDEX = SMALL_RECORD_COUNT;

  /** As many fragments as 1 MiB has with the default page size. */
  private static final int LARGE_RECORD_BYTES = 105_000;

  private final FailoverFixture shard;

  LargeRecordTest() {
    var options = new PageCostCommand();
    options.recordCount = SMALL_RECORD_COUNT;
    options.uniform = true;
    options.memoryFraction = 0;
    options.recordSizes.add(200);
    options.settingValues.put("page_bytes", BigDecimal.valueOf(512));
    shard = new FailoverFixture(options, FailoverFixture.DEFAULT_NODE_COUNT);
  }

  @Test
  void largeFetchSharesTheLinkWithSmallFetches() {
    shard.sendStore(LARGE_RECORD_INDEX, LARGE_RECORD_BYTES, new Results());
    shard.sendOperations(2000, 1);
    shard.link.outbound.bytesPerSecond = 200e6;
    assertNoStarvation(true, results -> shard.sendFetch(LARGE_RECORD_INDEX, results));
  }

  @Test
  void largeStoreSharesTheLinkWithSmallStores() {
    shard.link.outbound.bytesPerSecond = 200e6;
    assertNoStarvation(
        false, results -> shard.sendStore(LARGE_RECORD_INDEX, LARGE_RECORD_BYTES, results));
  }

  private void assertNoStarvation(boolean isFetch, Consumer<Results> sendLargeOperation) {
    Results small = shard.startClosedLoop(1800, isFetch);
    shard.runFor(2000);
    int earlierCount = small.successCount;
    var large = new Results();

    sendLargeOperation.accept(large);
    shard.runFor(4000);

    assertThat(large.successCount).isOne();
    assertThat(small.failureCount).isZero();
    assertThat(small.successCount - earlierCount).isGreaterThan(10_000);
  }
}
