package com.vadelma.vault.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.vadelma.vault.bench.BenchReport.ExpectedRecords;
import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MixedTrafficTest {
  private static final int RECORD_COUNT = 10_000;
  private static final int OPERATION_COUNT = 150_000;

  private final InMemoryRecords records = new InMemoryRecords();
  private final FreshnessChecker checker = new FreshnessChecker();
  private final Arrival arrival =
      new Arrival(new Measurement(), System.nanoTime(), new SplittableRandom(1));
  private final CheckedOperations operations;
  private final MixedTraffic traffic;

  MixedTrafficTest() {
    operations =
        new CheckedOperations(records, new BenchOptions(), new Partition("", 1, checker, null));
    var keys = new KeyChooser(RECORD_COUNT, false, 0, 1, arrival.random());
    traffic = new MixedTraffic(operations, keys, true, new ArrayDeque<>());
    for (int index = 0; index < RECORD_COUNT; index++) {
      operations.storeRecord(arrival, index);
    }
    records.storeCount = 0;
  }

  @Test
  void datasetKeepsItsSizeWhenLargeFetchesFinishLast() {
    records.delayingFetches = true;
    sendOperations();

    assertThat(records.conditionalStoreCount)
        .isCloseTo(
            (int) (OPERATION_COUNT * MixedTraffic.CONDITIONAL_STORE_SHARE), withinPercentage(4));
    assertThat(
            records.bodies.values().stream()
                .mapToInt(body -> body.length)
                .filter(length -> length < 65_536)
                .average()
                .orElseThrow())
        .isCloseTo(2048, withinPercentage(3));
    assertThat(RECORD_COUNT - records.bodies.size())
        .isBetween(5, 25)
        .isEqualTo(ExpectedRecords.countRecords(checker, RECORD_COUNT).absent());
  }

  @Test
  void failedCreationsDoNotRaiseTheStoresOfAFailingShardAndRemainToBeRestored() {
    records.isStoreFailing = id -> id.endsWith("0");
    sendOperations();

    assertThat(records.failedStoreCount).isCloseTo(records.storeCount / 10, withinPercentage(6));
    assertThat(records.bodies.size()).isLessThan(RECORD_COUNT - 100);
    for (int index = 0; index < RECORD_COUNT; index++) {
      assertThat(checker.isAbsencePossible(index, checker.getMinVersion(index)))
          .isEqualTo(!records.bodies.containsKey(Integer.toString(index)));
    }
  }

  private void sendOperations() {
    for (int count = 1; count <= OPERATION_COUNT; count++) {
      traffic.sendOperation(arrival);
      if (count % 20 == 0) {
        records.completeFetchesByAscendingLength();
      }
    }
    assertThat(operations.getWrongAnswerExamples()).isEmpty();
  }
}
