package com.vadelma.vault.cli;

import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.StopCheck;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Restarts the nodes of a local cluster one at a time, each when it is safe to stop. */
final class RollingRestart {
  static final int DEFAULT_TIMEOUT_SECONDS = 300;

  private RollingRestart() {}

  /** Returns false, having printed why, if one wait exceeded {@code timeout}. */
  static boolean restartNodes(LocalCluster cluster, List<ClusterFile.Node> nodes, Duration timeout)
      throws IOException, InterruptedException {
    try (var observer =
        new ClusterObserver(ClientConfig.readClusterFile(cluster.getClusterFile()))) {
      for (ClusterFile.Node node : nodes) {
        String name = node.name();
        if (cluster.isRunning(name)
            && !checkNoObstacles(
                observer.waitUntilClear(
                    timeout, report -> StopCheck.listObstacles(report, name)))) {
          return false;
        }
        cluster.stopNode(name);
        cluster.startNode(name);
        cluster.waitUntilListening(name);
        System.out.println("Restarted " + name + ".");
      }
      return checkNoObstacles(observer.waitUntilClear(timeout, ClusterReport::problems));
    }
  }

  private static boolean checkNoObstacles(List<String> obstacles) {
    if (!obstacles.isEmpty()) {
      System.err.printf(
          "vadelma: the restart ends here: %s; see 'vadelma status'%n",
          String.join("; ", obstacles));
    }
    return obstacles.isEmpty();
  }
}
