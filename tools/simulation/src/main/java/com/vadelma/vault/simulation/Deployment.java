package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Where the nodes of a {@link Scenario} run, and what they hold at first.
 *
 * @param machineCount the machines over which each provider's nodes are spread
 * @param providerDelayMillis by provider, what its distance adds to each round trip of a gateway
 * @param hasOldExtents whether the first records are flushed to extents of release 0.1.0
 */
record Deployment(int machineCount, List<Long> providerDelayMillis, boolean hasOldExtents) {
  private static final int MAX_DELAY_MILLIS = 60;

  static Deployment drawDeployment(Scenario scenario, RandomGenerator random) {
    int nodeCount = scenario.nodesPerProvider();
    return new Deployment(
        random.nextBoolean() ? nodeCount : random.nextInt(1, nodeCount),
        LongStream.generate(() -> random.nextInt(4) == 0 ? random.nextLong(MAX_DELAY_MILLIS) : 0)
            .limit(Membership.PROVIDER_COUNT)
            .boxed()
            .toList(),
        // The shard can write the first format only in whole copies.
        scenario.settings().dataPieces() == 1 && random.nextInt(3) == 0);
  }

  /** Call before the nodes of {@code cluster} start. */
  void configureCluster(SimulatedCluster cluster) {
    cluster.limitMachineCount(machineCount);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      cluster.network.setProviderDelay(
          provider, MILLISECONDS.toNanos(providerDelayMillis.get(provider)));
    }
    cluster.hasOldExtents = hasOldExtents;
    cluster.log.setOpensOldExtents(hasOldExtents);
  }
}
