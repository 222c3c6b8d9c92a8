package com.vadelma.vault.cli;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.migration.converter.ConversionOptions;
import picocli.CommandLine.Option;

/** The options that let a conversion lose data. */
final class ConversionFlags {
  @Option(
      names = "--from-backup",
      description =
          "Convert a shard from its backup if the gateways' disks are lost or old. The stores of"
              + " its last second may be missing.")
  private boolean allowsBackup;

  @Option(
      names = "--accept-damage",
      description = "Convert from an incomplete backup, although deleted records may return.")
  private boolean acceptsDamage;

  @Option(
      names = "--accept-unreadable",
      paramLabel = "COUNT",
      description = "Let a conversion leave this many records of a shard unreadable for good.")
  private long maxUnreadableCount;

  ConversionOptions createOptions(SettingsOverrides overrides) {
    if (maxUnreadableCount < 0) {
      throw new ConfigException(
          "--accept-unreadable is " + maxUnreadableCount + "; give a count of 0 or more");
    }
    ShardSettings settings = overrides.toSettings();
    return new ConversionOptions(
        settings.padFormat(),
        settings.dummyRatio(),
        allowsBackup,
        acceptsDamage,
        maxUnreadableCount);
  }
}
