package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import java.util.List;

/** What happens to a {@link ScaledShard} under load while its tasks are measured. */
enum ShardPhase {
  /** No fault. */
  STEADY,
  /** A checkpoint freezes the directory. */
  CHECKPOINT,
  /** One node of each provider in turn restarts with its data intact. */
  RESTART,
  /** A new leader starts with an empty cache and shuffle pool. */
  TAKEOVER,
  /** Two nodes of each provider are lost, and spare nodes take over their extents. */
  REPAIR;

  private static final int MAX_REPAIR_SECONDS = 600;

  /** Runs for {@code seconds} at {@code rate}, and a repair until it is complete. */
  void run(ScaledShard shard, int rate, int seconds) {
    switch (this) {
      case STEADY -> shard.runHospitalLoad(rate, seconds);
      case CHECKPOINT -> {
        shard.captureCheckpoint();
        shard.runHospitalLoad(rate, seconds);
      }
      case RESTART -> {
        for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
          shard.providers.restartNode(listNodes(shard, provider).getLast());
          shard.runHospitalLoad(rate, Math.ceilDiv(seconds, Membership.PROVIDER_COUNT));
        }
      }
      case TAKEOVER -> {
        shard.replaceLeader();
        shard.runHospitalLoad(rate, seconds);
      }
      case REPAIR -> runRepair(shard, rate);
    }
  }

  private static void runRepair(ScaledShard shard, int rate) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      listNodes(shard, provider).subList(0, 2).forEach(shard.providers::loseNode);
    }
    shard.runHospitalLoad(rate, ScaledShard.NODE_REPLACEMENT_SECONDS);
    for (int seconds = 0; shard.getLeaderStatus().repairBacklogExtents() > 0; seconds++) {
      Invariant.REDUNDANCY_RETURNS.check(
          seconds < MAX_REPAIR_SECONDS,
          () -> shard.getLeaderStatus().repairBacklogExtents() + " extents still lack a copy");
      shard.runHospitalLoad(rate, 1);
    }
  }

  private static List<StorageMember> listNodes(ScaledShard shard, int provider) {
    return shard.membership.nodes().stream().filter(node -> node.provider() == provider).toList();
  }
}
