package com.vadelma.vault.shard.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.shard.store.pages.WriteCapacity;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundPlannerTest {
  /** The sweep's slack is then 256 pages, and an idle shard's backlog limit 1,024. */
  private final RoundPlanner planner = new RoundPlanner(1024);

  private static final RoundShape QUIET = new RoundShape(8, 8, true);
  private static final RoundShape BUSY = new RoundShape(8, 8, false);

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          records per round, fetches, fragments, floor, quiet
          0,                 0,       0,         8,     true
          1.4,               1,       32,        8,     true
          1.4,               2,       0,         8,     false
          1.4,               1,       33,        32,    true
          1.5,               0,       0,         8,     false
          30,                9,       256,       8,     false
          30,                9,       257,       32,    false
          """)
  void shapeFollowsTheLoad(double records, int fetches, int fragments, int floor, boolean quiet) {
    assertThat(planner.planShape(new RoundShape.Load(records, fetches, fragments)))
        .isEqualTo(new RoundShape(floor, 8, quiet));
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          pool room, swept, fetches, requested, quota
          1000,      0,     1,       128,       1
          1000,      0,     16,      128,       2
          1000,      16,    8,       128,       3
          1000,      0,     500,     128,       4
          20,        8,     500,     12,        2
          -5,        0,     500,     0,         1
          """)
  void fetchesAreLimitedByThePoolAndOneRecordTakesAnEighth(
      int poolRoom, int swept, int fetches, int requested, int quota) {
    ReadPlan plan =
        planner.planReads(
            BUSY, new ReadPlan.Inputs(true, poolRoom, swept, fetches, false, 0, 0, false, false));
    assertThat(plan.maxRequestedPages()).isEqualTo(requested);
    assertThat(plan.fragmentQuota()).isEqualTo(quota);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          quiet, writable, stores, overdue, store cover, staggering
          true,  true,     true,   false,   1,           NONE
          true,  true,     false,  false,   0,           NONE
          true,  false,    true,   false,   0,           NONE
          false, true,     true,   false,   0,           DEFER
          false, true,     true,   true,    0,           FLUSH
          true,  true,     true,   true,    1,           FLUSH
          """)
  void quietRoundsCoverStoresAndBusyRoundsStagger(
      boolean quiet,
      boolean writable,
      boolean stores,
      boolean overdue,
      int storeCover,
      ReadPlan.Staggering staggering) {
    ReadPlan plan =
        planner.planReads(
            quiet ? QUIET : BUSY,
            new ReadPlan.Inputs(writable, 1000, 0, 0, stores, 0, 0, false, overdue));
    assertThat(plan.storeCoverPages()).isEqualTo(storeCover);
    assertThat(plan.staggering()).isEqualTo(staggering);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          quiet, writable, batch, backlog, urgent, refuses stores, swept
          true,  true,     0,     0,       0,      false,          0
          true,  true,     0,     100,     0,      false,          8
          true,  true,     8,     256,     0,      false,          0
          true,  true,     8,     257,     0,      false,          8
          true,  true,     0,     1024,    0,      false,          8
          true,  true,     0,     5000,    0,      false,          64
          true,  true,     0,     100,     0,      true,           64
          true,  false,    0,     5000,    0,      false,          0
          false, true,     3,     5000,    0,      false,          5
          false, true,     20,    5000,    0,      false,          0
          false, true,     20,    0,       30,     false,          22
          false, true,     20,    0,       900,    false,          108
          """)
  void sweepReplacesCoverUnlessItIsBehind(
      boolean quiet,
      boolean writable,
      int batch,
      int backlog,
      int urgent,
      boolean refusesStores,
      int swept) {
    var inputs =
        new ReadPlan.Inputs(writable, 1000, 0, 0, false, backlog, urgent, refusesStores, false);
    List<SweepStep> steps = planner.planReads(quiet ? QUIET : BUSY, inputs).sweep();
    assertThat(countSweptPages(steps, batch, backlog, urgent > 0)).isEqualTo(swept);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          pool room, backlog, swept
          100,       256,     0
          100,       400,     8
          100,       5000,    56
          0,         5000,    48
          -1024,     5000,    0
          """)
  void leadingSweepOutpacesFortyWrittenPagesOnlyAboveItsCeiling(
      int poolRoom, int backlog, int swept) {
    assertThat(countSweptPages(planner.planLeadingSweep(poolRoom, 40, 256, 500), 0, backlog, false))
        .isEqualTo(swept);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          quiet, free, missing pads, stores, excess, early, far apart, pages, relocation, quota, per fragment
          true,  4096, 0,            1,      0,      16,    true,      128,   0,          1,     0
          false, 4096, 0,            1,      0,      0,     false,     128,   0,          1,     0
          false, 4096, 0,            1,      0,      0,     true,      128,   0,          3,     8
          false, 4096, 0,            1,      0,      16,    false,     128,   0,          2,     8
          false, 4096, 0,            100,    500,    0,     false,     128,   96,         4,     0
          false, 4096, 900,          100,    500,    0,     false,     96,    72,         4,     0
          false, 16,   900,          100,    500,    0,     false,     16,    12,         4,     0
          """)
  void writesLeaveRoomForPadsAndStores(
      boolean quiet,
      int freeSlots,
      int missingPads,
      int stores,
      int excess,
      int early,
      boolean farApart,
      int pages,
      int relocation,
      int quota,
      int perFragment) {
    assertThat(
            planner.planWrites(
                quiet ? QUIET : BUSY,
                new WriteCapacity(0, freeSlots, 512, 1000, missingPads, false),
                new WritePlan.Demand(stores, excess, early, farApart)))
        .isEqualTo(
            new WritePlan(
                Math.min(128, freeSlots), pages, relocation, quota, perFragment, quiet ? 8 : 1));
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          missing pads, needs pads, pages, pad slots
          7,            false,      8,     0
          900,          false,      8,     8
          900,          false,      43,    40
          900,          true,       8,     120
          900,          false,      128,   0
          """)
  void padsAreAddedInWholeGroups(int missingPads, boolean needsPads, int pages, int padSlots) {
    var capacity = new WriteCapacity(0, 4096, 512, 1000, missingPads, needsPads);
    assertThat(planner.planPadSlots(new WritePlan(128, 128, 0, 1, 0, 1), capacity, pages))
        .isEqualTo(padSlots);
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

  /** Applies {@code steps} to a sweep that never runs out of pages. */
  private static int countSweptPages(
      List<SweepStep> steps, int batchPages, int backlog, boolean isUrgent) {
    int sweptCount = 0;
    for (SweepStep step : steps) {
      int limit = step.computeBatchPages(batchPages + sweptCount);
      while (batchPages + sweptCount < limit
          && (backlog - sweptCount > step.minBacklog() || (isUrgent && step.includesUrgent()))) {
        sweptCount++;
      }
    }
    return sweptCount;
  }
}
