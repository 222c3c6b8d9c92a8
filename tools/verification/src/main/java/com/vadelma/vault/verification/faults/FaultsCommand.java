package com.vadelma.vault.verification.faults;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.history.HistoryChecker;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.verification.faults.RecordedRun.LoadSettings;
import com.vadelma.vault.verification.leakage.ClusterOverrides;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The command {@code vadelma verify faults}. */
@Command(
    name = "faults",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Inject faults into a cluster of its own under load, record every request and answer, and"
          + " check them against the promises. Exit code 0 only if all pass.",
      "With --cluster, only record and check load on that cluster, while you cause the faults."
    })
public final class FaultsCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Draws the requests and faults; random by default.")
  private @Nullable Long seed;

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "NAME",
      converter = ScenarioConverter.class,
      showDefaultValue = Help.Visibility.NEVER,
      description = "The scenarios to run; by default all of: ${COMPLETION-CANDIDATES}.")
  private List<Scenario> scenarios = List.of(Scenario.values());

  @Option(
      names = "--postgresql",
      description =
          "Start a PostgreSQL server as provider 3, and make it the target of the provider faults.")
  private boolean usesPostgresql;

  @Mixin private ClusterOverrides overrides = new ClusterOverrides();

  @Option(names = "--records", paramLabel = "N", description = "The number of records.")
  private int recordCount = 1000;

  @Option(names = "--clients", paramLabel = "N", description = "The number of concurrent clients.")
  private int clientCount = 24;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Where the run's own directory is created. It is kept only after a failure.")
  private Path outputDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster.json of a running cluster. Leaves records under verify-faults/.")
  private @Nullable Path clusterFile;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "With --cluster, how long the load runs.")
  private int durationSeconds = 60;

  static final class ScenarioConverter implements ITypeConverter<Scenario> {
    @Override
    public Scenario convert(String name) {
      List<Scenario> all = List.of(Scenario.values());
      return all.stream()
          .filter(scenario -> scenario.toString().equals(name))
          .findFirst()
          .orElseThrow(() -> new TypeConversionException("'" + name + "' is not one of " + all));
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (recordCount < 1 || clientCount < 1 || durationSeconds < 1) {
      throw new ConfigException("--records, --clients and --seconds must each be at least 1");
    }
    if (clusterFile != null && !Files.isRegularFile(clusterFile)) {
      throw new ConfigException(
          "--cluster " + clusterFile + " is not a file; give the cluster's cluster.json");
    }
    if (clusterFile == null
        && scenarios.contains(Scenario.CLOCK_JUMPS)
        && !FakeClocks.isAvailable()) {
      throw new ConfigException(
          "the scenario clock-jumps needs libfaketime, which is not installed; install it"
              + " (apt-get install libfaketime), or give a --scenario list without clock-jumps");
    }
    long runSeed = seed != null ? seed : ThreadLocalRandom.current().nextLong(1_000_000_000);
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(outputDirectory), "vadelma-faults-" + runSeed + "-");
    System.out.println("Seed " + runSeed + ", directory " + directory);
    var recorder = new HistoryRecorder(runSeed, System::nanoTime);
    try {
      if (clusterFile == null) {
        new FaultSuite(
                new LoadSettings(runSeed, recordCount, clientCount, LoadSettings.SMALL_UNIT_BYTES),
                recorder,
                System.out)
            .runScenarios(
                directory,
                overrides.applyTo(FaultyCluster.createOptions()),
                usesPostgresql,
                scenarios);
      } else {
        recordLoad(
            clusterFile,
            new LoadSettings(runSeed, recordCount, clientCount, LoadSettings.LARGE_UNIT_BYTES),
            recorder);
      }
    } catch (CheckFailedException | IOException e) {
      Path historyFile = directory.resolve("history.json");
      recorder.getHistory().writeTo(historyFile);
      System.out.printf(
          "FAILED %s%nThe history is in %s. Repeat with --seed %d.%n",
          e.getMessage(), historyFile, runSeed);
      return 1;
    }
    DurableFiles.deleteRecursively(directory);
    System.out.println("PASSED " + HistoryChecker.countStatuses(recorder.getHistory()));
    return 0;
  }

  private void recordLoad(Path file, LoadSettings settings, HistoryRecorder recorder)
      throws IOException, InterruptedException {
    try (var run = new RecordedRun(file, settings, recorder)) {
      run.storeAllRecords();
      System.out.println("Stored " + recordCount + " records; the load begins");
      run.startLoad();
      long endNanos = recorder.getElapsedNanos() + Duration.ofSeconds(durationSeconds).toNanos();
      for (long now = recorder.getElapsedNanos();
          now < endNanos;
          now = recorder.getElapsedNanos()) {
        Thread.sleep(Duration.ofNanos(Math.min(PROGRESS_INTERVAL.toNanos(), endNanos - now)));
        System.out.printf(
            "%5.0f s  %s%n", recorder.getElapsedNanos() / 1e9, run.summarizeCalls(now));
      }
      run.checkHistory();
    }
  }
}
