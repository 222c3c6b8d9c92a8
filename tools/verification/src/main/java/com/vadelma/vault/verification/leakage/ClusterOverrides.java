package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.deployment.LocalClusterOptions;
import com.vadelma.vault.deployment.SettingsOverrides;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The command-line options that make a suite's clusters differ from their defaults. */
public final class ClusterOverrides {
  private static final int PORTS_PER_CLUSTER = 100;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      showDefaultValue = Visibility.NEVER,
      description = "A key of the topology's [settings] table, such as round_delay_micros=3000.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--nodes-per-provider",
      paramLabel = "N",
      description = "The layout follows from it (default: 6).")
  private @Nullable Integer nodesPerProvider;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of 100 ports for each parallel cluster (default: free ports).")
  private @Nullable Integer basePort;

  private final Map<Thread, Integer> basePortsByThread = new HashMap<>();

  /** Throws ConfigException for an unknown key or a value out of range. */
  SettingsOverrides getSettings() {
    try {
      var overrides = new SettingsOverrides(settings);
      overrides.toSettings();
      return overrides;
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--set: " + e.getMessage(), e);
    }
  }

  /** Changes the options of the one cluster that the calling thread runs at a time. */
  public synchronized LocalClusterOptions applyTo(LocalClusterOptions options) {
    if (basePort != null) {
      basePortsByThread.putIfAbsent(
          Thread.currentThread(), basePort + PORTS_PER_CLUSTER * basePortsByThread.size());
    }
    if (nodesPerProvider != null) {
      options.setNodesPerProvider(nodesPerProvider);
    }
    return options
        .overrideSettings(getSettings())
        .setBasePort(basePortsByThread.get(Thread.currentThread()));
  }
}
