package com.vadelma.vault.cli;

import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.deployment.Deployment;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "upgrade",
    description = "Prepare the upgrade of a running cluster to this release.")
final class UpgradeCommand {
  @Command(
      name = "check",
      description = {
        "List the nodes to upgrade, the steps that settings and secrets need, and the disk"
            + " headroom.",
        "Run it from the new release before anything stops. It changes nothing.",
        "Exit code: 0 if the upgrade can start, 7 if a step must come first."
      })
  int checkUpgrade(@Mixin DirectoryOption directory) throws IOException {
    Deployment deployment = directory.openDeployment();
    try (var observer =
        new ClusterObserver(ClientConfig.readClusterFile(deployment.getClusterFile()))) {
      List<UpgradeCheck.Finding> findings =
          new UpgradeCheck(deployment, observer.fetchReport(), observer.getClient()).listFindings();
      findings.forEach(
          finding -> System.out.println(finding.kind().getHeading() + ": " + finding.text()));
      boolean isBlocked =
          findings.stream().anyMatch(finding -> finding.kind() == UpgradeCheck.Kind.BEFORE);
      System.out.printf(
          isBlocked
              ? "Do the 'Before' steps, then check again for release %s.%n"
              : "The cluster is ready for release %s.%n",
          Release.VERSION);
      return isBlocked ? ExitCode.DEGRADED : ExitCode.OK;
    }
  }
}
