package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.simulation.controls.Mechanism;
import com.vadelma.vault.verification.inspection.FileSearch;
import com.vadelma.vault.verification.obliviousness.ObliviousnessSuite;
import com.vadelma.vault.verification.obliviousness.ObliviousnessSuite.Size;
import com.vadelma.vault.verification.obliviousness.Run;
import com.vadelma.vault.verification.obliviousness.logs.ExistingLogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code verify leakage} command. */
@Command(
    name = "leakage",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Test what providers can learn from their request logs, files and heaps.",
      "Runs each workload on a one-shard cluster of its own and prints success next to chance."
          + " Exits with 0 only if every limit holds and every control run exceeds its limit.",
      "With --set engine=oblivious, runs that engine's suite, whose every limit is chance."
    })
public final class LeakageCommand implements Callable<Integer> {
  private static final int CORES_PER_CLUSTER = 8;
  private static final List<String> PAGED_OPTIONS =
      List.of(
          "--large-shard",
          "--part",
          "--postgresql",
          "--workload",
          "--without",
          "--virtual-load",
          "--nodes-per-provider");

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  private CommandSpec specification;

  @Option(names = "--small", description = "Run the small form that the tests use.")
  private boolean small;

  @Option(
      names = "--large-shard",
      description = "Run only the rows for 1,000,000 records, in virtual time.")
  private boolean largeShard;

  @Option(
      names = "--deployed-shard",
      description = "Run only the rows for 3,750,000 records, in virtual time.")
  private boolean deployedShard;

  @Option(
      names = "--runs",
      paramLabel = "REGEX",
      description =
          "Check only the rows of the runs with such a name, for example 'busy-at-(1|5)'.")
  private @Nullable Pattern runPattern;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Run part I of N, so that N machines share the runs (default: ${DEFAULT-VALUE}).")
  private String partText = "1/1";

