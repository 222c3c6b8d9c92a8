package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.LinkingTest.BACKUP_LABELS;
import static com.vadelma.vault.verification.leakage.LinkingTest.CHART_CONFIRMATION;
import static com.vadelma.vault.verification.leakage.LinkingTest.DELAYED_STORES;
import static com.vadelma.vault.verification.leakage.LinkingTest.DISK_ORDER;
import static com.vadelma.vault.verification.leakage.LinkingTest.FETCH_CONFIRMATION;
import static com.vadelma.vault.verification.leakage.LinkingTest.FETCH_DETAILS;
import static com.vadelma.vault.verification.leakage.LinkingTest.FETCH_TIME;
import static com.vadelma.vault.verification.leakage.LinkingTest.FRAGMENTS;
import static com.vadelma.vault.verification.leakage.LinkingTest.HOTTEST_RECORD;
import static com.vadelma.vault.verification.leakage.LinkingTest.LIVE_LABELS;
import static com.vadelma.vault.verification.leakage.LinkingTest.LOG_FRAGMENTS;
import static com.vadelma.vault.verification.leakage.LinkingTest.LOG_LABELS;
import static com.vadelma.vault.verification.leakage.LinkingTest.LOG_RELOCATION;
import static com.vadelma.vault.verification.leakage.LinkingTest.LOG_VERSIONS;
import static com.vadelma.vault.verification.leakage.LinkingTest.OPERATION_TYPE;
import static com.vadelma.vault.verification.leakage.LinkingTest.OVERWRITTEN_PAGES;
import static com.vadelma.vault.verification.leakage.LinkingTest.POPULAR_LOG_PAGES;
import static com.vadelma.vault.verification.leakage.LinkingTest.POPULAR_RECORDS;
import static com.vadelma.vault.verification.leakage.LinkingTest.POPULAR_RECORDS_READ;
import static com.vadelma.vault.verification.leakage.LinkingTest.POPULAR_RECORDS_SHUFFLED;
import static com.vadelma.vault.verification.leakage.LinkingTest.REFILLED_LABELS;
import static com.vadelma.vault.verification.leakage.LinkingTest.RELOCATION;
import static com.vadelma.vault.verification.leakage.LinkingTest.REQUESTED_LABELS;
import static com.vadelma.vault.verification.leakage.LinkingTest.RETIRED_LABELS;
import static com.vadelma.vault.verification.leakage.LinkingTest.RETIRED_LABELS_TRAINED;
import static com.vadelma.vault.verification.leakage.LinkingTest.ROUND_TYPE;
import static com.vadelma.vault.verification.leakage.LinkingTest.SPREAD_FRAGMENTS;
import static com.vadelma.vault.verification.leakage.LinkingTest.STORE_DETAILS;
import static com.vadelma.vault.verification.leakage.LinkingTest.STORE_TIME;
import static com.vadelma.vault.verification.leakage.LinkingTest.TWO_TIMES;
import static com.vadelma.vault.verification.leakage.LinkingTest.TWO_TIMES_FLUSHES;
import static com.vadelma.vault.verification.leakage.LinkingTest.TWO_TIMES_POSTERIOR;
import static com.vadelma.vault.verification.leakage.LinkingTest.TWO_TIMES_SELECTIVE;
import static com.vadelma.vault.verification.leakage.LinkingTest.TWO_TIMES_WORST_INTERVAL;
import static com.vadelma.vault.verification.leakage.LinkingTest.VERSIONS;
import static com.vadelma.vault.verification.leakage.LinkingTest.WRITE_ORDER;
import static com.vadelma.vault.verification.leakage.Workload.BUSY;
import static com.vadelma.vault.verification.leakage.Workload.CHARTS;
import static com.vadelma.vault.verification.leakage.Workload.FAILOVER;
import static com.vadelma.vault.verification.leakage.Workload.FAULTY;
import static com.vadelma.vault.verification.leakage.Workload.FRAGMENTED;
import static com.vadelma.vault.verification.leakage.Workload.HOT_BUSY;
import static com.vadelma.vault.verification.leakage.Workload.HOT_QUIET;
import static com.vadelma.vault.verification.leakage.Workload.LARGE_BUSY;
import static com.vadelma.vault.verification.leakage.Workload.LARGE_QUIET;
import static com.vadelma.vault.verification.leakage.Workload.QUIET;
import static com.vadelma.vault.verification.leakage.Workload.ZIPFIAN;

