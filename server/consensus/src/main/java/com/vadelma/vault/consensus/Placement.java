package com.vadelma.vault.consensus;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Assigns shards to gateways round-robin, which spreads both replicas and leaders evenly.
 *
 * <p>The gateways beyond the number of shards are <em>standbys</em>. Each shard gets one as a
 * member, so that the loss of its leader does not give another gateway two shards to lead.
 *
 * <p>If the gateways have zones, {@link ZonePlacement} chooses the followers.
 */
public final class Placement {
  /**
   * A standby hosts at most this multiple of the replicas that the other gateways are sized for.
   */
  static final int MAX_STANDBY_LOAD = 2;

  private Placement() {}

  /**
   * Returns the names of the gateways that should host {@code shard}, the preferred leader first.
   * Draining gateways are used only if fewer than {@code replicaCount} others exist.
   */
  public static List<String> selectMembers(
      Membership membership, int shard, int shardCount, int replicaCount) {
    List<String> members = new ArrayList<>(listGateways(membership, false));
    if (membership.getZoneLayout().hasZones() && members.size() >= replicaCount) {
      return ZonePlacement.selectMembers(membership.gateways(), shard, shardCount, replicaCount);
    }
    List<String> standbys = listStandbys(membership, shardCount);
    members.removeAll(standbys);
    Collections.rotate(members, -shard);
    if (shard < standbys.size() * MAX_STANDBY_LOAD * replicaCount) {
      members.add(1, standbys.get(shard % standbys.size()));
    }
    members.addAll(standbys);
    members.addAll(listGateways(membership, true));
    return members.stream().distinct().limit(replicaCount).toList();
  }

  static List<String> listStandbys(Membership membership, int shardCount) {
    return listGateways(membership, false).stream().skip(shardCount).toList();
  }

  private static List<String> listGateways(Membership membership, boolean isDraining) {
    return membership.gateways().stream()
        .filter(gateway -> gateway.draining() == isDraining)
        .map(GatewayMember::name)
        .toList();
  }
}
