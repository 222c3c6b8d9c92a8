package com.vadelma.vault.verification.leakage;

import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The statistical tests. */
enum LinkingTest {
  HOTTEST_RECORD("Label to the hottest record", RecordLinking::measurePopularity),
  POPULAR_RECORDS("Label to the most popular 1% of records", RecordLinking::measurePopularRecords),
  POPULAR_RECORDS_SHUFFLED(
      "Most popular 1%, trained on a random half", RecordLinking::measurePopularRecordsShuffled),
  POPULAR_RECORDS_READ(
      "Most popular 1%, among retired labels", RecordLinking::measurePopularRecordsAmongRead),
  OVERWRITTEN_PAGES(
      "Label to a page of overwritten records", RecordLinking::measureOverwrittenPages),
  STORE_TIME("Label to record by a known store time", RecordLinking::measureStoreTime),
  STORE_DETAILS("Store time, with nodes, order and repair", RecordLinking::measureStoreDetails),
  DELAYED_STORES("Label of a store, by delaying its put", RecordLinking::measureDelayedStores),
  POPULAR_LOG_PAGES("Most popular 1%, within a log batch", RecordLinking::measurePopularLogPages),
  FETCH_TIME("Label to record by a known fetch time", RecordLinking::measureFetchTime),
  FETCH_DETAILS("Fetch time, with nodes, order and hedges", RecordLinking::measureFetchDetails),
  TWO_TIMES("Label to record by two known times", RecordLinking::measureTwoTimes),
  TWO_TIMES_SELECTIVE(
      "Two known times, 500 best guesses", RecordLinking::measureTwoTimesSelectively),
  TWO_TIMES_FLUSHES(
      "Two known times, 500 best by flush counts", RecordLinking::measureTwoTimesByFlushes),
  TWO_TIMES_WORST_INTERVAL(
      "Two known times, worst interval", RecordLinking::measureTwoTimesOfWorstInterval),
  TWO_TIMES_POSTERIOR(
      "Two known times, 500 best by posterior", LikelihoodTests::measureTwoTimesByPosterior),
  FETCH_CONFIRMATION(
      "Confirming a fetch from a known store", LikelihoodTests::measureFetchConfirmation),
  CHART_CONFIRMATION("Confirming the fetch of a chart", LikelihoodTests::measureChartConfirmation),
  BAYES_FETCH("Confirming a fetch, by its posterior", BayesAttacker::measureFetchConfirmation),
  BAYES_CHART(
      "Confirming a chart, by its posterior",
      (trace, random) ->
          BayesAttacker.measureChartConfirmation(
              trace, random, LikelihoodTests.FALSE_POSITIVE_RATE)),
  BAYES_CHART_LENIENT(
      "The same, at 1% false positives",
      (trace, random) -> BayesAttacker.measureChartConfirmation(trace, random, 0.01)),
  CHART_LINKING("Naming a chart's previous access", BayesAttacker::measureChartLinking),
  ROUND_TYPE("Store or miss, by the round's requests", TimingTests::measureRoundType),
  OPERATION_TYPE("Store or miss, with the client's latency", TimingTests::measureOperationType),
  VERSIONS("Two versions of one record", PairLinking::measureVersions),
  RELOCATION("An item and its relocation", PairLinking::measureRelocation),
  FRAGMENTS("Two fragments of one record", PairLinking::measureFragments),
  SPREAD_FRAGMENTS("Two fragments, up to 8 rounds apart", PairLinking::measureSpreadFragments),
  LOG_VERSIONS("Two versions of one record, in the log", PairLinking::measureLogVersions),
  LOG_RELOCATION("A log page and its flush", PairLinking::measureLogRelocation),
  LOG_FRAGMENTS("Two fragments of one record, in the log", PairLinking::measureLogFragments),
  LOG_LABELS("Log labels across providers", ProviderLinking::measureLogLabels),
  REFILLED_LABELS("Labels of a refill, two logs pooled", ProviderLinking::measureRefilledLabels),
  WRITE_ORDER("Labels across providers, by log order", ProviderLinking::measureWriteOrder),
  DISK_ORDER("Labels across providers, by disk order", ProviderLinking::measureDiskOrder),
  BACKUP_LABELS("Backup labels across providers", ProviderLinking::measureBackupLabels),
  LIVE_LABELS("Live labels, two logs pooled", ProviderLinking::measureLiveLabels),
  RETIRED_LABELS("Retired labels, two logs pooled", ProviderLinking::measureRetiredLabels),
  RETIRED_LABELS_TRAINED(
      "Retired labels, with a trained classifier", ProviderLinking::measureRetiredLabelsTrained),
  REQUESTED_LABELS(
      "Retired labels of cache misses, trained", ProviderLinking::measureRequestedLabels);

  final String title;

  @SuppressWarnings("ImmutableEnumChecker") // The functions are stateless.
  final Function<Observation, Score> function;

  @SuppressWarnings("ImmutableEnumChecker") // The functions are stateless.
  final BiFunction<ReadTrace, Random, Score> traceFunction;

  /** Whether the test scores a {@link TraceRun}, and not request logs. */
  final boolean needsTrace;

  LinkingTest(String title, Function<Observation, Score> function) {
    this.title = title;
    this.function = function;
    traceFunction = (_, _) -> Score.TOO_FEW_SAMPLES;
    needsTrace = false;
  }

  LinkingTest(String title, BiFunction<ReadTrace, Random, Score> traceFunction) {
    this.title = title;
    this.traceFunction = traceFunction;
    function = _ -> Score.TOO_FEW_SAMPLES;
    needsTrace = true;
  }
}