import com.vadelma.vault.simulation.controls.Mechanism;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the suite requires. journal/confirmation-tests.md and journal/log-leakage.md have the rules
 * by which limits are derived.
 */
final class Criteria {
  /** The limit of a test that is only reported. No row of the suite has it. */
  static final double NO_LIMIT = 1;

  /** The limit of a test that may exceed its run's chance rate only by sampling error. */
  static final double CHANCE_LIMIT = -1;

  private static final int STANDARD_ERROR_COUNT = 3;

  /** The success of a test must be at most {@code limit}, or above it in a control run. */
  record Row(LinkingTest test, Experiment experiment, double limit) {
    boolean isControl() {
      return !experiment.disabledMechanisms().isEmpty();
    }

    /** Too few samples satisfy no row. */
    boolean isSatisfiedBy(Score score) {
      double rate = computeLimit(score);
      return isControl() ? score.success() > rate : score.success() <= rate;
    }

    /** Returns the limit as a success rate. */
    double computeLimit(Score score) {
      if (limit != CHANCE_LIMIT) {
        return limit;
      }
      double variance = score.chance() * (1 - score.chance()) / score.guessCount();
      return score.chance() + STANDARD_ERROR_COUNT * Math.sqrt(variance);
    }
  }

  private static final List<Row> FULL_ROWS =
      List.of(
          createRow(HOTTEST_RECORD, HOT_QUIET, 0.22),
          createRow(HOTTEST_RECORD, HOT_BUSY, 0.22),
          createRow(POPULAR_RECORDS, BUSY, 0.35),
          createRow(POPULAR_RECORDS_SHUFFLED, BUSY, 0.45),
          createRow(STORE_TIME, QUIET, 0.10),
          createRow(STORE_DETAILS, QUIET, 0.10),
          createRow(DELAYED_STORES, QUIET, CHANCE_LIMIT),
          createRow(FETCH_TIME, QUIET, 0.20),
          createRow(FETCH_TIME, FAILOVER, 0.20),
          createRow(FETCH_DETAILS, QUIET, 0.20),
          createRow(TWO_TIMES, QUIET, 0.33),
          createRow(TWO_TIMES, BUSY, 0.33),
          createRow(VERSIONS, QUIET, 0.05),
          createRow(VERSIONS, HOT_BUSY, 0.05),
          createRow(VERSIONS, BUSY, 0.05),
          createRow(RELOCATION, QUIET, 0.03),
          createRow(RELOCATION, BUSY, 0.03),
          createRow(FRAGMENTS, LARGE_QUIET, 0.05),
          createRow(FRAGMENTS, BUSY, 0.05),
          createRow(SPREAD_FRAGMENTS, BUSY, 0.05),
          createRow(FRAGMENTS, LARGE_BUSY, 0.05),
          createRow(SPREAD_FRAGMENTS, LARGE_QUIET, 0.05),
          createRow(SPREAD_FRAGMENTS, LARGE_BUSY, 0.25),
          createRow(WRITE_ORDER, QUIET, 0.001),
          createRow(WRITE_ORDER, BUSY, 0.001),
          createRow(DISK_ORDER, QUIET, 0.001),
          createRow(LIVE_LABELS, QUIET, 0.002),
          createRow(LIVE_LABELS, BUSY, 0.002),
          createRow(RETIRED_LABELS, BUSY, 0.12),
          createRow(RETIRED_LABELS, QUIET, 0.16),
          createRow(RETIRED_LABELS, HOT_BUSY, 0.12),
          createRow(RETIRED_LABELS_TRAINED, BUSY, 0.06),
          createRow(RETIRED_LABELS_TRAINED, QUIET, 0.18),
          createRow(TWO_TIMES_SELECTIVE, QUIET, 0.40),
          createRow(TWO_TIMES_SELECTIVE, BUSY, 0.40),
          createRow(OVERWRITTEN_PAGES, BUSY, 0.27),
          createRow(ROUND_TYPE, QUIET, 0.40),
          // The sweep of a small store reads too few pages for this control.
          new Row(
              ROUND_TYPE, new Experiment(QUIET, Scale.FULL, Set.of(Mechanism.STORE_COVER)), 0.40),
          createRow(OPERATION_TYPE, QUIET, 0.42),
          createRow(OPERATION_TYPE, LARGE_QUIET, 0.48),
          createRow(LOG_VERSIONS, HOT_QUIET, 0.05),
          createRow(LOG_VERSIONS, HOT_BUSY, 0.05),
          createRow(LOG_RELOCATION, QUIET, 0.03),
          createRow(LOG_FRAGMENTS, LARGE_QUIET, 0.05),
          createRow(LOG_FRAGMENTS, LARGE_BUSY, 0.05),
          createRow(LOG_LABELS, QUIET, 0.05),
          createRow(REFILLED_LABELS, FAILOVER, 0.27),
          createRow(BACKUP_LABELS, QUIET, 0.05),
          createRow(BACKUP_LABELS, BUSY, 0.05));

