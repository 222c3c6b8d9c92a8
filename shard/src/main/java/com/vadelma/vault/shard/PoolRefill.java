package com.vadelma.vault.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Orders the retired pages that a new leader reads again to refill the relocation pool. One batch
 * is in flight at a time, so the refill leaves the link to clients.
 *
 * <p>Batches go in random order, so one that is moved forward for a fetch does not stand out. A
 * batch has consecutively retired pages. Otherwise its intersection with the round of the record's
 * previous fetch would name the label.
 */
final class PoolRefill {
  private static final int BATCH_PAGES = 32;

  private final LongList slots;
  private final Long2IntMap batchIndexBySlot = new Long2IntOpenHashMap();
  private final IntLinkedOpenHashSet unrequestedBatches;
  private final IntLinkedOpenHashSet requestedBatches = new IntLinkedOpenHashSet();
  private final LongSet slotsInFlight = new LongOpenHashSet();

  /** {@code retiredSlots} are in order of retirement. */
  PoolRefill(long[] retiredSlots, RandomGenerator random) {
    slots = LongList.of(retiredSlots);
    for (int index = 0; index < retiredSlots.length; index++) {
      batchIndexBySlot.put(retiredSlots[index], index / BATCH_PAGES);
    }
    var order = IntArrayList.toList(IntStream.range(0, Math.ceilDiv(slots.size(), BATCH_PAGES)));
    Collections.shuffle(order, random);
    unrequestedBatches = new IntLinkedOpenHashSet(order);
  }

  boolean isBatchDue() {
    return slotsInFlight.isEmpty() && !(requestedBatches.isEmpty() && unrequestedBatches.isEmpty());
  }

  /** Moves the batch of {@code slot}, if it has one, ahead of those that no fetch waits for. */
  void requestPage(long slot) {
    int batchIndex = batchIndexBySlot.getOrDefault(slot, -1);
    if (unrequestedBatches.remove(batchIndex)) {
      requestedBatches.add(batchIndex);
    }
  }

  /** Returns the batch that is due, or no page. Call {@link #onReadEnded} for each of its pages. */
  LongList takeBatch() {
    if (!isBatchDue()) {
      return LongList.of();
    }
    int start =
        (requestedBatches.isEmpty() ? unrequestedBatches : requestedBatches).removeFirstInt()
            * BATCH_PAGES;
    LongList batch = slots.subList(start, Math.min(slots.size(), start + BATCH_PAGES));
    slotsInFlight.addAll(batch);
    return batch;
  }

  void onReadEnded(long slot) {
    slotsInFlight.remove(slot);
  }
}
