package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShrinkingStoreTest {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration IDLE_DURATION = Duration.ofSeconds(4);

  /**
   * The slots at all providers that docs/operations/cluster.md bounds: twice the arrays of 3,100
   * blocks in 32 closing partitions, and the log.
   */
  private static final int MAX_STORED_SLOTS = 220_000;

  private static final String WRITE_METRIC = "vadelma_slots_written_total";

  @Test
  void writesStopAndSpaceReturnsAfterDeletes() throws IOException, InterruptedException {
    try (var cluster = TestCluster.start(TestCluster.createOptions().setShardCount(1))) {
      Map<String, byte[]> records = TestCluster.generateRecords("r", 20_000, 3000, 1);
      records.putAll(TestCluster.generateRecords("large", 1, 16 << 20, 2));
      cluster.storeRecords(records);
      assertThat(cluster.sumMetric("vadelma_stored_slots")).isGreaterThan(MAX_STORED_SLOTS);
      List<String> deletedIds = records.keySet().stream().skip(1000).toList();
      TestCluster.runForEachId(deletedIds, cluster.client::deleteAsync);
      deletedIds.forEach(records::remove);

      Instant deadline = Instant.now().plus(CONVERGENCE_TIMEOUT);
      double writtenSlotCount;
      do {
        assertThat(Instant.now()).as("time at which slots are still written").isBefore(deadline);
        writtenSlotCount = cluster.sumMetric(WRITE_METRIC);
        Thread.sleep(IDLE_DURATION);
      } while (cluster.sumMetric(WRITE_METRIC) != writtenSlotCount);

      assertThat(writtenSlotCount).isGreaterThan(MAX_STORED_SLOTS);
      assertThat(cluster.sumMetric("vadelma_stored_slots")).isBetween(1.0, 1.0 * MAX_STORED_SLOTS);
      cluster.assertRecords(records);
    }
  }
}
