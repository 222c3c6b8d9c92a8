package com.vadelma.vault.consensus.ratis;

import java.time.Duration;
import java.util.List;

/**
 * Staggers the large checkpoints of a group. They become due at all members together, and a commit
 * is slow only if a majority of the disks is busy. So each member has a recurring time slot, and
 * starts only near its beginning. The slots follow the wall clock, whose errors cost only latency.
 */
final class CheckpointSchedule {
  private static final long SLOT_MILLIS = 15_000;
  private static final long START_WINDOW_MILLIS = 3000;
  private static final long MIN_STAGGERED_BYTES = 16 << 20;

  /**
   * A restart replays the log since the checkpoint, which takes about 30 times as long per byte as
   * loading a checkpoint; see journal/takeover.md.
   */
  private static final int MAX_CHECKPOINT_BYTES_PER_LOG_BYTE = 8;

  private CheckpointSchedule() {}

  /** Returns the growth of the log after which a checkpoint is due. */
  static long computeDueBytes(long intervalBytes, long checkpointBytes) {
    return Math.max(intervalBytes, checkpointBytes / MAX_CHECKPOINT_BYTES_PER_LOG_BYTE);
  }

  /**
   * Returns whether {@code member} may start a checkpoint of about {@code checkpointBytes} now.
   *
   * @param maxDelay no start is delayed if a cycle of the slots is longer than this
   */
  static boolean allowsStart(
      List<String> members,
      String member,
      long checkpointBytes,
      Duration maxDelay,
      long nowMillis) {
    long cycleMillis = members.size() * SLOT_MILLIS;
    int memberIndex = members.indexOf(member);
    return checkpointBytes < MIN_STAGGERED_BYTES
        || memberIndex < 0
        || cycleMillis > maxDelay.toMillis()
        || Math.floorMod(nowMillis - memberIndex * SLOT_MILLIS, cycleMillis) < START_WINDOW_MILLIS;
  }
}
