package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.verification.inspection.FileSearch;
import com.vadelma.vault.verification.obliviousness.ObliviousnessSuite;
import com.vadelma.vault.verification.obliviousness.ObliviousnessSuite.Size;
import com.vadelma.vault.verification.obliviousness.Run;
import com.vadelma.vault.verification.obliviousness.logs.ExistingLogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
      "Prints each attacker's success next to chance. Exits with 0 only if all are at chance, and"
          + " every defective control is detected."
    })
public final class LeakageCommand implements Callable<Integer> {
  private static final int CORES_PER_CLUSTER = 8;

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  private CommandSpec specification;

  @Option(names = "--small", description = "Run the small form that the tests use.")
  private boolean small;

  @Option(
      names = "--deployed-shard",
      description = "Run only the checks for 3,750,000 records, in virtual time.")
  private boolean deployedShard;

  @Option(
      names = "--runs",
      paramLabel = "REGEX",
      description = "Execute only the runs with such a name.")
  private @Nullable Pattern runPattern;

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
    return runObliviousnessSuite(settings) ? 0 : 1;
  }

  private boolean runObliviousnessSuite(ShardSettings settings)
      throws IOException, InterruptedException {
    if (clusterFile != null || !logDirectories.isEmpty()) {
      return checkExistingLogs();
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

  private boolean checkExistingLogs() throws IOException {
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
}
