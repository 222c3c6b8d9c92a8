package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the leakage suite's checks on the request logs and files of unmodified processes. */
class ProviderLogsTest {
  @Test
  void logsAndFilesOfRealProcessesShowNothingAboveChance(@TempDir Path directory)
      throws IOException {
    CommandResult result =
        TestCluster.runVadelma(
            new byte[0],
            List.of("verify", "leakage", "--small", "--runs=processes.*", "--dir=" + directory));

    System.out.print(result.getText());
    assertThat(result.assertSuccess().getText())
        .contains("No id or content is in a provider's files", "All checks passed.");
  }
}
