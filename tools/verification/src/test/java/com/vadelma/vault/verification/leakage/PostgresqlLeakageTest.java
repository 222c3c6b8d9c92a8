package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.verification.inspection.CheckResult;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresqlLeakageTest {
  @Test
  void exactChecksPassOnWhatTheServerReceivesAndHolds(@TempDir Path directory)
      throws IOException, InterruptedException {
    assertThat(MarkerExperiment.runPostgresqlChecks(directory, new ClusterOverrides()))
        .isNotEmpty()
        .allMatch(CheckResult::passed);
  }
}
