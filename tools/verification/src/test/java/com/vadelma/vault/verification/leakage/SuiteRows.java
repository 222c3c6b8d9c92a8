package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.verification.leakage.Criteria.Row;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/** Runs chosen rows of the leakage suite in a test. */
final class SuiteRows {
  private static final long SEED = 1;

  private SuiteRows() {}

  /** Returns how many runs at once leave {@code coresPerRun} to each. */
  static int computeRunCount(int coresPerRun) {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / coresPerRun);
  }

  static void assertSatisfied(List<Row> rows, Path directory, int coresPerRun)
      throws InterruptedException {
    assertThat(rows).isNotEmpty();
    var output = new PrintWriter(System.out);
    var report = new Report(output);
    int runCount = computeRunCount(coresPerRun);

    try (var suite =
        new LeakageSuite(directory, SEED, new ClusterOverrides(), false, runCount, output)) {
      suite.checkRows(rows, report);
    }

    assertThat(report.printSummary()).as("every check in the printed report passes").isTrue();
  }
}
