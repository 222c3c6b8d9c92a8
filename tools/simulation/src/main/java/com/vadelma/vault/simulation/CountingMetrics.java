package com.vadelma.vault.simulation;

import com.vadelma.vault.shard.api.ShardMetrics;

/** Sums the counters of all simulated gateways. */
final class CountingMetrics implements ShardMetrics {
  private final long[] counts = new long[Counter.values().length];
  private long badShareCount;

  @Override
  public void addCount(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  @Override
  public void recordBadShare(String nodeName) {
    badShareCount++;
  }

  long getBadShareCount() {
    return badShareCount;
  }

  long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }
}
