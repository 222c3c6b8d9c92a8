package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.ShardSettings.Engine;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;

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
}
