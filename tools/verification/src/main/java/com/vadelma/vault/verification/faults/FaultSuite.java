package com.vadelma.vault.verification.faults;

import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.verification.faults.RecordedRun.LoadSettings;
import com.vadelma.vault.verification.instrumentation.PostgresqlServer;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs scenarios one after another on one cluster for each {@link Layout}. After each, it ends all
 * faults, waits for service and redundancy, reads every record back and checks the whole history.
 */
final class FaultSuite {
  private final LoadSettings settings;
  private final HistoryRecorder recorder;
  private final PrintStream output;

  FaultSuite(LoadSettings settings, HistoryRecorder recorder, PrintStream output) {
    this.settings = settings;
    this.recorder = recorder;
    this.output = output;
  }

  /**
   * Creates the clusters in {@code directory}; throws CheckFailedException at the first failure.
   */
  void runScenarios(
      Path directory, LocalClusterOptions options, boolean usesPostgresql, List<Scenario> scenarios)
      throws IOException, InterruptedException {
    for (Layout layout : scenarios.stream().map(Scenario::getLayout).distinct().toList()) {
      runOnNewCluster(
          directory.resolve(layout.getDirectoryName()),
          layout.applyTo(options),
          usesPostgresql,
          scenarios.stream().filter(scenario -> scenario.getLayout() == layout).toList());
    }
  }

  private void runOnNewCluster(
      Path directory, LocalClusterOptions options, boolean usesPostgresql, List<Scenario> scenarios)
      throws IOException, InterruptedException {
    try (var server = usesPostgresql ? PostgresqlServer.startPrimary() : null;
        var cluster = new FaultyCluster(directory, options, server, recorder);
        var run = new RecordedRun(cluster.getClusterFile(), settings, recorder)) {
      cluster.startNodes(cluster.getAllNames());
      cluster.waitUntilListening(cluster.getAllNames());
      run.checkRedundancy();
      run.storeAllRecords();
      var random = new SplittableRandom(settings.seed());
      for (Scenario scenario : scenarios) {
        output.printf("%-23s", scenario);
        output.flush();
        runScenario(scenario, cluster, run, random.split());
      }
    }
  }

  private void runScenario(
      Scenario scenario, FaultyCluster cluster, RecordedRun run, SplittableRandom random)
      throws IOException, InterruptedException {
    long startNanos = recorder.getElapsedNanos();
    recorder.recordEvent("begin " + scenario);
    run.startLoad();
    Thread.sleep(random.nextLong(500, 1500));
    scenario.injectFaults(new ScenarioSteps(cluster, run, recorder, random));
    cluster.endAllFaults();
    long endNanos = recorder.getElapsedNanos();
    cluster.waitUntilListening(cluster.getAllNames());
    run.checkService();
    run.checkRedundancy();
    long healedNanos = recorder.getElapsedNanos();
    new VerdictChecker(cluster, run).checkHealthAndReadiness();
    run.checkHistory();
    cluster.checkNoUnexpectedExit();
    output.printf(
        "pass  %s; fully redundant %.1f s after the faults%n",
        run.summarizeCalls(startNanos), (healedNanos - endNanos) / 1e9);
  }
}
