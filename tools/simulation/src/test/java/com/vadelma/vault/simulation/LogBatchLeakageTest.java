package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.simulation.controls.Mechanism;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Log puts show the arrival times and the volume of stores, and not how those divide into records.
 */
class LogBatchLeakageTest {
  private static final int PAGE_BYTES = 512;
  private static final int ID_LENGTH = 6;
  private static final int PAGE_CAPACITY = PageCodec.getCapacity(PAGE_BYTES);
  private static final int ENTRY_OVERHEAD_BYTES =
      PAGE_CAPACITY - PageCodec.getFragmentCapacity(PAGE_BYTES, ID_LENGTH);
  private static final int BATCH_COUNT = 400;
  private static final int POSITION_SAMPLE_COUNT = 3000;

  /**
   * Stores arrive in groups of four, whose entries fill four pages. Sizes are in quarters of a
   * page.
   */
  @ParameterizedTest
  @CsvSource({"7, 1, 7, 1", "2, 6, 4, 4", "10, 1, 1, 4", "13, 1, 1, 1", "1, 1, 1, 13"})
  void otherFragmentsGiveIdenticalLogPuts(int first, int second, int third, int fourth) {
    assertThat(recordLogPuts(List.of(first, second, third, fourth), Integer.MAX_VALUE))
        .isEqualTo(recordLogPuts(List.of(4, 4, 4, 4), Integer.MAX_VALUE));
  }

  /** No id repeats within a batch, where the superseded store would take no page. */
  @Test
  void repeatedIdsGiveIdenticalLogPuts() {
    assertThat(recordLogPuts(List.of(7, 1, 4, 4), 61))
        .isEqualTo(recordLogPuts(List.of(7, 1, 4, 4), Integer.MAX_VALUE));
  }

  @Test
  void anotherVolumeGivesOtherLogPuts() {
    assertThat(recordLogPuts(List.of(4, 4, 2, 2), Integer.MAX_VALUE))
        .isNotEqualTo(recordLogPuts(List.of(4, 4, 4, 4), Integer.MAX_VALUE));
  }

  /**
   * Each limit is the 99.9th percentile of chi-square with one degree fewer than there are sets.
   */
  @ParameterizedTest
  @CsvSource({"2, 0, 28, 55.5", "2, 6, 28, 55.5", "4, 3, 70, 111.1"})
  void positionsOfARecordInItsBatchAreUniform(
      int fragmentCount, int otherCount, int setCount, double limit) {
    assertThat(computeChiSquare(new LoggedShard(Set.of()), fragmentCount, otherCount, setCount))
        .isLessThan(limit);
    assertThat(
            computeChiSquare(
                new LoggedShard(Set.of(Mechanism.LABEL_ORDER)),
                fragmentCount,
                otherCount,
                setCount))
        .as("the control with unsorted labels")
        .isGreaterThan(limit);
  }

  private static List<LogPut> recordLogPuts(List<Integer> quarterCounts, int idCount) {
    var logged = new LoggedShard(Set.of());
    var random = new SplittableRandom(1);
    logged.spendIdleBatches();
    int record = 0;
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      // No batch leaves this soon after another, so the next stores are one arrival.
      logged.shard.runFor(MILLISECONDS.toNanos(1));
      int putCount = logged.puts.size();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        for (int quarterCount : quarterCounts) {
          logged.storeRecord(record++ % idCount, quarterCount * PAGE_CAPACITY / 4);
        }
      }
      assertThat(
              logged.shard.events.runUntil(SECONDS.toNanos(1), () -> logged.puts.size() > putCount))
          .isTrue();
    }
    return logged.puts;
  }

  private static double computeChiSquare(
      LoggedShard logged, int fragmentCount, int otherCount, int setCount) {
    var countsByPositions = new HashMap<List<Integer>, Integer>();
    for (int sample = 0; sample < POSITION_SAMPLE_COUNT; sample++) {
      logged.spendIdleBatches();
      for (int record = 0; record <= otherCount; record++) {
        logged.storeRecord(record, (record == 0 ? fragmentCount : 1) * PAGE_CAPACITY);
      }
      logged.shard.runFor(MILLISECONDS.toNanos(25));
      assertThat(logged.fragmentPositions)
          .hasSize(fragmentCount)
          .allMatch(position -> position >= 0 && position < 8);
      countsByPositions.merge(logged.fragmentPositions, 1, Integer::sum);
    }
    double expectedCount = (double) POSITION_SAMPLE_COUNT / setCount;
    return countsByPositions.values().stream()
            .mapToDouble(count -> count / expectedCount * count)
            .sum()
        - POSITION_SAMPLE_COUNT;
  }

  private record LogPut(long timeNanos, int provider, int byteCount) {}

  private static final class LoggedShard implements ShardObserver {
    final VirtualShard shard = new VirtualShard(1, new SplittableRandom(1));
    final List<LogPut> puts = new ArrayList<>();
    List<Integer> fragmentPositions = List.of();
    private final RecordLocator locator = shard.createLocator();
    private final List<Label> fragmentLabels = new ArrayList<>();
    private final ShardReplica leader;

    LoggedShard(Set<Mechanism> disabledMechanisms) {
      leader =
          shard.startLeader(
              new ShardSettings(PAGE_BYTES, 2, 6000, 86_400, 60, 1024, 1000),
              64 << 20,
              disabledMechanisms,
              ShardMetrics.NONE,
              this,
              transport ->
                  (node, request, timeoutNanos, callback) -> {
                    if (request instanceof Request.Put put
                        && put.stream() == Request.Put.Stream.LOG) {
                      recordPut(node.provider(), put);
                    }
                    transport.send(node, request, timeoutNanos, callback);
                  });
    }

    private void recordPut(int provider, Request.Put put) {
      puts.add(new LogPut(shard.getNowNanos(), provider, put.shares().length));
      if (!fragmentLabels.isEmpty()) {
        fragmentPositions = fragmentLabels.stream().map(put.labels()::indexOf).sorted().toList();
        fragmentLabels.clear();
      }
    }

    @Override
    public void onPageWritten(int shardIndex, PagePlacement page, List<EntryTruth> entries) {
      if (page.isLogPage() && entries.stream().anyMatch(entry -> entry.fragmentCount() > 1)) {
        fragmentLabels.add(page.labels().get(page.closingProvider()));
      }
    }

    /** Causes the two batches that leave at once after a pause. */
    void spendIdleBatches() {
      for (int record : List.of(999_998, 999_999)) {
        storeRecord(record, PAGE_CAPACITY);
        shard.runFor(1);
      }
    }

    /** Stores a record whose entries take {@code encodedBytes} of their pages. */
    void storeRecord(int record, int encodedBytes) {
      byte[] id = "%06d".formatted(record).getBytes(UTF_8);
      int bodyBytes =
          encodedBytes - Math.ceilDiv(encodedBytes, PAGE_CAPACITY) * ENTRY_OVERHEAD_BYTES;
      leader.submit(
          new Operation.Store(
              locator.computeTag(id), Precondition.NONE, null, id, new byte[bodyBytes]),
          outcome -> assertThat(outcome).isInstanceOf(Outcome.Stored.class));
    }
  }
}
