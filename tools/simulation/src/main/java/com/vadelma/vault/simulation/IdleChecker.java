package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/**
 * Checks invariant 12: whatever some nodes do, a shard without requests stops writing to the
 * others, and their disk use stays bounded.
 */
public final class IdleChecker {
  /** A leader's budget is in bytes, and a lying node can make it spend a few KB a second. */
  private static final int TIMEOUT_SECONDS = 3600;

  private static final int QUIET_SECONDS = 30;

  private final ShardCluster<?> cluster;
  private final List<SimulatedStorageNode> healthyNodes;

  public IdleChecker(ShardCluster<?> cluster, List<SimulatedStorageNode> healthyNodes) {
    this.cluster = cluster;
    this.healthyNodes = healthyNodes;
  }

  /** Runs until no healthy node has received a put for {@link #QUIET_SECONDS}. */
  public void waitUntilWritesStop(long maxBytesPerNode) {
    int quietSeconds = 0;
    for (int seconds = 0; quietSeconds < QUIET_SECONDS; seconds++) {
      long previousBytes = sumPutBytes();
      cluster.events.runFor(SECONDS.toNanos(1));
      long putBytes = sumPutBytes() - previousBytes;
      quietSeconds = putBytes == 0 ? quietSeconds + 1 : 0;
      checkDiskUse(maxBytesPerNode);
      Invariant.WRITES_STOP.check(
          quietSeconds > 0 || seconds < TIMEOUT_SECONDS,
          () ->
              putBytes
                  + " bytes are put in one second, "
                  + TIMEOUT_SECONDS
                  + " s after the last request");
    }
  }

  private void checkDiskUse(long maxBytesPerNode) {
    for (SimulatedStorageNode node : healthyNodes) {
      long shareBytes = node.getShareBytes();
      Invariant.DISK_USE_IS_BOUNDED.check(
          shareBytes <= maxBytesPerNode,
          () ->
              node.getName() + " stores " + shareBytes + " bytes; the limit is " + maxBytesPerNode);
    }
  }

  private long sumPutBytes() {
    return healthyNodes.stream().mapToLong(SimulatedStorageNode::getPutBytes).sum();
  }
}