  /**
   * The quiet and large rows have the limits above or stricter ones. Most others exist for their
   * controls, and their limits lie between the results with and without the mechanism.
   */
  private static final List<Row> SMALL_ROWS =
      List.of(
          createSmallRow(STORE_TIME, QUIET, 0.10),
          createSmallRow(STORE_DETAILS, FAULTY, 0.10),
          createSmallRow(FETCH_TIME, QUIET, 0.20),
          createSmallRow(FETCH_TIME, FAILOVER, 0.20),
          createSmallRow(FETCH_DETAILS, FAULTY, 0.20),
          createSmallRow(TWO_TIMES, QUIET, 0.33),
          createSmallRow(VERSIONS, QUIET, 0.05),
          createSmallRow(RELOCATION, QUIET, 0.03),
          createSmallRow(WRITE_ORDER, QUIET, 0.001),
          createSmallRow(DISK_ORDER, QUIET, 0.001),
          createSmallRow(LIVE_LABELS, QUIET, 0.002),
          createSmallRow(BACKUP_LABELS, QUIET, 0.05),
          createSmallRow(RETIRED_LABELS, QUIET, 0.16),
          createSmallRow(LOG_RELOCATION, QUIET, 0.03),
          createSmallRow(LOG_LABELS, QUIET, 0.05),
          createSmallRow(FRAGMENTS, LARGE_BUSY, 0.05),
          createSmallRow(SPREAD_FRAGMENTS, LARGE_BUSY, 0.05),
          createSmallRow(POPULAR_RECORDS, ZIPFIAN, 0.30),
          createSmallRow(OVERWRITTEN_PAGES, ZIPFIAN, 0.35),
          createSmallRow(OVERWRITTEN_PAGES, FRAGMENTED, 0.75),
          createSmallRow(FRAGMENTS, FRAGMENTED, 0.15),
          createSmallRow(TWO_TIMES, ZIPFIAN, 0.45),
          createSmallRow(RETIRED_LABELS_TRAINED, ZIPFIAN, 0.30));

