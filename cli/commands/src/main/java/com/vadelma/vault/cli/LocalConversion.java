package com.vadelma.vault.cli;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.Engine;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.gateway.GatewayConversion;
import com.vadelma.vault.migration.converter.ConversionOptions;
import com.vadelma.vault.migration.converter.GatewayFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;

/** Converts a local cluster of the paged engine before {@code cluster start} opens it. */
final class LocalConversion {
  private LocalConversion() {}

  /**
   * Converts the cluster if that is requested or partly committed, and otherwise deletes what an
   * interrupted conversion has written. Both leave the gateways stopped.
   *
   * @param options those of the command, to which this adds the settings that both engines take
   */
  static void convertIfRequested(
      Path directory,
      LocalClusterOptions options,
      SettingsOverrides overrides,
      ConversionFlags flags)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.attach(directory, options);
    Deployment deployment = cluster.getDeployment();
    if (deployment.readEngine() != Engine.PAGED) {
      return;
    }
    List<Path> bundles =
        cluster.getGatewayNames().stream().map(deployment::getBundleDirectory).toList();
    // A bundle may be missing until the cluster is opened, so this reads none.
    List<Path> disks = cluster.getGatewayNames().stream().map(cluster::getDataDirectory).toList();
    boolean converts = isRequested(overrides) || disks.stream().anyMatch(GatewayFiles::hasPlan);
    if (!converts && disks.stream().noneMatch(GatewayFiles::hasUnfinishedAttempt)) {
      return;
    }
    ConversionOptions conversionOptions = flags.createOptions(overrides);
    var commonSettings = new TreeMap<String, Object>(overrides.values());
    commonSettings.keySet().removeAll(ShardSettings.ENGINE_KEYS);
    System.err.println(
        converts
            ? "Converting the cluster to the oblivious engine..."
            : "Deleting the data of an interrupted conversion...");
    // Only the earlier release can finish a split, and it refuses a directory that this one has
    // opened.
    if (converts) {
      GatewayConversion.checkNoSplit(bundles);
    }
    cluster.stopAll();
    if (converts) {
      GatewayConversion.checkNoSplit(bundles);
    }
    options.overrideSettings(new SettingsOverrides(commonSettings));
    startProviders(LocalCluster.open(directory, options));
    try (var conversion = new GatewayConversion(bundles, new ConversionProgress())) {
      if (converts) {
        conversion.convertCluster(conversionOptions);
        deployment.recordConversion(GatewayConfig.load(bundles.getFirst()));
        ConversionProgress.printPagedSettings(deployment);
      } else {
        conversion.abortConversion();
      }
    }
  }

  /** Once the paged engine is gone, every paged cluster must be converted: return true. */
  static boolean isRequested(SettingsOverrides overrides) {
    return overrides.values().get("engine") == Engine.OBLIVIOUS;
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
