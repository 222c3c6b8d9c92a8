package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Request.Put.Stream;
import java.time.Duration;

/**
 * The times at which a node commits the puts that no client waits for: once per interval and
 * stream.
 *
 * <p>A flush reaches all nodes at once. If they share a disk and commit at once, each sync of the
 * write-ahead log and the Raft log waits behind megabytes. So each node and stream has its own
 * phase. A node with its own disk gains nothing, and uses {@link #IMMEDIATE}. See
 * journal/shared-disk.md.
 *
 * @param interval the time between two commits of a stream, or zero for no delay
 * @param port selects the phases. Processes on one machine share the monotonic clock.
 */
public record CommitSchedule(Duration interval, int port) {
  static final CommitSchedule IMMEDIATE = new CommitSchedule(Duration.ZERO, 0);

  /** The fractional parts of any run of consecutive multiples are spread evenly from 0 to 1. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  /** Returns the time from {@code nowNanos} until {@code stream} may commit. */
  long computeDelayNanos(Stream stream, long nowNanos) {
    if (!interval.isPositive() || !stream.isBulk()) {
      return 0;
    }
    int phaseIndex = 2 * port + (stream == Stream.LOG_PADS ? 1 : 0);
    long phaseNanos = (long) (phaseIndex * GOLDEN_RATIO % 1 * interval.toNanos());
    return Math.floorMod(phaseNanos - nowNanos, interval.toNanos());
  }
}