  private static final List<Row> CONTROLS =
      List.of(
          createControl(Mechanism.READ_ONCE, TWO_TIMES, ZIPFIAN),
          createControl(Mechanism.PAD_POOL, WRITE_ORDER, QUIET),
          createControl(Mechanism.PAD_POOL, DISK_ORDER, QUIET),
          createControl(Mechanism.PAD_POOL, LIVE_LABELS, QUIET),
          createControl(Mechanism.PAD_POOL, BACKUP_LABELS, QUIET),
          createControl(Mechanism.ROUND_FLOOR, STORE_TIME, QUIET),
          createControl(Mechanism.ROUND_FLOOR, FETCH_TIME, QUIET),
          createControl(Mechanism.WRITE_ORDER_SWEEP, OVERWRITTEN_PAGES, ZIPFIAN),
          createControl(Mechanism.DEAD_PAGE_READS, OVERWRITTEN_PAGES, FRAGMENTED));

  /** The operations per round at which a shard leaks most. */
  private static final int WORST_LOAD = 20;

  private static final List<Row> SMALL_LOAD_ROWS =
      List.of(
          createLoadRow(TWO_TIMES, Scale.SMALL, WORST_LOAD, 0.29),
          createLoadRow(TWO_TIMES, Scale.SMALL, WORST_LOAD, 0.29, Mechanism.DECOY_READS),
          createLoadRow(RETIRED_LABELS, Scale.SMALL, WORST_LOAD, 0.12),
          createLoadRow(LOG_FRAGMENTS, Scale.SMALL, 30, 0.05),
          createLoadRow(LOG_FRAGMENTS, Scale.SMALL, 30, 0.05, Mechanism.LOG_PADDING),
          new Row(
              REFILLED_LABELS,
              new Experiment(Workload.REFILL, Scale.SMALL, Set.of(), WORST_LOAD),
              0.10),
          new Row(
              REFILLED_LABELS,
              new Experiment(
                  Workload.REFILL, Scale.SMALL, Set.of(Mechanism.REFILL_ORDERS), WORST_LOAD),
              0.10),
          createLoadRow(TWO_TIMES_SELECTIVE, Scale.SMALL, WORST_LOAD, 0.40),
          createLoadRow(
              TWO_TIMES_SELECTIVE, Scale.SMALL, WORST_LOAD, 0.40, Mechanism.RELOCATION_FLOOR),
          createLoadRow(FETCH_DETAILS, Scale.SMALL, 1, 0.20),
          createLoadRow(FETCH_DETAILS, Scale.SMALL, 1, 0.20, Mechanism.LABEL_ORDER),
          createLoadRow(RETIRED_LABELS, Scale.SMALL, 1, 0.12),
          createLoadRow(RETIRED_LABELS, Scale.SMALL, 1, 0.12, Mechanism.STAGGERED_READS),
          createLoadRow(RETIRED_LABELS_TRAINED, Scale.SMALL, 1, 0.06),
          createLoadRow(RETIRED_LABELS_TRAINED, Scale.SMALL, 1, 0.06, Mechanism.STAGGERED_READS),
          createLoadRow(RELOCATION, Scale.SMALL, 1, 0.018),
          createLoadRow(
              RELOCATION, Scale.SMALL, 1, 0.018, Mechanism.RELOCATION_FLOOR, Mechanism.PAD_POOL),
          createLoadRow(
              RELOCATION,
              Scale.SMALL,
              1,
              0.03,
              Mechanism.RELOCATION_FLOOR,
              Mechanism.PAD_POOL,
              Mechanism.STAGGERED_READS),
          createFragmentRow(Set.of()),
          createFragmentRow(Set.of(Mechanism.FRAGMENT_SPREADING)));

  private Criteria() {}

