package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.verification.leakage.Criteria.Row;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the controls that {@link LeakageSuiteTest} omits because they need a full-size store, each
 * with the same test and workload with all mechanisms on.
 */
class FullSizeControlsTest {
  private static final long SEED = 1;
  private static final int CORES_PER_CLUSTER = 8;

  @Test
  void limitIsMetWithTheMechanismAndExceededWithoutIt(@TempDir Path directory)
      throws InterruptedException {
    List<Row> allRows = Criteria.listRows(Scale.FULL);
    List<Row> rows =
        allRows.stream()
            .filter(row -> row.isControl() && row.experiment().scale() == Scale.FULL)
            .flatMap(control -> Stream.of(control, findNormalRow(allRows, control)))
            .toList();
    assertThat(rows).isNotEmpty();
    var output = new PrintWriter(System.out);
    var report = new Report(output);
    int clusterCount = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_CLUSTER);

    try (var suite =
        new LeakageSuite(directory, SEED, new ClusterOverrides(), false, clusterCount, output)) {
      suite.checkRows(rows, report);
    }

    assertThat(report.printSummary()).as("every check in the printed report passes").isTrue();
  }

  private static Row findNormalRow(List<Row> rows, Row control) {
    Experiment experiment = control.experiment();
    return rows.stream()
        .filter(row -> !row.isControl() && row.test() == control.test())
        .filter(row -> row.experiment().workload() == experiment.workload())
        .filter(row -> row.experiment().scale() == experiment.scale())
        .filter(row -> row.experiment().virtualLoad() == experiment.virtualLoad())
        .findFirst()
        .orElseThrow();
  }
}