  @Option(
      names = "--postgresql",
      description = "Make the observed provider a PostgreSQL server that logs its statements.")
  private boolean usesPostgresql;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to create the clusters (default: the temporary directory).")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Clusters that run at once (default: ${DEFAULT-VALUE}).")
  private int clusterCount =
      Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_CLUSTER);

  @Option(names = "--seed", description = "The seed of the workloads (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--workload",
      split = ",",
      paramLabel = "NAME",
      description = "Only print every test for these, without limits: ${COMPLETION-CANDIDATES}.")
  private List<Workload> workloads = new ArrayList<>();

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "MECHANISM",
      description = "With --workload, switch these off, one in each run: ${COMPLETION-CANDIDATES}.")
  private List<Mechanism> mechanisms = new ArrayList<>();

  @Option(
      names = "--virtual-load",
      split = ",",
      paramLabel = "N",
      description =
          "With --workload, run without a cluster, in virtual time, at N operations per round.")
  private List<Integer> virtualLoads = new ArrayList<>();

  @Mixin private ClusterOverrides overrides = new ClusterOverrides();

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "Only run the exact checks on the request logs named in this cluster.json.")
  private @Nullable Path clusterFile;

  @Option(
      names = "--provider-logs",
      paramLabel = "DIR",
      description =
          "Only run the exact checks on one provider's request logs: a file NODE.jsonl or"
              + " NODE.jsonl.gz for each node. Repeat it for more providers.")
  private List<Path> logDirectories = new ArrayList<>();

  @Option(
      names = "--had-faults",
      description =
          "With existing logs, allow repeated reads and late replicas, as after a fault or change"
              + " of leader.")
  private boolean hadFaults;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (clusterCount < 1) {
      throw new ConfigException("--parallel is " + clusterCount + "; it must be at least 1");
    }
    ShardSettings settings = overrides.getSettings().toSettings();
    if (settings.engine() == ShardSettings.Engine.OBLIVIOUS) {
      return runObliviousnessSuite(settings) ? 0 : 1;
    }
    if (workloads.isEmpty() && !mechanisms.isEmpty()) {
      throw new ConfigException("--without needs --workload; add for example --workload quiet");
    }
    if (!virtualLoads.isEmpty()
        && (workloads.isEmpty()
            || workloads.stream().anyMatch(Workload::isSequential)
            || Collections.min(virtualLoads) < 1)) {
      throw new ConfigException(
          "--virtual-load is "
              + virtualLoads
              + "; it needs values of at least 1 and a concurrent workload, such as --workload"
              + " busy");
    }
    if (workloads.stream().anyMatch(Workload::needsVirtualTime) && virtualLoads.isEmpty()) {
      throw new ConfigException(
          "--workload charts, traced, lying, log_cap and refill run only in virtual time; add for"
              + " example --virtual-load 30");
    }
    if (usesPostgresql && (clusterFile != null || workloads.contains(Workload.FAULTY))) {
      throw new ConfigException(
          "--cluster and --workload faulty need provider nodes; omit them or --postgresql");
    }
    if (largeShard && (small || (!workloads.isEmpty() && virtualLoads.isEmpty()))) {
      throw new ConfigException(
          "--large-shard excludes --small, and with --workload it needs --virtual-load");
    }
    if (deployedShard
        && (small || largeShard || !workloads.stream().allMatch(Workload::isTraced))) {
      throw new ConfigException(
          "--deployed-shard excludes --small and --large-shard, and its --workload is traced or"
              + " lying");
    }
    boolean checksLogs = clusterFile != null || !logDirectories.isEmpty();
    if (!logDirectories.isEmpty() && (clusterFile != null || usesPostgresql)) {
      throw new ConfigException("--provider-logs excludes --cluster and --postgresql");
    }
    SuitePart part = SuitePart.parse(partText);
    if (part.count() > 1 && (checksLogs || !workloads.isEmpty())) {
      throw new ConfigException("--part excludes --cluster, --provider-logs and --workload");
    }
    var report = new Report(specification.commandLine().getOut());
    if (checksLogs) {
      checkExistingLogs(report);
    } else {
      runClusters(part, report);
    }
    return report.printSummary() ? 0 : 1;
  }

  private boolean runObliviousnessSuite(ShardSettings settings)
      throws IOException, InterruptedException {
    for (String option : PAGED_OPTIONS) {
      if (specification.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new ConfigException(option + " applies only to the paged engine; omit it");
      }
    }
    if (clusterFile != null || !logDirectories.isEmpty()) {
      return checkObliviousLogs();
    }
    if (small && deployedShard) {
      throw new ConfigException("--deployed-shard excludes --small");
    }
    Size size = deployedShard ? Size.DEPLOYED : small ? Size.SMALL : Size.FULL;
    List<Run> runs = ObliviousnessSuite.selectRuns(size, settings, seed, runPattern);
    Path directory = createDirectory();
    var suite =
        new ObliviousnessSuite(directory, overrides::applyTo, specification.commandLine().getOut());
    boolean hasPassed = suite.executeRuns(runs, clusterCount);
    deleteIfEmpty(directory);
    return hasPassed;
  }

  private boolean checkObliviousLogs() throws IOException {
    if (clusterFile != null && !logDirectories.isEmpty()) {
      throw new ConfigException("--provider-logs excludes --cluster");
    }
    ExistingLogs logs =
        clusterFile != null
            ? ExistingLogs.readCluster(ClusterFile.read(clusterFile))
            : ExistingLogs.readDirectories(logDirectories);
    return new ObliviousnessSuite(
            parentDirectory, overrides::applyTo, specification.commandLine().getOut())
        .reportFindings(
            "Exact checks on the request logs of "
                + (clusterFile != null ? clusterFile : logDirectories),
            logs.checkRequests(hadFaults));
  }

  private Path createDirectory() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(parentDirectory), "vadelma-leakage-");
  }

  /** The files of a run that ended in an error stay. */
  private static void deleteIfEmpty(Path directory) throws IOException {
    if (FileSearch.listFiles(directory).isEmpty()) {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private void checkExistingLogs(Report report) {
    List<ProviderRequestLog> logs =
        clusterFile != null
            ? ProviderRequestLog.readLogs(ClusterFile.read(clusterFile))
            : logDirectories.parallelStream().map(ProviderRequestLog::readDirectory).toList();
    var checks = new ArrayList<>(RequestLogChecks.checkLogs(logs));
    checks.addAll(RoundChecks.checkLogs(logs, hadFaults));
    report.printChecks(
        "Exact checks on the request logs of "
            + (clusterFile != null ? clusterFile : logDirectories),
        checks);
  }

  private void runClusters(SuitePart part, Report report) throws IOException, InterruptedException {
    Path directory = createDirectory();
    // The nodes of the small form run in this process, and their logs would hide the results.
    System.setProperty("org.slf4j.simpleLogger.log.com.vadelma.vault", "error");
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.ratis", "off");
    Scale scale = selectScale();
    try (var suite =
        new LeakageSuite(
            directory,
            seed,
            overrides,
            usesPostgresql,
            clusterCount,
            specification.commandLine().getErr())) {
      if (workloads.isEmpty()
          && (largeShard || deployedShard || runPattern != null || part.number() < part.count())) {
        suite.checkRows(part.selectRows(selectRows(scale)), report);
      } else if (workloads.isEmpty()) {
        suite.checkRowsAndMarkers(part.selectRows(selectRows(scale)), report);
      } else {
        suite.measureExperiments(listExperiments(scale), report);
      }
    }
    deleteIfEmpty(directory);
  }

  private Scale selectScale() {
    if (deployedShard) {
      return Scale.DEPLOYED_SHARD;
    }
    return small ? Scale.SMALL : largeShard ? Scale.LARGE_SHARD : Scale.FULL;
  }

  private List<Criteria.Row> selectRows(Scale scale) {
    List<Criteria.Row> rows =
        Criteria.listRows(scale).stream()
            .filter(row -> !usesPostgresql || row.experiment().workload() != Workload.FAULTY)
            .filter(
                row ->
                    runPattern == null || runPattern.matcher(row.experiment().getName()).matches())
            .toList();
    if (rows.isEmpty()) {
      throw new ConfigException(
          "--runs is " + runPattern + ", which matches no run; try for example busy-at-30");
    }
    return rows;
  }

  private List<Experiment> listExperiments(Scale scale) {
    List<Experiment> experiments = new ArrayList<>();
    for (Workload workload : workloads) {
      for (int load : virtualLoads.isEmpty() ? List.of(0) : virtualLoads) {
        if (mechanisms.isEmpty()) {
          experiments.add(new Experiment(workload, scale, Set.of(), load));
        }
        mechanisms.forEach(
            mechanism -> experiments.add(new Experiment(workload, scale, Set.of(mechanism), load)));
      }
    }
    return experiments.stream().distinct().toList();
  }
}
