package com.vadelma.vault.shard;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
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
 * <p>Pages go in random order, because the order of retirement would show which shares had been
 * deferred, and so were cover. Only a page that a fetch waits for goes first, with those that were
 * retired next to it. Otherwise the intersection of its batch with the round of the record's
 * previous fetch would name the label.
 */
final class PoolRefill {
  static final int BATCH_PAGES = 32;

  private final LongList slots;
  private final Long2IntMap indexBySlot = new Long2IntOpenHashMap();
  private final LongLinkedOpenHashSet remainingSlots;
  private final LongLinkedOpenHashSet requestedSlots = new LongLinkedOpenHashSet();
  private final LongSet slotsInFlight = new LongOpenHashSet();

  /** {@code retiredSlots} are in order of retirement. */
  PoolRefill(long[] retiredSlots, RandomGenerator random) {
    slots = LongList.of(retiredSlots);
    for (int index = 0; index < retiredSlots.length; index++) {
      indexBySlot.put(retiredSlots[index], index);
    }
    var order = new LongArrayList(retiredSlots);
    Collections.shuffle(order, random);
    remainingSlots = new LongLinkedOpenHashSet(order);
  }

  boolean isBatchDue() {
    return slotsInFlight.isEmpty() && !remainingSlots.isEmpty();
  }

  /** Moves {@code slot}, if it remains, ahead of the pages that no fetch waits for. */
  void requestPage(long slot) {
    if (remainingSlots.contains(slot)) {
      requestedSlots.add(slot);
    }
  }

  /** Returns the batch that is due, or no page. Call {@link #onReadEnded} for each of its pages. */
  LongList takeBatch() {
    if (!isBatchDue()) {
      return LongList.of();
    }
    var batch = new LongArrayList();
    if (!requestedSlots.isEmpty()) {
      int start = indexBySlot.get(requestedSlots.firstLong()) / BATCH_PAGES * BATCH_PAGES;
      for (long slot : slots.subList(start, Math.min(slots.size(), start + BATCH_PAGES))) {
        if (remainingSlots.remove(slot)) {
          batch.add(slot);
        }
      }
    }
    while (batch.size() < BATCH_PAGES && !remainingSlots.isEmpty()) {
      batch.add(remainingSlots.removeFirstLong());
    }
    requestedSlots.removeAll(batch);
    slotsInFlight.addAll(batch);
    return batch;
  }

  void onReadEnded(long slot) {
    slotsInFlight.remove(slot);
  }
}
