package com.vadelma.vault.consensus.ratis;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Detects that a follower receives no append requests. It counts the ticks of the member's thread
 * instead of time, so a pause of this process does not count against the leader. Thread-safe.
 */
final class LeaderSilenceDetector {
  /** 800 ms at the tick interval of {@code GroupMember}, which is ten heartbeats. */
  static final int TIMEOUT_TICKS = 20;

  private final AtomicInteger activeAppendCount = new AtomicInteger();
  private final AtomicInteger silentTickCount = new AtomicInteger();

  /**
   * Suspends the detection until {@link #finishAppend}, because the leader sends nothing while it
   * waits for this member's fsync.
   */
  void startAppend() {
    activeAppendCount.incrementAndGet();
    silentTickCount.set(0);
  }

  void finishAppend() {
    activeAppendCount.decrementAndGet();
  }

  void recordTick(boolean isLeader) {
    boolean isSilent = !isLeader && activeAppendCount.get() == 0;
    silentTickCount.updateAndGet(count -> isSilent ? Math.min(count + 1, TIMEOUT_TICKS) : 0);
  }

  boolean isLeaderSilent() {
    return silentTickCount.get() == TIMEOUT_TICKS;
  }
}
