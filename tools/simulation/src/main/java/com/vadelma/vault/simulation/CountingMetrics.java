package com.vadelma.vault.simulation;

import com.vadelma.vault.shard.api.ShardMetrics;

/** Sums the counters of all simulated gateways. */
final class CountingMetrics implements ShardMetrics {
  private final long[] counts = new long[Counter.values().length];

  @Override
  public void addCount(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }
}
