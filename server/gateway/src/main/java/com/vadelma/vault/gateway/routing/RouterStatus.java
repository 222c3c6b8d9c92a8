package com.vadelma.vault.gateway.routing;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What one router knows of the cluster.
 *
 * @param leaders the known leaders, by shard
 * @param transferringShards the shards whose operations wait for a planned transfer
 * @param relayedGateways the gateways that it reaches only through another one
 * @param unroutableGateways the gateways that it reaches neither directly nor through another one
 * @param incompatibleGateways the gateways whose release uses another format version
 */
public record RouterStatus(
    Map<Integer, LeaderClaim> leaders,
    Set<Integer> transferringShards,
    List<String> relayedGateways,
    List<String> unroutableGateways,
    List<String> incompatibleGateways) {

  /**
   * Returns why no leader serves {@code shard} now; empty if one does, or its parent still does.
   */
  public String describeProblem(int shard) {
    if (transferringShards.contains(shard)) {
      return LeaderClaim.TRANSFER;
    }
    LeaderClaim leader = leaders.get(shard);
    if (leader == null) {
      return "no leader";
    }
    return leader.isInactive() ? "" : leader.problem();
  }

  /** Returns whether an operation on {@code shard} is served, at once or after a transfer. */
  public boolean acceptsOperations(int shard) {
    return transferringShards.contains(shard) || describeProblem(shard).isEmpty();
  }

  /** Returns whether some shard accepts operations. An inactive child gets none of its own. */
  public boolean isAnyShardServed(int shardCount) {
    return IntStream.range(0, shardCount)
        .filter(shard -> !leaders.containsKey(shard) || !leaders.get(shard).isInactive())
        .anyMatch(this::acceptsOperations);
  }
}
