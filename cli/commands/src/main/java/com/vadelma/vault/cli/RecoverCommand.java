package com.vadelma.vault.cli;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.gateway.GatewayConversion;
import com.vadelma.vault.gateway.GatewayRecovery;
import com.vadelma.vault.gateway.RestoredShard;
import com.vadelma.vault.gateway.membership.MembershipChange;
import com.vadelma.vault.migration.converter.ConversionOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = {
      "Restore the directory from the providers after the gateways' disks were lost.",
      "Stop all gateways, run this for each of them, then start them. See"
          + " docs/operations/recovery.md."
    })
final class RecoverCommand implements Callable<Integer>, GatewayRecovery.Listener {
  @Parameters(
      arity = "1..*",
      paramLabel = "BUNDLE",
      description = "The bundle directory of each gateway on this machine.")
  private List<Path> bundles = new ArrayList<>();

  @Option(
      names = "--shard",
      paramLabel = "N",
      description = "Restore only this shard; repeatable (default: all).")
  private Set<Integer> shards = new TreeSet<>();

  @Option(
      names = "--replace-state",
      description = "Rename the Raft state that the gateway's disk holds.")
  private boolean replacesState;

  @Option(
      names = "--accept-damage",
      description = "Use an incomplete backup, although deleted records may return.")
  private boolean acceptsDamage;

  @Option(
      names = "--accept-empty-shard",
      description = "Discard all records of a shard of which no backup is readable.")
  private boolean acceptsEmptyShard;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (listGatewayBundles().stream()
            .map(GatewayConfig::load)
            .anyMatch(GatewayConfig::needsConversion)
        && tryConversion()) {
      return ExitCode.OK;
    }
    var options =
        new GatewayRecovery.Options(shards, replacesState, acceptsDamage, acceptsEmptyShard);
    List<GatewayConfig> configs = listGatewayBundles().stream().map(GatewayConfig::load).toList();
    System.err.println("Reading the backups...");
    GatewayRecovery.recoverGateways(configs, options, this);
    System.out.println("Start the gateways once every one of them has been recovered.");
    return ExitCode.OK;
  }

  private List<Path> listGatewayBundles() {
    return bundles.stream()
        .filter(bundle -> GatewayConfig.load(bundle).role() != GatewayConfig.Role.WORKER)
        .toList();
  }

  /** Returns false if only the bundles needed it, so that the shards still need a recovery. */
  private boolean tryConversion() throws IOException, InterruptedException {
    try (var conversion = new GatewayConversion(listGatewayBundles(), new ConversionProgress())) {
      if (conversion.adoptCommittedFormat()) {
        System.err.println(
            "The bundles were older than the cluster's conversion, and are updated. Run 'vadelma"
                + " upgrade finish' afterwards.");
        return false;
      }
      if (!shards.isEmpty() || acceptsEmptyShard) {
        throw new ConfigException(
            "the backup is that of release 0.4.0 or earlier, which is converted as a whole; omit"
                + " --shard and --accept-empty-shard, or recover with that release first");
      }
      if (!replacesState && conversion.hasRaftState()) {
        throw new ConfigException(
            "the data directories have Raft state of release 0.4.0 or earlier; run 'vadelma upgrade"
                + " convert' to keep it, or add --replace-state if it is outdated");
      }
      System.err.println(
          "Converting the backup of an earlier release. Run this on all gateways' machines at the"
              + " same time...");
      conversion.convertCluster(
          new ConversionOptions(
              PadFormat.FULL, ShardSettings.DEFAULT_DUMMY_RATIO, true, acceptsDamage, 0));
    }
    System.out.println(UpgradeCommand.CONVERTED_MESSAGE);
    return true;
  }

  @Override
  public void onMembershipUpdated(String gatewayName, MembershipChange change) {
    System.out.printf(
        "%s: updated membership.json %s; the gateways are %s%n",
        gatewayName, change.describeDifference(), change.next().listGatewayNames());
  }

  @Override
  public void onShardRestored(int shard, RestoredShard restored) {
    String lossWindow;
    if (!restored.damage().isEmpty()) {
      lossWindow = "unknown, because " + String.join("; ", restored.damage());
    } else if (restored.backupTime() == null) {
      lossWindow = "none, because its parent still has its records";
    } else {
      lossWindow =
          "under 1 s of stores acknowledged after " + restored.backupTime() + ", and no delete";
    }
    System.out.printf(
        "shard %d: %d records; loss window: %s%n", shard, restored.recordCount(), lossWindow);
  }
}
