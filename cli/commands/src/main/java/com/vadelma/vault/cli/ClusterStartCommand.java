package com.vadelma.vault.cli;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.PostgresqlConnection;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.SettingsOverrides;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Create, reopen or upgrade a local cluster, and return when it is ready.",
      "A reopened cluster keeps the value of each option that is not given."
    })
final class ClusterStartCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directory = new DirectoryOption();

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways (default: 3).")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Processes that run only the engine's jobs (default: 0).")
  private @Nullable Integer workerCount;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description =
          "Assign the gateways to the zones z0, z1 and so on in turn (default: no zones).")
  private @Nullable Integer zoneCount;

  @Option(
      names = "--nodes-per-provider",
      paramLabel = "N",
      description =
          "Nodes in each of the four providers (default: 6). 3 give three copies, and 6 give"
              + " 4+2 stripes.")
  private @Nullable Integer nodesPerProvider;

  @Option(
      names = "--cache-mib",
      paramLabel = "MIB",
      description =
          "Cache of each gateway (default: 5%% of the shards that it leads, and"
              + " at least 256).")
  private @Nullable Integer cacheMib;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "First of 3 ports per gateway and 1 per worker or node (default: a free range).")
  private @Nullable Integer basePort;

  @Option(
      names = "--request-log",
      negatable = true,
      description = "Make provider nodes log each item of each request.")
  private @Nullable Boolean requestLog;

  @Option(names = "--shards", paramLabel = "N", description = "Shards (default: 1 per gateway).")
  private @Nullable Integer shardCount;

  @Option(names = "--replicas", paramLabel = "N", description = "Replicas of a shard: 3 or 5.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--capacity-mib",
      paramLabel = "MIB",
      description = "Disk limit of each provider node (default: none).")
  private @Nullable Long capacityMib;

  @Option(
      names = "--space-factor",
      hidden = true,
      description = "An option of earlier releases, which has no effect.")
  private @Nullable BigDecimal spaceFactor;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A key of the topology's [settings] table, such as round_delay_micros=2000.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--postgresql",
      paramLabel = "PROVIDER=FILE",
      description =
          "Make provider 0 to 3 a running PostgreSQL server; FILE is JSON with url, user,"
              + " password and, if the server has no synchronous standby, replicated_storage.")
  private Map<Integer, Path> postgresqlFiles = new TreeMap<>();

  @Mixin private ConversionFlags conversionFlags = new ConversionFlags();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (spaceFactor != null) {
      settings.put("space_factor", spaceFactor.toString());
    }
    LocalClusterOptions options =
        new LocalClusterOptions()
            .setGatewayCount(gatewayCount)
            .setWorkerCount(workerCount)
            .setZoneCount(zoneCount)
            .setNodesPerProvider(nodesPerProvider)
            .setCacheMib(cacheMib)
            .setBasePort(basePort)
            .setRequestLog(requestLog)
            .setShardCount(shardCount)
            .setReplicaCount(replicaCount)
            .setProviderCapacityMib(capacityMib)
            .setDetached(true);
    postgresqlFiles.forEach(
        (provider, file) ->
            options.setPostgresqlProvider(
                provider, Json.readFile(file, PostgresqlConnection.class)));
    var overrides = new SettingsOverrides(settings);
    if (Deployment.exists(directory.directory)) {
      LocalConversion.convertIfNeeded(directory.directory, options, overrides, conversionFlags);
    }
    LocalCluster cluster =
        LocalCluster.open(directory.directory, options.overrideSettings(overrides));
    ConversionProgress.printRemovedSettings(cluster.getDeployment());
    List<ClusterFile.Node> outdatedNodes =
        cluster.listOutdatedNodes().stream().map(cluster::getNode).toList();
    if (!outdatedNodes.isEmpty()
        && cluster.getNodes().stream().allMatch(node -> cluster.isRunning(node.name()))) {
      System.err.printf(
          "Upgrading %d nodes to release %s, one at a time; 'vadelma cluster stop' first is"
              + " faster...%n",
          outdatedNodes.size(), Release.VERSION);
      if (!RollingRestart.restartNodes(
          cluster, outdatedNodes, Duration.ofSeconds(RollingRestart.DEFAULT_TIMEOUT_SECONDS))) {
        return ExitCode.DEGRADED;
      }
    } else if (!outdatedNodes.isEmpty()) {
      System.err.println(
          "Stopping all nodes to upgrade them to release " + Release.VERSION + "...");
      cluster.stopAll();
    }
    long runningCount =
        cluster.getNodes().stream().filter(node -> cluster.isRunning(node.name())).count();
    if (runningCount > 0 && outdatedNodes.isEmpty()) {
      System.err.printf(
          "%d nodes already run; they take changed options at their next start.%n", runningCount);
    }
    System.err.printf("Starting %d nodes...%n", cluster.getNodes().size() - runningCount);
    cluster.startAll();
    System.out.printf(
        "The cluster is ready at %s%nUse it with --cluster %s%n",
        String.join(" ", cluster.getDescription().gatewayUrls()), cluster.getClusterFile());
    return ExitCode.OK;
  }
}
