package com.vadelma.vault.cli;

import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restart",
    description = "Restart the nodes one at a time, each when it is safe to stop.")
final class ClusterRestartCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directory = new DirectoryOption();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The longest wait for one node to be safe to stop (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = RollingRestart.DEFAULT_TIMEOUT_SECONDS;

  @Parameters(paramLabel = "NAME", description = "The nodes to restart (default: all).")
  private List<String> names = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = directory.attachCluster();
    cluster.checkNoIncompatibleNodes();
    List<ClusterFile.Node> nodes =
        names.isEmpty() ? cluster.getNodes() : names.stream().map(cluster::getNode).toList();
    return RollingRestart.restartNodes(cluster, nodes, Duration.ofSeconds(timeoutSeconds))
        ? ExitCode.OK
        : ExitCode.DEGRADED;
  }
}
