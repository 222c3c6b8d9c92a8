package com.vadelma.vault.consensus.comparison;

/**
 * A gateway's use of its machine.
 *
 * @param spareCores the idle cores among those that the process may use
 * @param coresPerShard the process's CPU use divided by the shards that it leads
 * @param hasSpareHeap whether its heap has room for another replica
 */
public record Capacity(double spareCores, double coresPerShard, boolean hasSpareHeap) {
  public static final Capacity UNKNOWN = new Capacity(0, 0, false);

  private static final double MIN_SPARE_RATIO = 1.25;

  boolean canTakeShardOf(Capacity leader) {
    return spareCores > MIN_SPARE_RATIO * leader.coresPerShard;
  }
}
