package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.simulation.controls.Mechanism;
import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.leakage.Criteria.Row;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Runs experiments on independent clusters, several at a time. Each run's directory is deleted when
 * it ends, unless the run ended in an error.
 */
final class LeakageSuite implements AutoCloseable {
  private final Path directory;
  private final long seed;
  private final ClusterOverrides overrides;
  private final boolean usesPostgresql;
  private final PrintWriter progress;
  private final ExecutorService executor;

  private interface Run<T> {
    T runIn(Path runDirectory) throws IOException, InterruptedException;
  }

  LeakageSuite(
      Path directory,
      long seed,
      ClusterOverrides overrides,
      boolean usesPostgresql,
      int clusterCount,
      PrintWriter progress) {
    this.directory = directory;
    this.seed = seed;
    this.overrides = overrides;
    this.usesPostgresql = usesPostgresql;
    this.progress = progress;
    executor = Executors.newFixedThreadPool(clusterCount);
  }

  /** Runs the checks of {@link MarkerExperiment} beside those of {@code rows}. */
  void checkRowsAndMarkers(List<Row> rows, Report report) throws IOException, InterruptedException {
    Future<List<CheckResult>> markerChecks =
        submitRun(
            MarkerExperiment.NAME,
            path ->
                usesPostgresql
                    ? MarkerExperiment.runPostgresqlChecks(path, overrides)
                    : MarkerExperiment.runChecks(path, overrides));
    checkRows(rows, report);
    report.printChecks(
        "Exact checks with sequential ids and all-zero records", waitForRun(markerChecks));
  }

  /** Runs only the experiments of {@code rows}, and checks their limits. */
  void checkRows(List<Row> rows, Report report) throws InterruptedException {
    Map<Experiment, RunResult> results = runExperiments(rows, report);
    report.printRunChecks(results);
    if (rows.stream()
        .anyMatch(row -> row.experiment().disabledMechanisms().contains(Mechanism.READ_ONCE))) {
      report.printChecks("Controls of the exact checks", List.of(checkReadOnceControl(results)));
    }
    printScores(rows, results, report);
  }

  private static void printScores(
      List<Row> rows, Map<Experiment, RunResult> results, Report report) {
    report.printRows(
        "Linking tests: success must be at most the limit",
        rows.stream().filter(row -> !row.isControl()).toList(),
        results);
    report.printRows(
        "Controls, each with one mechanism off: success must exceed the limit",
        rows.stream().filter(Row::isControl).toList(),
        results);
    report.printCosts(results);
  }

  private static CheckResult checkReadOnceControl(Map<Experiment, RunResult> results) {
    List<String> failures =
        results.entrySet().stream()
            .filter(run -> run.getKey().disabledMechanisms().contains(Mechanism.READ_ONCE))
            .flatMap(run -> run.getValue().checks().stream())
            .filter(check -> check.name().equals(RoundChecks.READ_ONCE) && !check.passed())
            .map(CheckResult::detail)
            .toList();
    return new CheckResult(
        "Without read-once, labels are read in two rounds",
        !failures.isEmpty(),
        String.join("; ", failures));
  }

  /** Runs every test on each of {@code experiments}, without limits. */
  void measureExperiments(List<Experiment> experiments, Report report) throws InterruptedException {
    List<Row> rows =
        experiments.stream().flatMap(each -> Criteria.listAllTests(each).stream()).toList();
    Map<Experiment, RunResult> results = runExperiments(rows, report);
    report.printRunChecks(results);
    report.printRows("Linking tests", rows, results);
    report.printCosts(results);
  }

  /** Drops the runs that have not started, and waits for the others to stop their nodes. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private Map<Experiment, RunResult> runExperiments(List<Row> rows, Report report)
      throws InterruptedException {
    var runs = new LinkedHashMap<Experiment, Future<RunResult>>();
    rows.stream()
        .collect(
            Collectors.groupingBy(
                Row::experiment,
                LinkedHashMap::new,
                Collectors.mapping(Row::test, Collectors.toList())))
        .forEach(
            (experiment, tests) ->
                runs.put(
                    experiment,
                    submitRun(
                        experiment.getName(),
                        path ->
                            experiment.runTests(path, seed, tests, overrides, usesPostgresql))));
    var results = new LinkedHashMap<Experiment, RunResult>();
    for (Map.Entry<Experiment, Future<RunResult>> run : runs.entrySet()) {
      try {
        results.put(run.getKey(), waitForRun(run.getValue()));
      } catch (IOException e) {
        report.printChecks(
            run.getKey().getName(),
            List.of(new CheckResult("The run completes", false, String.valueOf(e.getMessage()))));
      }
    }
    return results;
  }

  private <T> Future<T> submitRun(String name, Run<T> run) {
    return executor.submit(
        () -> {
          long startNanos = System.nanoTime();
          Path runDirectory = directory.resolve(name);
          printProgress("Started " + name);
          T result;
          try {
            result = run.runIn(runDirectory);
          } catch (IOException | RuntimeException e) {
            throw new IOException(
                "the run " + name + " failed: " + e + "; its files are in " + runDirectory, e);
          }
          DurableFiles.deleteRecursively(runDirectory);
          long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
          printProgress("Finished " + name + " in " + seconds + " s");
          return result;
        });
  }

  private void printProgress(String message) {
    progress.println(message);
    progress.flush();
  }

  private static <T> T waitForRun(Future<T> run) throws IOException, InterruptedException {
    try {
      return run.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
