package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.leakage.Criteria.Row;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Prints results as tables and counts the failures. */
final class Report {
  private final PrintWriter output;
  private int failureCount;

  Report(PrintWriter output) {
    this.output = output;
  }

  void printChecks(String title, List<CheckResult> checks) {
    printLine("%n%s", title);
    for (CheckResult check : checks) {
      printLine("%-4s  %-50s %s", countVerdict(check.passed()), check.name(), check.detail());
    }
  }

  /** Prints the checks of all runs with every mechanism on; of those that pass, only the first. */
  void printRunChecks(Map<Experiment, RunResult> results) {
    var printedNames = new HashSet<String>();
    results.forEach(
        (experiment, result) -> {
          List<CheckResult> checks =
              result.checks().stream()
                  .filter(_ -> experiment.disabledMechanisms().isEmpty())
                  .filter(check -> printedNames.add(check.name()) || !check.passed())
                  .toList();
          if (!checks.isEmpty()) {
            printChecks("Exact checks on the request logs of " + experiment.getName(), checks);
          }
        });
  }

  void printRows(String title, List<Row> rows, Map<Experiment, RunResult> results) {
    printLine("%n%s", title);
    String format = "%-4s  %-42s %-44s %8s %8s %8s %8s";
    printLine(format, "", "test", "run", "success", "chance", "limit", "guesses");
    for (Row row : rows) {
      RunResult result = results.get(row.experiment());
      Score score = result == null ? Score.TOO_FEW_SAMPLES : result.getScore(row.test());
      boolean hasLimit = row.limit() != Criteria.NO_LIMIT;
      printLine(
          format,
          hasLimit ? countVerdict(row.isSatisfiedBy(score)) : "",
          row.test().title,
          row.experiment().getName(),
          formatRate(score.success()),
          formatRate(score.chance()),
          hasLimit ? formatRate(row.computeLimit(score)) : "",
          score.guessCount());
    }
  }

  void printCosts(Map<Experiment, RunResult> results) {
    printLine("%nCost, in shares at one provider");
    printLine(
        "%-44s %9s %10s %9s %8s %6s %9s %8s %7s",
        "run",
        "ops/round",
        "flushed/op",
        "logged/op",
        "read/op",
        "swept",
        "backup/op",
        "stored",
        "p50 ms");
    results.forEach(
        (experiment, result) -> {
          RunResult.Cost cost = result.cost();
          printLine(
              "%-44s %9.1f %10.3f %9.3f %8.3f %6.2f %9.3f %8d %7.1f",
              experiment.getName(),
              cost.operationsPerRound(),
              cost.sharesFlushed(),
              cost.sharesLogged(),
              cost.sharesRead(),
              cost.sweptFraction(),
              cost.backupSharesWritten(),
              cost.storedShares(),
              cost.medianLatencyMillis());
        });
  }

  /** Prints the last line, and returns whether everything passed. */
  boolean printSummary() {
    printLine("%n%s", failureCount == 0 ? "All checks passed." : failureCount + " checks FAILED.");
    return failureCount == 0;
  }

  private static String formatRate(double rate) {
    return Double.isNaN(rate)
        ? "too few"
        : String.format(Locale.ROOT, rate < 0.01 ? "%.5f" : "%.3f", rate);
  }

  private String countVerdict(boolean passed) {
    failureCount += passed ? 0 : 1;
    return passed ? "ok" : "FAIL";
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  private void printLine(String format, Object... arguments) {
    output.println(String.format(Locale.ROOT, format, arguments));
    output.flush();
  }
}
