package com.vadelma.vault.consensus;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Assigns shards to gateways round-robin, which spreads both replicas and leaders evenly. */
public final class Placement {
  private Placement() {}

  /**
   * Returns the names of the gateways that should host {@code shard}, the preferred leader first.
   * Draining gateways are used only if fewer than {@code replicaCount} others exist.
   */
  public static List<String> selectMembers(Membership membership, int shard, int replicaCount) {
    List<String> active = new ArrayList<>();
    List<String> draining = new ArrayList<>();
    for (GatewayMember gateway : membership.gateways()) {
      (gateway.draining() ? draining : active).add(gateway.name());
    }
    Collections.rotate(active, -shard);
    active.addAll(draining);
    return List.copyOf(active.subList(0, Math.min(replicaCount, active.size())));
  }
}
