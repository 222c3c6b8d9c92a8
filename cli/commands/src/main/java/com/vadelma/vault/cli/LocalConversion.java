package com.vadelma.vault.cli;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.gateway.GatewayConversion;
import com.vadelma.vault.migration.converter.ConversionOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Converts a local cluster of releases 0.1.0 to 0.4.0 before {@code cluster start} opens it. */
final class LocalConversion {
  private LocalConversion() {}

  /**
   * Leaves the gateways stopped if it has converted the cluster.
   *
   * @param options those of the command, to which this adds the settings that both formats take
   */
  static void convertIfNeeded(
      Path directory,
      LocalClusterOptions options,
      SettingsOverrides overrides,
      ConversionFlags flags)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.attach(directory, options);
    Deployment deployment = cluster.getDeployment();
    if (!deployment.needsConversion()) {
      return;
    }
    List<Path> bundles =
        cluster.getGatewayNames().stream().map(deployment::getBundleDirectory).toList();
    // The commands `upgrade convert` and `recover` change only the bundles.
    if (!bundles.stream().allMatch(LocalConversion::isConverted)) {
      ConversionOptions conversionOptions = flags.createOptions(overrides);
      // Only the earlier release can finish a split, and it refuses what this one has opened.
      GatewayConversion.checkNoSplit(bundles);
      System.err.println("Converting the cluster's data for release " + Release.VERSION + "...");
      cluster.stopAll();
      GatewayConversion.checkNoSplit(bundles);
      options.overrideSettings(overrides.removeKeys(ShardSettings.CONVERSION_KEYS));
      startProviders(LocalCluster.open(directory, options));
      try (var conversion = new GatewayConversion(bundles, new ConversionProgress())) {
        conversion.convertCluster(conversionOptions);
      }
    }
    deployment.recordConversion(GatewayConfig.load(bundles.getFirst()));
  }

  /** A bundle may be missing until the cluster is opened. */
  private static boolean isConverted(Path bundle) {
    return Files.exists(bundle.resolve(GatewayConfig.FILE_NAME))
        && !GatewayConfig.load(bundle).needsConversion();
  }

  private static void startProviders(LocalCluster cluster) throws IOException {
    List<String> names =
        cluster.getNodes().stream()
            .filter(node -> node.provider() != null)
            .map(ClusterFile.Node::name)
            .toList();
    for (String name : names) {
      cluster.startNode(name);
    }
    for (String name : names) {
      cluster.waitUntilListening(name);
    }
  }
}
