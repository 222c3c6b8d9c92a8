package com.vadelma.vault.cli;

import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.gateway.GatewayConversion;
import com.vadelma.vault.gateway.membership.ClusterReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description = "Prepare an upgrade to this release, or convert a cluster's stored data.")
final class UpgradeCommand {
  static final String CONVERTED_MESSAGE =
      "The cluster is converted. Start the gateways, and run 'vadelma upgrade finish'.";

  private static final String BUNDLE_DESCRIPTION =
      "The bundle directory of each gateway on this machine.";

  @Command(
      name = "check",
      description = {
        "List the nodes to upgrade, the steps that settings and secrets need, and the disk"
            + " headroom.",
        "Run it from the new release before anything stops. It changes nothing.",
        "Exit code: 0 if the upgrade can start, 7 if a step must come first."
      })
  int checkUpgrade(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description =
                  "The pad_format or dummy_ratio of the conversion, for its time and space.")
          @Nullable Map<String, String> settings)
      throws IOException {
    var overrides = new SettingsOverrides(Objects.requireNonNullElse(settings, Map.of()));
    Deployment deployment = directory.openDeployment();
    try (var observer =
        new ClusterObserver(ClientConfig.readClusterFile(deployment.getClusterFile()))) {
      ClusterReport report = observer.fetchReport();
      var findings =
          new ArrayList<>(
              new UpgradeCheck(deployment, report, observer.getClient()).listFindings());
      if (deployment.needsConversion()) {
        findings.addAll(new ConversionCheck(deployment, report, overrides).listFindings());
        findings.sort(Comparator.comparing(UpgradeCheck.Finding::kind));
      }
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

  @Command(
      name = "convert",
      description = {
        "Convert a stopped cluster of release 0.4.0 or earlier to the format of this one.",
        "Stop all gateways, then run this on each of their machines at the same time. It can be"
            + " interrupted and repeated. See docs/operations/conversion.md."
      })
  int convertCluster(
      @Parameters(arity = "1..*", paramLabel = "BUNDLE", description = BUNDLE_DESCRIPTION)
          List<Path> bundles,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description = "The cluster's new pad_format or dummy_ratio.")
          @Nullable Map<String, String> settings,
      @Mixin ConversionFlags flags)
      throws IOException, InterruptedException {
    var overrides = new SettingsOverrides(Objects.requireNonNullElse(settings, Map.of()));
    if (!ShardSettings.CONVERSION_KEYS.containsAll(overrides.values().keySet())) {
      throw new ConfigException(
          "--set has the keys %s; give only pad_format and dummy_ratio"
              .formatted(overrides.values().keySet()));
    }
    try (var conversion = new GatewayConversion(bundles, new ConversionProgress())) {
      conversion.convertCluster(flags.createOptions(overrides));
    }
    System.out.println(CONVERTED_MESSAGE);
    return ExitCode.OK;
  }

  @Command(
      name = "abort",
      description = {
        "Delete what an unfinished conversion has written, to stay with the earlier release.",
        "Run it like 'upgrade convert'."
      })
  int abortConversion(
      @Parameters(arity = "1..*", paramLabel = "BUNDLE", description = BUNDLE_DESCRIPTION)
          List<Path> bundles)
      throws IOException, InterruptedException {
    try (var conversion = new GatewayConversion(bundles, new ConversionProgress())) {
      conversion.abortConversion();
    }
    System.out.println(
        "The providers hold nothing of the conversion. Start the gateways with the earlier"
            + " release.");
    return ExitCode.OK;
  }

  @Command(
      name = "finish",
      description = "Record a conversion in the directory of 'init', so that new bundles have it.")
  int finishConversion(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "FILE", description = "A converted gateway's gateway.json.")
          Path configFile)
      throws IOException {
    Deployment deployment = directory.openDeployment();
    deployment.recordConversion(Json.readFile(configFile, GatewayConfig.class));
    ConversionProgress.printRemovedSettings(deployment);
    System.out.println("The bundles in " + deployment.getDirectory() + " are converted.");
    return ExitCode.OK;
  }
}
