package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings.Engine;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import java.util.List;
import java.util.Optional;

/** Refuses the operations that the cluster's engine lacks, before they change anything. */
public final class EngineLimits {
  private final boolean isOblivious;

  public EngineLimits(GatewayConfig config) {
    isOblivious = config.shardSettings().engine() == Engine.OBLIVIOUS;
  }

  void checkSplit() {
    if (isOblivious) {
      throw new ProblemException(
          Problem.CONFLICT, "The split is refused: the oblivious engine cannot split a shard.");
    }
  }

  /** A drain would never end, since nothing moves the arrays of a shard without requests. */
  List<String> listDrainObstacles(Membership target) {
    return target.nodes().stream()
        .filter(node -> isOblivious && node.draining())
        .map(StorageMember::name)
        .map(name -> "the oblivious engine cannot drain a storage node; keep " + name + " active")
        .toList();
  }

  /** Returns why no erasure will ever be confirmed, if that is so. */
  Optional<String> findErasureObstacle() {
    return isOblivious
        ? Optional.of("the oblivious engine neither enforces nor confirms the erasure deadline")
        : Optional.empty();
  }
}
