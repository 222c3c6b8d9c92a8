package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.shard.core.LeaderContext;
import io.github.bucket4j.Bucket;
import io.github.bucket4j.TimeMeter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits one kind of work that a node's reports cause, with a token bucket for each node. The
 * leader cannot tell a false report of a restart, a loss or a forgery from a true one.
 */
public final class NodeRateLimit {
  private final int burstCount;
  private final Duration period;
  private final TimeMeter clock;
  private final Map<StorageNode, Bucket> buckets = new HashMap<>();

  /** Allows each node {@code burstCount} events at once, and then one per {@code period}. */
  public NodeRateLimit(LeaderContext context, int burstCount, Duration period) {
    this.burstCount = burstCount;
    this.period = period;
    long originNanos = context.nanoTime();
    clock =
        new TimeMeter() {
          @Override
          public long currentTimeNanos() {
            return context.nanoTime() - originNanos;
          }

          @Override
          public boolean isWallClockBased() {
            return false;
          }
        };
  }

  /** Counts one event for {@code node}, or returns false if it would exceed the limit. */
  public boolean tryCountEvent(StorageNode node) {
    return buckets.computeIfAbsent(node, _ -> createBucket()).tryConsume(1);
  }

  private Bucket createBucket() {
    return Bucket.builder()
        .addLimit(limit -> limit.capacity(burstCount).refillGreedy(1, period))
        .withCustomTimePrecision(clock)
        .build();
  }
}
