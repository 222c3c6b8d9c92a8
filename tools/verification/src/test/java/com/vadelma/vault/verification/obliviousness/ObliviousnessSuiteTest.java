package com.vadelma.vault.verification.obliviousness;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.verification.leakage.LeakageCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ObliviousnessSuiteTest {
  private final StringWriter output = new StringWriter();

  private int runCommand(String... arguments) {
    var writer = new PrintWriter(output);
    return new CommandLine(new LeakageCommand())
        .setOut(writer)
        .setErr(writer)
        .execute(Stream.of(arguments).toArray(String[]::new));
  }

  /**
   * The run on real processes needs 15 nodes, and the run "request-logs" has its checks and
   * controls.
   */
  @Test
  void runsInVirtualTimeAreAtChanceAndEveryDefectIsDetected(@TempDir Path directory) {
    int exitCode =
        runCommand(
            "--small",
            "--set",
            "pad_format=seed",
            "--runs",
            "(?!processes).*",
            "--parallel",
            "3",
            "--dir",
            directory.toString());

    assertThat(output.toString()).doesNotContain("FAIL").contains("All checks passed.");
    assertThat(exitCode).isZero();
  }

  @Test
  void smallSuiteHasAControlForEveryDefect() {
    List<Run> runs = RunPlan.listRuns(ObliviousnessSuite.Size.SMALL, ShardSettings.DEFAULT, 1);

    assertThat(runs).extracting(Run::defect).contains(Defect.values());
  }

  @Test
  void undetectedDefectAndTooFewSamplesFailTheSuite(@TempDir Path directory)
      throws InterruptedException {
    ShardSettings settings = ShardSettings.DEFAULT.withPads(ShardSettings.PadFormat.SEED);
    var suite = new ObliviousnessSuite(directory, options -> options, new PrintWriter(output));

    boolean hasPassed =
        suite.executeRuns(
            List.of(
                new Run(Experiment.LINKING, 1000, List.of(100), 100, null, settings, 1),
                new Run(
                    Experiment.LINKING,
                    1000,
                    List.of(100),
                    100,
                    Defect.SHARED_BUCKET,
                    settings,
                    1)),
            1);

    assertThat(hasPassed).isFalse();
    assertThat(output.toString())
        .containsPattern("FAIL  Confirming a record.* too few samples")
        .containsPattern("(?s)a control.*FAIL  Pairing");
  }

  @Test
  void patternWithoutAMatchListsTheRuns() {
    assertThat(runCommand("--small", "--runs", "busy")).isNotZero();
    assertThat(output.toString()).contains("matches none of [linking-20000, ");
  }
}
