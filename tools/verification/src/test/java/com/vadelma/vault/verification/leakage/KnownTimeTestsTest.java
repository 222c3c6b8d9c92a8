package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.LinkingTest.CHART_CONFIRMATION;
import static com.vadelma.vault.verification.leakage.LinkingTest.DELAYED_STORES;
import static com.vadelma.vault.verification.leakage.LinkingTest.FETCH_CONFIRMATION;
import static com.vadelma.vault.verification.leakage.LinkingTest.TWO_TIMES_POSTERIOR;
import static com.vadelma.vault.verification.leakage.LinkingTest.TWO_TIMES_SELECTIVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.vadelma.vault.verification.leakage.SyntheticTrace.WritePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that each test that knows a store's time finds a leak, and scores chance without one. */
class KnownTimeTestsTest {
  private static final int RECORD_COUNT = 20_000;
  private static final int CHART_COUNT = 400;
  private static final int RECORDS_PER_CHART = 32;
  private static final double LABEL_CHANCE = 1.0 / SyntheticTrace.LABELS_PER_REQUEST;

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "SHORT_FLUSH_DELAY"})
  void twoKnownTimesNameTheLabelIfItsPutFollowsTheStore(WritePath writePath) throws IOException {
    Observation run = observeRecords(writePath);

    for (LinkingTest test : List.of(TWO_TIMES_SELECTIVE, TWO_TIMES_POSTERIOR)) {
      assertThat(measureLeak(test, run).success()).as(test.title).isGreaterThan(0.9);
    }
  }

  @Test
  void twoKnownTimesScoreChanceIfThePutIsIndependent() throws IOException {
    Observation run = observeRecords(WritePath.INDEPENDENT_FLUSH);

    for (LinkingTest test : List.of(TWO_TIMES_SELECTIVE, TWO_TIMES_POSTERIOR)) {
      Score score = measureNoLeak(test, run);
      assertThat(score.chance()).as(test.title).isCloseTo(LABEL_CHANCE, within(1e-9));
      assertThat(score.success()).as(test.title).isCloseTo(LABEL_CHANCE, within(0.05));
    }
  }

  @Test
  void fetchIsConfirmedIfItReadsThePageOfTheStore() throws IOException {
    Score score = measureLeak(FETCH_CONFIRMATION, observeRecords(WritePath.DIRECT));

    assertThat(score.success()).isGreaterThan(0.9);
  }

  /** Cover falls into the 8 rounds of the delay in 0.3% of all fetches, so a third is the most. */
  @Test
  void fetchIsOftenConfirmedAfterAShortFlushDelay() throws IOException {
    Score score = measureLeak(FETCH_CONFIRMATION, observeRecords(WritePath.SHORT_FLUSH_DELAY));

    assertThat(score.success()).isBetween(0.15, 0.45);
  }

  @Test
  void fetchIsConfirmedAtTheFalsePositiveRateIfThePutIsIndependent() throws IOException {
    Score score = measureNoLeak(FETCH_CONFIRMATION, observeRecords(WritePath.INDEPENDENT_FLUSH));

    assertThat(score.success()).isLessThan(0.003);
  }

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "SHORT_FLUSH_DELAY"})
  void chartIsConfirmedIfItsPutsFollowTheStore(WritePath writePath) throws IOException {
    assertThat(measureLeak(CHART_CONFIRMATION, observeCharts(writePath)).success())
        .isGreaterThan(0.8);
  }

  /** The next chart starts in the round with 31 of a chart's reads, so it is no null sample. */
  @Test
  void chartIsConfirmedIfItsFetchOverlapsAnother() throws IOException {
    Observation run =
        new SyntheticTrace(WritePath.DIRECT, CHART_COUNT, RECORDS_PER_CHART, 1)
            .createObservation(directory);

    assertThat(measureLeak(CHART_CONFIRMATION, run).success()).isGreaterThan(0.8);
  }

  /** After a long delay, a chart's reads would score as high in the fetch that overlaps it. */
  @Test
  void overlappingFetchesDoNotHideTheLeakOfALongFlushDelay() throws IOException {
    Observation run =
        new SyntheticTrace(WritePath.LONG_FLUSH_DELAY, CHART_COUNT, RECORDS_PER_CHART, 1)
            .createObservation(directory);

    measureLeak(CHART_CONFIRMATION, run);
  }

  @Test
  void chartIsConfirmedAtTheFalsePositiveRateIfItsPutsAreIndependent() throws IOException {
    Score score = measureNoLeak(CHART_CONFIRMATION, observeCharts(WritePath.INDEPENDENT_FLUSH));

    assertThat(score.success()).isLessThan(0.02);
  }

  @Test
  void delayedPutShowsTheLabelOfAStoreIfOnlyThatLabelIsRead() throws IOException {
    Score score = measureLeak(DELAYED_STORES, observeRecords(WritePath.DIRECT));

    assertThat(score.success()).isGreaterThan(4 * score.chance());
  }

  /** The flush puts of the same round are no candidates, or the test would exceed chance. */
  @Test
  void delayedPutScoresChanceIfItsLabelsAreNeverRead() throws IOException {
    Score score = measureNoLeak(DELAYED_STORES, observeRecords(WritePath.SHORT_FLUSH_DELAY));

    assertThat(score.success()).isCloseTo(score.chance(), within(1e-9));
  }

  @Test
  void runWithoutChartsGivesNoChartScore() throws IOException {
    Observation run = new SyntheticTrace(WritePath.DIRECT, 1000, 1).createObservation(directory);

    assertThat(CHART_CONFIRMATION.function.apply(run)).isEqualTo(Score.TOO_FEW_SAMPLES);
  }

  @Test
  void everyRowOfTheSuiteHasALimit() {
    assertThat(Criteria.listRows(Scale.FULL)).noneMatch(row -> row.limit() == Criteria.NO_LIMIT);
  }

  private Observation observeRecords(WritePath writePath) throws IOException {
    return new SyntheticTrace(writePath, RECORD_COUNT, 1).createObservation(directory);
  }

  private Observation observeCharts(WritePath writePath) throws IOException {
    return new SyntheticTrace(writePath, CHART_COUNT, RECORDS_PER_CHART)
        .createObservation(directory);
  }

  /** Runs {@code test}, and asserts that its score fails each of its rows in the suite. */
  private static Score measureLeak(LinkingTest test, Observation run) {
    Score score = test.function.apply(run);
    assertThat(listRows(test))
        .as("%s", score)
        .isNotEmpty()
        .noneMatch(row -> row.isSatisfiedBy(score));
    return score;
  }

  /** Runs {@code test}, and asserts that its score satisfies each of its rows in the suite. */
  private static Score measureNoLeak(LinkingTest test, Observation run) {
    Score score = test.function.apply(run);
    assertThat(listRows(test))
        .as("%s", score)
        .isNotEmpty()
        .allMatch(row -> row.isSatisfiedBy(score));
    return score;
  }

  private static List<Criteria.Row> listRows(LinkingTest test) {
    return Criteria.listRows(Scale.FULL).stream()
        .filter(row -> row.test() == test && !row.isControl())
        .toList();
  }
}
