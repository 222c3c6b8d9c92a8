package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.verification.leakage.Criteria.Row;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/** Runs chosen rows of the leakage suite in a test. */
final class SuiteRows {
  private static final long SEED = 1;
  private static final int CORES_PER_RUN = 5;

  private SuiteRows() {}

  static void assertSatisfied(List<Row> rows, Path directory) throws InterruptedException {
    assertThat(rows).isNotEmpty();
    var output = new PrintWriter(System.out);
    var report = new Report(output);
    int runCount = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_RUN);

    try (var suite =
        new LeakageSuite(directory, SEED, new ClusterOverrides(), false, runCount, output)) {
      suite.checkRows(rows, report);
    }

    assertThat(report.printSummary()).as("every check in the printed report passes").isTrue();
  }
}
