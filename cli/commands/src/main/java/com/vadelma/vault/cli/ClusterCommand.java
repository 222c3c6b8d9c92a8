package com.vadelma.vault.cli;

import com.vadelma.vault.deployment.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Run a cluster on this machine, one process per node.",
    subcommands = {ClusterStartCommand.class, ClusterRestartCommand.class})
final class ClusterCommand {
  @Command(name = "stop", description = "Stop all nodes. Their data stays.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    directory.attachCluster().stopAll();
    System.out.println("All nodes are stopped.");
  }

  @Command(
      name = "start-node",
      description = "Start one node again, whatever state its data directory is in.")
  void startNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "NAME", description = "A node, such as g0 or p2-n1.") String name)
      throws IOException {
    LocalCluster cluster = directory.attachCluster();
    cluster.checkNoIncompatibleNodes();
    cluster.startNode(name);
    cluster.waitUntilListening(name);
    System.out.println("Node " + name + " is running. Its log is " + cluster.getLogFile(name));
  }

  @Command(name = "stop-node", description = "Stop one node with SIGTERM.")
  void stopNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "NAME", description = "A node, such as g0 or p2-n1.") String name)
      throws IOException {
    directory.attachCluster().stopNode(name);
    System.out.println("Node " + name + " is stopped.");
  }
}
