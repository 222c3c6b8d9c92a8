package com.vadelma.vault.shard.records;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.random.RandomGenerator;

/**
 * Orders the retired pages that a new leader reads again to refill the relocation pool. One batch
 * is in flight at a time, so the refill leaves the link to clients.
 *
 * <p>The order is random and ignores fetches. A page that went first because a fetch waits for it
 * would be seen as a real read, and the order of retirement would show which reads were staggered.
 */
final class PoolRefill {
  static final int BATCH_PAGES = 64;

  private final LongLinkedOpenHashSet remainingSlots;
  private final LongSet slotsInFlight = new LongOpenHashSet();

  PoolRefill(long[] retiredSlots, RandomGenerator random) {
    var order = new LongArrayList(retiredSlots);
    Collections.shuffle(order, random);
    remainingSlots = new LongLinkedOpenHashSet(order);
  }

  boolean isPending(long slot) {
    return remainingSlots.contains(slot) || slotsInFlight.contains(slot);
  }

  boolean isBatchDue() {
    return slotsInFlight.isEmpty() && !remainingSlots.isEmpty();
  }

  /** Returns the batch that is due, or no page. Call {@link #onReadEnded} for each of its pages. */
  LongList takeBatch() {
    if (!isBatchDue()) {
      return LongList.of();
    }
    var batch = new LongArrayList();
    while (batch.size() < BATCH_PAGES && !remainingSlots.isEmpty()) {
      batch.add(remainingSlots.removeFirstLong());
    }
    slotsInFlight.addAll(batch);
    return batch;
  }

  void onReadEnded(long slot) {
    slotsInFlight.remove(slot);
  }
}
