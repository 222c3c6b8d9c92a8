package com.vadelma.vault.cli;

import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.StopCheck;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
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
  private int timeoutSeconds = 300;

  @Parameters(paramLabel = "NAME", description = "The nodes to restart (default: all).")
  private List<String> names = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = directory.attachCluster();
    cluster.checkNoOutdatedNodes();
    List<ClusterFile.Node> nodes =
        names.isEmpty() ? cluster.getNodes() : names.stream().map(cluster::getNode).toList();
    try (var observer =
        new ClusterObserver(ClientConfig.readClusterFile(cluster.getClusterFile()))) {
      for (ClusterFile.Node node : nodes) {
        String name = node.name();
        if (cluster.isRunning(name)
            && !waitUntilClear(observer, report -> StopCheck.listObstacles(report, name))) {
          return ExitCode.DEGRADED;
        }
        cluster.stopNode(name);
        cluster.startNode(name);
        cluster.waitUntilListening(name);
        System.out.println("Restarted " + name + ".");
      }
      return waitUntilClear(observer, ClusterReport::problems) ? ExitCode.OK : ExitCode.DEGRADED;
    }
  }

  private boolean waitUntilClear(
      ClusterObserver observer, Function<ClusterReport, List<String>> listObstacles)
      throws IOException, InterruptedException {
    List<String> obstacles =
        observer.waitUntilClear(Duration.ofSeconds(timeoutSeconds), listObstacles);
    if (!obstacles.isEmpty()) {
      System.err.printf(
          "vadelma: the restart ends here: %s; see 'vadelma status'%n",
          String.join("; ", obstacles));
    }
    return obstacles.isEmpty();
  }
}
