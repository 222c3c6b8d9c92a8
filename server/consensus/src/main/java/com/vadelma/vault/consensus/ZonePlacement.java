package com.vadelma.vault.consensus;

import com.vadelma.vault.common.Membership.GatewayMember;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Placement} of gateways that have zones. The leaders are those that they would be
 * without zones. Each follower comes from a zone that has the fewest members of its group, and is
 * the gateway there that follows the fewest shards.
 *
 * <p>A shard's members depend only on the earlier shards, so a split of a cluster without standbys
 * moves no replica.
 */
final class ZonePlacement {
  /** Each gateway asks for all shards many times a second, and the input rarely changes. */
  private static volatile @Nullable ZonePlacement lastPlacement;

  private final List<GatewayMember> gateways;
  private final int shardCount;
  private final int replicaCount;

  /** The gateways that are not draining. Those from {@link #leaderCount} on are standbys. */
  private final List<GatewayMember> active;

  private final int leaderCount;
  private final int[] followedShardCounts;
  private final List<List<String>> membersByShard = new ArrayList<>();

  private ZonePlacement(List<GatewayMember> gateways, int shardCount, int replicaCount) {
    this.gateways = List.copyOf(gateways);
    this.shardCount = shardCount;
    this.replicaCount = replicaCount;
    active = gateways.stream().filter(gateway -> !gateway.draining()).toList();
    leaderCount = Math.min(shardCount, active.size());
    followedShardCounts = new int[active.size()];
  }

  /** At least {@code replicaCount} of {@code gateways} must not be draining. */
  static List<String> selectMembers(
      List<GatewayMember> gateways, int shard, int shardCount, int replicaCount) {
    ZonePlacement placement = lastPlacement;
    if (placement == null
        || placement.shardCount != shardCount
        || placement.replicaCount != replicaCount
        || !placement.gateways.equals(gateways)) {
      placement = new ZonePlacement(gateways, shardCount, replicaCount);
      lastPlacement = placement;
    }
    return placement.getMembers(shard);
  }

  private synchronized List<String> getMembers(int shard) {
    while (membersByShard.size() <= shard) {
      membersByShard.add(placeGroup(membersByShard.size() % leaderCount));
    }
    return membersByShard.get(shard);
  }

  private List<String> placeGroup(int leader) {
    List<Integer> group = new ArrayList<>(List.of(leader));
    // A standby in the leader's zone would be lost with it.
    addFollower(
        group,
        index ->
            index >= leaderCount
                && countZoneMembers(group, index) == 0
                && followedShardCounts[index] < Placement.MAX_STANDBY_LOAD * replicaCount);
    while (group.size() < replicaCount) {
      addFollower(group, index -> !group.contains(index));
    }
    return group.stream().map(index -> active.get(index).name()).toList();
  }

  /** Adds the best of the gateways that pass {@code isCandidate}, if there is one. */
  private void addFollower(List<Integer> group, IntPredicate isCandidate) {
    IntStream.range(0, active.size())
        .map(offset -> (group.getFirst() + offset) % active.size())
        .filter(isCandidate)
        .boxed()
        .min(
            Comparator.<Integer>comparingLong(index -> countZoneMembers(group, index))
                .thenComparing(index -> index >= leaderCount)
                .thenComparingInt(index -> followedShardCounts[index]))
        .ifPresent(
            index -> {
              group.add(index);
              followedShardCounts[index]++;
            });
  }

  private long countZoneMembers(List<Integer> group, int index) {
    String zone = active.get(index).zone();
    return group.stream().filter(member -> Objects.equals(active.get(member).zone(), zone)).count();
  }
}
