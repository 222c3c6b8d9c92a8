package com.vadelma.vault.shard.store.pages;

import java.util.concurrent.TimeUnit;

/**
 * Limits the slots of flushes and log pads in flight to what the shard writes in one interval. On a
 * saturated link a larger window only lengthens the queue in which the backup and the log also
 * wait.
 */
final class WriteWindow {
  private static final int MIN_SLOTS = 64;
  private static final int MAX_SLOTS = 1024;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private int limitSlots = MAX_SLOTS;
  private long intervalStartNanos;
  private int slotsInFlight;
  private boolean wasFull;

  /** The slots that were in flight at the start of the interval, or were sent since. */
  private int intervalSlots;

  /** The slots that were in flight at the start of the interval. */
  private int initialSlots;

  WriteWindow(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  int getLimitSlots() {
    return limitSlots;
  }

  boolean isReduced() {
    return limitSlots < MAX_SLOTS;
  }

  void recordSentSlots(int slotCount) {
    intervalSlots += slotCount;
    slotsInFlight += slotCount;
  }

  void recordAnsweredSlots(int slotCount) {
    slotsInFlight -= slotCount;
  }

  /**
   * Returns whether a batch may be sent, and adjusts the limit. It ignores the batch's size, so
   * that small batches cannot starve a large one.
   */
  boolean admitsBatch(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      long finishedSlots = (intervalSlots - slotsInFlight) * INTERVAL_NANOS / elapsedNanos;
      long targetSlots = wasFull ? finishedSlots : 2L * limitSlots;
      // A batch that outlasts an interval shows a long queue, even if other traffic has caused it.
      boolean isOverdue = intervalSlots - slotsInFlight < initialSlots;
      limitSlots =
          Math.clamp(
              isOverdue ? finishedSlots / 2 : (limitSlots + targetSlots) / 2, MIN_SLOTS, MAX_SLOTS);
      initialSlots = slotsInFlight;
      intervalStartNanos = nowNanos;
      intervalSlots = slotsInFlight;
      wasFull = false;
    }
    boolean isFull = slotsInFlight >= limitSlots;
    wasFull |= isFull;
    return !isFull;
  }
}
