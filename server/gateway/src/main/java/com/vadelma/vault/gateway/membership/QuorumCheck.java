package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.membership.ClusterReport.GatewayReport;
import com.vadelma.vault.gateway.membership.ClusterReport.ShardReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Finds the majorities that would be lost with some of the gateways. */
record QuorumCheck(Membership membership, List<GatewayReport> gateways, List<ShardReport> shards) {
  /** Covers the documents, and the shards that have a member among {@code lostNames}. */
  List<String> listObstacles(List<String> lostNames) {
    var obstacles = new ArrayList<String>();
    List<String> voters = membership.listVoterNames();
    long remainingVoterCount =
        gateways.stream()
            .filter(GatewayReport::reachable)
            .map(GatewayReport::name)
            .filter(name -> voters.contains(name) && !lostNames.contains(name))
            .count();
    if (2 * remainingVoterCount <= voters.size()) {
      obstacles.add(
          "only %d of %d gateways would remain".formatted(remainingVoterCount, voters.size()));
    }
    for (ShardReport shard : shards) {
      long remainingCount =
          shard.currentMembers().stream().filter(member -> !lostNames.contains(member)).count();
      if (!Collections.disjoint(shard.members(), lostNames)
          && 2 * remainingCount <= shard.members().size()) {
        obstacles.add(
            "shard %d would keep %d of %d replicas up to date"
                .formatted(shard.shard(), remainingCount, shard.members().size()));
      }
    }
    return obstacles;
  }
}
