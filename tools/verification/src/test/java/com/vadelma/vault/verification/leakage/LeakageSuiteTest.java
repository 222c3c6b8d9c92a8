package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class LeakageSuiteTest {
  @Test
  void smallSuiteMeetsEveryLimitAndEveryControlExceedsItsLimit(@TempDir Path directory) {
    var output = new StringWriter();
    var command = new CommandLine(new LeakageCommand()).setOut(new PrintWriter(output));

    int exitCode = command.execute("--small", "--dir", directory.toString());

    assertThat(output.toString()).doesNotContain("FAIL").contains("All checks passed.");
    assertThat(exitCode).isZero();
  }
}
