package com.vadelma.vault.cli;

import com.vadelma.vault.cli.UpgradeCheck.Finding;
import com.vadelma.vault.cli.UpgradeCheck.Kind;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.ShardCreation;
import com.vadelma.vault.engine.refresh.GrowthLimit;
import com.vadelma.vault.gateway.StorageSurvey;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ShardReport;
import com.vadelma.vault.gateway.membership.NodeProbe;
import com.vadelma.vault.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds what the conversion of a running paged cluster needs. Only reads. */
final class ConversionCheck {
  /** A record's id, media type and tag, and the unused half of its last block. */
  private static final int RECORD_OVERHEAD_BYTES = 60 + StoredArray.SHARE_BYTES / 2;

  /** The eviction period of a cache of 5%, as a fraction of the blocks. */
  private static final double PERIOD_FRACTION = 0.03;

  /** The eviction period of the least default cache, which a small shard may have to itself. */
  private static final int MIN_CACHE_PERIOD = 160_000;

  /** What the providers write for one block, before parity; see docs/operations/conversion.md. */
  private static final int WRITTEN_BYTES_PER_BLOCK = 48_000;

  private static final double REFERENCE_BYTES_PER_SECOND = 1e9;

  private final Deployment deployment;
  private final ClusterReport report;
  private final ShardSettings settings;
  private final List<Finding> findings = new ArrayList<>();

  ConversionCheck(Deployment deployment, ClusterReport report, SettingsOverrides overrides) {
    this.deployment = deployment;
    this.report = report;
    settings = overrides.toSettings();
  }

  List<Finding> listFindings() {
    if (!report.splitSteps().isEmpty()) {
      addFinding(Kind.BEFORE, "let the split finish: " + String.join("; ", report.splitSteps()));
    }
    for (ShardReport shard : report.shards()) {
      if (countBlocks(shard) > ShardCreation.MAX_ADMITTED_BLOCKS) {
        addFinding(
            Kind.BEFORE,
            "split shard %d, which is too large for the new format".formatted(shard.shard()));
      }
      if (shard.quarantinedPages() > 0) {
        addFinding(
            Kind.BEFORE,
            "store or delete the records of shard %d that 'vadelma unreadable' lists, or convert with --accept-unreadable"
                .formatted(shard.shard()));
      }
    }
    checkSpace();
    long blockCount = report.shards().stream().mapToLong(ConversionCheck::countBlocks).sum();
    double writtenBytes = (double) blockCount * WRITTEN_BYTES_PER_BLOCK;
    addFinding(
        Kind.UPGRADE,
        "stop all gateways, switch the provider nodes, and run 'vadelma upgrade convert'. It writes about %.1f GB before parity, which takes %d min if the cluster sustains 1 GB/s"
            .formatted(
                writtenBytes / 1e9,
                (long) Math.ceil(writtenBytes / REFERENCE_BYTES_PER_SECOND / 60)));
    return findings;
  }

  private static int countBlocks(ShardReport shard) {
    long byteCount = shard.liveBytes() + RECORD_OVERHEAD_BYTES * shard.recordCount();
    return (int) Math.min(Integer.MAX_VALUE, byteCount / StoredArray.SHARE_BYTES);
  }

  /** Releases before 0.4.0 report no sizes, so this asks the nodes. */
  private void checkSpace() {
    Membership membership = report.membership();
    Map<String, NodeProbe.Result> probes =
        StorageSurvey.probeNodes(
            GatewayConfig.load(deployment.getBundleDirectory(report.gateways().getFirst().name())),
            membership.nodes().stream().filter(n -> n.kind() == StorageKind.NATIVE).toList());
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      List<StorageMember> nodes = membership.listActiveNodes(provider);
      Redundancy redundancy = Redundancy.forStripes(nodes);
      double neededBytes = estimateBytes(provider) * redundancy.nodeCount() / redundancy.width();
      addFinding(
          Kind.NOTE,
          "provider %d needs %d MiB for the new format, beside the old one"
              .formatted(provider, (long) neededBytes >> 20));
      for (StorageMember node : nodes) {
        NodeProbe.Result probe = probes.get(node.name());
        if (probe != null && probe.state() != null) {
          checkNodeSpace(node, probe.state(), neededBytes / nodes.size());
        }
      }
    }
  }

  private double estimateBytes(int provider) {
    double byteCount = 0;
    for (ShardReport shard : report.shards()) {
      int blockCount = countBlocks(shard);
      var format = ShardCreation.createFormat(shard.shard(), settings, report.membership(), 0);
      byteCount +=
          GrowthLimit.estimateBytes(
              format,
              provider == format.closingProvider(),
              blockCount,
              (int)
                  Math.min(
                      blockCount / 10.0, Math.max(PERIOD_FRACTION * blockCount, MIN_CACHE_PERIOD)));
    }
    return byteCount;
  }

  private void checkNodeSpace(StorageMember node, Response.NodeState state, double neededBytes) {
    double capacityBytes = (state.usedBytes() + neededBytes) / GrowthLimit.MAX_USED_FRACTION;
    long missingMib = (long) (capacityBytes - state.usedBytes() - state.spareBytes()) >> 20;
    // A node of release 0.1.0 reports neither size.
    if (missingMib > 0 && state.usedBytes() + state.spareBytes() > 0) {
      addFinding(
          Kind.BEFORE,
          "add %d MiB to node %s for the conversion".formatted(missingMib, node.name()));
    }
  }

  private void addFinding(Kind kind, String text) {
    findings.add(new Finding(kind, text));
  }
}
