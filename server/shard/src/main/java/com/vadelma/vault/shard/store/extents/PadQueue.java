package com.vadelma.vault.shard.store.extents;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import it.unimi.dsi.fastutil.longs.LongHeaps;
import java.util.function.LongPredicate;

/**
 * A priority queue of pad slots by due time, in one long per pad: the low 32 bits of the due time
 * and of the slot. Queued slots must lie less than 2^32 below the greatest slot added, and due
 * times less than 2^31 apart.
 */
final class PadQueue {
  private static final LongComparator DUE_ORDER = (first, second) -> Long.signum(first - second);

  private final LongArrayList heap = new LongArrayList();
  private long maxSlot;

  int size() {
    return heap.size();
  }

  void addPad(long due, long slot) {
    maxSlot = Math.max(maxSlot, slot);
    heap.add(due << Integer.SIZE | Integer.toUnsignedLong((int) slot));
    LongHeaps.upHeap(heap.elements(), heap.size(), heap.size() - 1, DUE_ORDER);
  }

  /** Removes the pad that is due first and returns its slot. */
  long removeFirst() {
    long first = heap.getLong(0);
    long last = heap.popLong();
    if (!heap.isEmpty()) {
      heap.set(0, last);
      LongHeaps.downHeap(heap.elements(), heap.size(), 0, DUE_ORDER);
    }
    return decodeSlot(first);
  }

  void removeSlotsIf(LongPredicate condition) {
    if (heap.removeIf((long key) -> condition.test(decodeSlot(key)))) {
      LongHeaps.makeHeap(heap.elements(), heap.size(), DUE_ORDER);
    }
  }

  private long decodeSlot(long key) {
    return maxSlot - Integer.toUnsignedLong((int) (maxSlot - key));
  }
}
