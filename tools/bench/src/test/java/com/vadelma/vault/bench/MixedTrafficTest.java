package com.vadelma.vault.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.vadelma.vault.bench.BenchReport.ExpectedRecords;
import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MixedTrafficTest {
  private static final int RECORD_COUNT = 10_000;
  private static final int OPERATION_COUNT = 150_000;

  private final InMemoryRecords records = new InMemoryRecords();
  private final FreshnessChecker checker = new FreshnessChecker();
  private final Arrival arrival =
      new Arrival(new Measurement(), System.nanoTime(), new SplittableRandom(1));
  private final BenchOptions options = new BenchOptions();
  private final AtomicInteger datasetSize = new AtomicInteger(RECORD_COUNT);
  private final CheckedOperations operations;
  private final MixedTraffic traffic;

  MixedTrafficTest() {
    operations = new CheckedOperations(records, options, new Partition("", 1, checker, null));
    var keys = new KeyChooser(RECORD_COUNT, false, 0, 1, arrival.random());
    traffic = new MixedTraffic(operations, keys, options, datasetSize, new ArrayDeque<>());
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void burstsAndGrowthKeepTheMixOfOperations(boolean batch) {
    options.burstShare = 0.5;
    options.growthShare = 0.05;
    options.batch = batch;
    var successesBefore = SuccessCounts.readCounts(0, arrival.measurement());
    sendOperations();

    Map<String, Long> goodput =
        SuccessCounts.readCounts(1_000_000_000, arrival.measurement())
            .computeGoodput(successesBefore);
    assertThat(goodput.get("fetch")).isCloseTo(OPERATION_COUNT * 76L / 100, withinPercentage(4));
    assertThat(goodput.get("store")).isCloseTo(OPERATION_COUNT * 23L / 100, withinPercentage(4));
    long burstCount =
        Objects.requireNonNull(arrival.measurement().summarizeLatencies().get("burst")).count();
    assertThat(32 * burstCount).isCloseTo(OPERATION_COUNT * 38L / 100, withinPercentage(8));
    assertThat(records.batchCount).isEqualTo(batch ? burstCount : 0);
    assertThat(records.bodies.size() - RECORD_COUNT)
        .isCloseTo(OPERATION_COUNT / 20, withinPercentage(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void burstDetectsCorruptStaleAndLostRecords(boolean batch) {
    options.batch = batch;
    byte[] staleBody = records.bodies.get("1");
    operations.storeRecord(arrival, 1);
    records.bodies.put("1", staleBody);
    Objects.requireNonNull(records.bodies.get("2"))[19] ^= 1;
    records.bodies.remove("3");

    operations.fetchBurst(arrival, new int[] {0, 1, 2, 3, 4}).join();

    assertThat(operations.getWrongAnswerExamples())
        .map(example -> example.substring(0, 1))
        .containsExactly("1", "2", "3");
  }

  private void sendOperations() {
    for (int count = 1; count <= OPERATION_COUNT * traffic.getArrivalsPerOperation(); count++) {
      traffic.sendOperation(arrival);
      if (count % 20 == 0) {
        records.completeFetchesByAscendingLength();
      }
    }
    assertThat(operations.getWrongAnswerExamples()).isEmpty();
  }
}
