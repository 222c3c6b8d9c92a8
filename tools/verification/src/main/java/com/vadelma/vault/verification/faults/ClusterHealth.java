package com.vadelma.vault.verification.faults;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.shard.api.ShardStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads from the gateways' status whether service and redundancy are complete. */
final class ClusterHealth {
  private ClusterHealth() {}

  /** Returns what is missing; empty if every shard is served and has all its copies. */
  static List<String> findProblems(VaultClient client) {
    List<String> problems = new ArrayList<>();
    Set<Integer> ledShards = new HashSet<>();
    int shardCount = 0;
    for (int index = 0; index < client.getGatewayUrls().size(); index++) {
      ApiResponse response;
      try {
        response = client.send(index, ApiRequest.of("GET", "/v1/status"));
      } catch (VaultException e) {
        return List.of("gateway " + index + ": " + e.getMessage());
      }
      if (response.getStatus() != 200) {
        return List.of("gateway " + index + ": " + response.describeProblem());
      }
      GatewayStatus status = Json.MAPPER.convertValue(response.parseJson(), GatewayStatus.class);
      shardCount = status.shardCount();
      status.problems().forEach(problem -> problems.add(status.name() + ": " + problem));
      for (GroupStatus group : status.raft()) {
        if (group.leader() == null || group.role() == GroupStatus.Role.WAITING) {
          problems.add(status.name() + ": " + group);
        }
      }
      for (ShardStatus shard : status.shards()) {
        ShardStatus.LeaderStatus leader = shard.leader();
        if (leader != null
            && ledShards.add(shard.shard())
            && (!leader.servesFetches()
                || leader.repairBacklogExtents() > 0
                || leader.backupBacklogExtents() > 0
                || shard.quarantinedPages() > 0
                || !leader.nodes().stream().allMatch(ShardStatus.NodeStatus::reachable))) {
          problems.add(status.name() + ": " + shard);
        }
      }
    }
    if (ledShards.size() < shardCount) {
      problems.add("only shards " + ledShards + " have a leader");
    }
    return problems;
  }
}
