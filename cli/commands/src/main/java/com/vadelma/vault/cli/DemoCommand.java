package com.vadelma.vault.cli;

import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(name = "demo", description = "Start a temporary cluster, show what it does, and stop it.")
final class DemoCommand implements Callable<Integer> {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("vadelma-demo-");
    LocalCluster cluster =
        LocalCluster.open(
            directory,
            new LocalClusterOptions().setNodesPerProvider(3).setShardCount(3).setCacheMib(16));
    var cleanup = new Thread(() -> removeCluster(cluster));
    Runtime.getRuntime().addShutdownHook(cleanup);

    System.out.println("1. Starting 3 gateways and 4 providers of 3 nodes: 15 processes.");
    cluster.startAll();
    System.out.println("   Ready at " + String.join(" ", cluster.getDescription().gatewayUrls()));
    ClientConfig config = ClientConfig.readClusterFile(cluster.getClusterFile());
    try (var client = new VaultClient(config.setRetryTimeout(RETRY_TIMEOUT))) {
      new Demo(cluster, client).runSteps();
    }
    System.out.println(
        "\nThe demo passed. Its cluster is removed; 'vadelma cluster start --dir DIR' starts one"
            + " that stays.");
    return ExitCode.OK;
  }

  /** Runs at exit, so that Ctrl-C also leaves nothing behind. */
  private static void removeCluster(LocalCluster cluster) {
    try {
      cluster.close();
      DurableFiles.deleteRecursively(cluster.getDeployment().getDirectory());
    } catch (IOException e) {
      System.err.println("vadelma: cannot remove the demo cluster: " + e);
    }
  }
}