  /** The full suite includes the small one, which has the controls. */
  static List<Row> listRows(Scale scale) {
    if (scale == Scale.DEPLOYED_SHARD) {
      return listTracedRows(scale);
    }
    if (scale == Scale.LARGE_SHARD) {
      return listLargeShardRows();
    }
    return Stream.of(SMALL_ROWS, CONTROLS, SMALL_LOAD_ROWS, FULL_ROWS, listFullLoadRows())
        .flatMap(List::stream)
        .filter(row -> scale == Scale.FULL || row.experiment.scale() == Scale.SMALL)
        .toList();
  }

  /** Returns the rows of {@link BayesAttacker}. */
  static List<Row> listTracedRows(Scale scale) {
    var rows = new ArrayList<Row>();
    for (int load : List.of(1, 5, 30, 100)) {
      var experiment = new Experiment(Workload.TRACED, scale, Set.of(), load);
      rows.addAll(createConfirmationRows(experiment));
      rows.add(new Row(LinkingTest.CHART_LINKING, experiment, 0.02));
      if (scale == Scale.DEPLOYED_SHARD) {
        rows.add(new Row(LinkingTest.BAYES_CHART_LENIENT, experiment, 0.50));
      }
    }
    return rows;
  }

  private static List<Row> createConfirmationRows(Experiment experiment) {
    return List.of(
        new Row(LinkingTest.BAYES_FETCH, experiment, 0.012),
        new Row(LinkingTest.BAYES_CHART, experiment, 0.10));
  }

  /** Only the limit of the 500 best guesses depends on the size of the shard. */
  private static List<Row> listLargeShardRows() {
    var rows = new ArrayList<>(listTracedRows(Scale.LARGE_SHARD));
    for (int load : List.of(1, 5, 30, 100)) {
      rows.add(createLoadRow(TWO_TIMES, Scale.LARGE_SHARD, load, 0.33));
      rows.add(createLoadRow(TWO_TIMES_SELECTIVE, Scale.LARGE_SHARD, load, 0.50));
      rows.add(createLoadRow(FETCH_CONFIRMATION, Scale.LARGE_SHARD, load, 0.012));
      rows.add(createLoadRow(RETIRED_LABELS, Scale.LARGE_SHARD, load, 0.12));
      rows.add(createLoadRow(DELAYED_STORES, Scale.LARGE_SHARD, load, CHANCE_LIMIT));
      rows.add(
          new Row(
              CHART_CONFIRMATION, new Experiment(CHARTS, Scale.LARGE_SHARD, Set.of(), load), 0.10));
    }
    return rows;
  }

