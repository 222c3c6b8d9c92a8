package com.vadelma.vault.cli;

import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The mixin of every command that works on a deployment directory. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory of the cluster's keys, bundles and cluster.json.")
  Path directory = Path.of("");

  Deployment openDeployment() {
    return Deployment.open(directory);
  }

  LocalCluster attachCluster() {
    return LocalCluster.attach(directory, new LocalClusterOptions().setDetached(true));
  }
}
