package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.verification.leakage.Criteria.Row;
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
  private static final int CORES_PER_RUN = 4;

  @Test
  void limitIsMetWithTheMechanismAndExceededWithoutIt(@TempDir Path directory)
      throws InterruptedException {
    List<Row> allRows = Criteria.listRows(Scale.FULL);
    List<Row> rows =
        allRows.stream()
            .filter(row -> row.isControl() && row.experiment().scale() == Scale.FULL)
            .flatMap(control -> Stream.of(control, findNormalRow(allRows, control)))
            .toList();
    SuiteRows.assertSatisfied(rows, directory, CORES_PER_RUN);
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
