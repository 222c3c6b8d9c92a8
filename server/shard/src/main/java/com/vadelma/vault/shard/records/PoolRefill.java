package com.vadelma.vault.shard.records;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Orders the retired pages that a new leader reads again to refill the shuffle pool. It keeps more
 * of them in flight while they arrive quickly, and one batch on a congested link, which it shares
 * with clients.
 *
 * <p>The order is random and ignores fetches. A page that went first because a fetch waits for it
 * would be seen as a real read, and the order of retirement would show which reads were staggered.
 */
final class PoolRefill {
  static final int MIN_BATCH_PAGES = 64;
  private static final int MAX_PAGES_IN_FLIGHT = 768;

  /**
   * The latency at which the pages in flight neither grow nor shrink. It is below the hedge delay.
   */
  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

  private record SentRead(long sentNanos, int pagesInFlight) {}

  /** For each page that has not been read, the number of pages that were retired after it. */
  private final Long2IntMap ages = new Long2IntOpenHashMap();

  private final LongArrayList remainingSlots;
  private final Long2ObjectMap<SentRead> readsBySlot = new Long2ObjectOpenHashMap<>();
  private int limitPages = MIN_BATCH_PAGES;

  PoolRefill(long[] retiredSlots, RandomGenerator random) {
    for (long slot : retiredSlots) {
      ages.put(slot, retiredSlots.length - 1 - ages.size());
    }
    remainingSlots = new LongArrayList(retiredSlots);
    Collections.shuffle(remainingSlots, random);
  }

  boolean isFinished() {
    return ages.isEmpty();
  }

  boolean isPending(long slot) {
    return ages.containsKey(slot);
  }

  /** Returns how many pages earlier leaders retired after {@code slot}; 0 unless it is pending. */
  int getAge(long slot) {
    return ages.get(slot);
  }

  boolean isBatchDue() {
    return !remainingSlots.isEmpty()
        && readsBySlot.size() + Math.max(MIN_BATCH_PAGES, limitPages / 4) <= limitPages;
  }

  /** Returns the batch that is due, or no page. Call {@link #onReadEnded} for each of its pages. */
  LongList takeBatch(long nowNanos) {
    if (!isBatchDue()) {
      return LongList.of();
    }
    var batch = new LongArrayList();
    while (readsBySlot.size() < limitPages && !remainingSlots.isEmpty()) {
      batch.add(remainingSlots.popLong());
      readsBySlot.put(batch.topLong(), new SentRead(nowNanos, limitPages));
    }
    return batch;
  }

  void onReadEnded(long slot, long nowNanos) {
    SentRead read = readsBySlot.remove(slot);
    if (read != null) {
      ages.remove(slot);
      // The lower bound lets the pages in flight at most double in one round trip.
      long latencyNanos = Math.max(nowNanos - read.sentNanos(), TARGET_LATENCY_NANOS / 2);
      limitPages =
          Math.clamp(
              read.pagesInFlight() * TARGET_LATENCY_NANOS / latencyNanos,
              MIN_BATCH_PAGES,
              MAX_PAGES_IN_FLIGHT);
    }
  }
}