  /** The limits of the busy run hold at every load. */
  private static List<Row> listFullLoadRows() {
    var rows = new ArrayList<>(listTracedRows(Scale.FULL));
    for (int load : List.of(1, 5, 10, 20, 30, 60, 100)) {
      rows.add(createLoadRow(TWO_TIMES, Scale.FULL, load, 0.33));
      rows.add(createLoadRow(RETIRED_LABELS, Scale.FULL, load, 0.12));
      rows.add(createLoadRow(POPULAR_RECORDS, Scale.FULL, load, 0.35));
      rows.add(createLoadRow(VERSIONS, Scale.FULL, load, 0.05));
      rows.add(createLoadRow(SPREAD_FRAGMENTS, Scale.FULL, load, 0.05));
      rows.add(createLoadRow(TWO_TIMES_WORST_INTERVAL, Scale.FULL, load, 0.38));
      rows.add(createLoadRow(TWO_TIMES_SELECTIVE, Scale.FULL, load, 0.40));
      rows.add(createLoadRow(TWO_TIMES_POSTERIOR, Scale.FULL, load, 0.60));
      rows.add(createLoadRow(FETCH_CONFIRMATION, Scale.FULL, load, 0.012));
      rows.add(createLoadRow(REQUESTED_LABELS, Scale.FULL, load, 0.27));
      rows.add(createLoadRow(POPULAR_RECORDS_READ, Scale.FULL, load, 0.53));
      rows.add(createLoadRow(DELAYED_STORES, Scale.FULL, load, CHANCE_LIMIT));
    }
    for (int load : List.of(1, 5, 30, 100)) {
      rows.add(
          new Row(CHART_CONFIRMATION, new Experiment(CHARTS, Scale.FULL, Set.of(), load), 0.10));
      rows.add(createLoadRow(TWO_TIMES_FLUSHES, Scale.FULL, load, 0.60));
      rows.add(createLoadRow(POPULAR_LOG_PAGES, Scale.FULL, load, CHANCE_LIMIT));
      for (Workload workload : List.of(BUSY, Workload.LOG_CAP)) {
        var experiment = new Experiment(workload, Scale.FULL, Set.of(), load);
        rows.add(new Row(STORE_DETAILS, experiment, 0.10));
        rows.add(new Row(LOG_VERSIONS, experiment, 0.05));
        rows.add(new Row(LOG_RELOCATION, experiment, 0.03));
        rows.add(new Row(LOG_FRAGMENTS, experiment, 0.05));
        rows.add(new Row(LOG_LABELS, experiment, 0.05));
      }
      var refill = new Experiment(Workload.REFILL, Scale.FULL, Set.of(), load);
      rows.add(new Row(REFILLED_LABELS, refill, 0.27));
      rows.add(new Row(TWO_TIMES, refill, 0.33));
      rows.add(new Row(TWO_TIMES_SELECTIVE, refill, 0.40));
      rows.add(new Row(FETCH_CONFIRMATION, refill, 0.012));
      rows.add(new Row(DELAYED_STORES, refill, CHANCE_LIMIT));
    }
    rows.add(createLoadRow(POPULAR_RECORDS, Scale.FULL, 100, 0.35, Mechanism.CACHE));
    rows.addAll(createConfirmationRows(new Experiment(Workload.LYING, Scale.FULL, Set.of(), 5)));
    rows.add(
        new Row(
            LinkingTest.BAYES_FETCH,
            new Experiment(Workload.LYING, Scale.FULL, Set.of(Mechanism.LOG_REWRITES), 5),
            0.012));
    return rows;
  }

  private static Row createLoadRow(
      LinkingTest test, Scale scale, int load, double limit, Mechanism... disabledMechanisms) {
    return new Row(test, new Experiment(BUSY, scale, Set.of(disabledMechanisms), load), limit);
  }

  /**
   * Returns the tests for one run, without limits. The scan of a busy run's disks takes minutes,
   * and is left out.
   */
  static List<Row> listAllTests(Experiment experiment) {
    return Arrays.stream(LinkingTest.values())
        .filter(test -> test.needsTrace == experiment.workload().isTraced())
        .filter(test -> test != DISK_ORDER || experiment.workload().isSequential())
        .map(test -> new Row(test, experiment, NO_LIMIT))
        .toList();
  }

  /** In virtual time, because the larger rounds of a slow machine would weaken the control. */
  private static Row createFragmentRow(Set<Mechanism> disabledMechanisms) {
    return new Row(
        SPREAD_FRAGMENTS, new Experiment(LARGE_BUSY, Scale.SMALL, disabledMechanisms, 100), 0.05);
  }

  private static Row createRow(LinkingTest test, Workload workload, double limit) {
    return new Row(test, new Experiment(workload, Scale.FULL, Set.of()), limit);
  }

  private static Row createSmallRow(LinkingTest test, Workload workload, double limit) {
    return new Row(test, new Experiment(workload, Scale.SMALL, Set.of()), limit);
  }

  /** A control has the limit of the same test and workload with all mechanisms on. */
  private static Row createControl(Mechanism mechanism, LinkingTest test, Workload workload) {
    Row normal =
        SMALL_ROWS.stream()
            .filter(row -> row.test == test && row.experiment.workload() == workload)
            .findFirst()
            .orElseThrow();
    return new Row(test, new Experiment(workload, Scale.SMALL, Set.of(mechanism)), normal.limit);
  }
}
