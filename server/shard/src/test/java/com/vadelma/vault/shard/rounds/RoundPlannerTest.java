package com.vadelma.vault.shard.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.shard.store.pages.WriteCapacity;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundPlannerTest {

  private final RoundPlanner planner = new RoundPlanner();

  private static final RoundShape SHAPE = new RoundShape(8, true);

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          records per round, fragments, floor, decoys
          0,                 0,         8,     false
          1.4,               32,        8,     false
          1.4,               33,        32,    false
          1.5,               0,         8,     true
          30,                256,       8,     true
          30,                257,       32,    true
          """)
  void shapeFollowsTheLoad(double records, int fragments, int floor, boolean decoys) {
    assertThat(planner.planShape(new RoundShape.Load(records, fragments)))
        .isEqualTo(new RoundShape(floor, decoys));
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          credit, fetches, requested, quota
          1000,   1,       128,       1
          1000,   16,      128,       2
          1000,   500,     128,       4
          20,     500,     20,        2
          -5,     500,     0,         1
          """)
  void fetchesAreLimitedByThePoolAndOneRecordTakesAnEighth(
      int credit, int fetches, int requested, int quota) {
    ReadPlan plan = planner.planReads(SHAPE, new ReadPlan.Inputs(credit, fetches, false));
    assertThat(plan.maxRequestedPages()).isEqualTo(requested);
    assertThat(plan.fragmentQuota()).isEqualTo(quota);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          overdue, defers
          false,   true
          true,    false
          """)
  void roundsStaggerUnlessAShareIsOverdue(boolean overdue, boolean defers) {
    assertThat(planner.planReads(SHAPE, new ReadPlan.Inputs(1000, 0, overdue)).defersShares())
        .isEqualTo(defers);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          free slots, credit, store pages, fragments, max pages, quota
          256,        1000,   1,           4,         128,       4
          256,        1000,   1,           5,         128,       1
          256,        1000,   24,          32,        128,       3
          256,        1000,   1,           33,        128,       64
          256,        270,    1,           5000,      128,       14
          256,        20,     1,           5000,      20,        1
          11,         1000,   50,          1,         11,        1
          """)
  void logBatchTakesSmallRecordsWholeAndSpreadsLargerOnes(
      int freeSlots, int credit, int storePages, int fragments, int maxPages, int quota) {
    LogPlan plan = planner.planLogBatch(new LogPlan.Inputs(freeSlots, credit, storePages, 8));
    assertThat(plan.minPages()).isEqualTo(8);
    assertThat(plan.maxPages()).isEqualTo(maxPages);
    assertThat(plan.fragmentQuota().applyAsInt(fragments)).isEqualTo(quota);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          records per round, mean root of pages, floor
          1,                 2,                  8
          5,                 0,                  8
          5,                 1.4,                8
          5,                 1.6,                16
          30,                3,                  24
          100,               8,                  32
          """)
  void logFloorOfABusyShardFollowsTheRootOfItsVolume(
      double recordsPerRound, double meanRootPages, int floorPages) {
    assertThat(planner.planLogFloor(recordsPerRound, meanRootPages)).isEqualTo(floorPages);
  }

  @ParameterizedTest
  @CsvSource({"256, 16, 16", "256, 17, 24", "20, 17, 20"})
  void logBatchHasWholeGroupsAsFarAsItsExtentAllows(int freeSlots, int usedPages, int pageCount) {
    LogPlan plan = planner.planLogBatch(new LogPlan.Inputs(freeSlots, 1000, usedPages, 16));
    assertThat(plan.minPages()).isEqualTo(16);
    assertThat(planner.planLogPages(plan, usedPages)).isEqualTo(pageCount);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          available pads, missing pads, needs pads, pages, max pages, slots
          1000,           7,            false,      256,   256,       256
          1000,           0,            false,      3,     256,       8
          1000,           900,          false,      43,    128,       88
          1000,           900,          false,      0,     128,       0
          20,             900,          true,       20,    20,        256
          -9,             900,          true,       0,     0,         256
          """)
  void flushAddsPadsInWholeGroups(
      int availablePads, int missingPads, boolean needsPads, int pages, int maxPages, int slots) {
    var capacity = new WriteCapacity(256, availablePads, missingPads);
    assertThat(planner.planFlushPages(capacity)).isEqualTo(maxPages);
    assertThat(planner.planFlushSlots(capacity, pages, needsPads)).isEqualTo(slots);
  }

  @Test
  void consecutiveFragmentsCloseAtDifferentProviders() {
    assertThat(
            IntStream.range(0, 4)
                .map(
                    index ->
                        planner.chooseClosingProvider(
                            new PageEntry(new byte[1], -7, index, new byte[1]), new Random(1))))
        .containsExactlyInAnyOrder(0, 1, 2, 3);
  }
}
