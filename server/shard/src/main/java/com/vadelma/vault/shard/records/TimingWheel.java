package com.vadelma.vault.shard.records;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A queue of elements by due time, with constant time per operation. No delay exceeds 1, and times
 * are rounded up to ticks that are far shorter than the time between two flushes.
 */
final class TimingWheel<T> {
  static final int TICKS_PER_UNIT = 16_384;

  /** An empty bucket is null. */
  private final List<@Nullable Deque<T>> buckets =
      new ArrayList<>(Collections.nCopies(2 * TICKS_PER_UNIT, null));

  /** No element is due before this tick. */
  private long firstTick;

  private int size;

  /** Adds {@code element} and returns its tick, for {@link #removeElement}. */
  long addElement(T element, double dueTime) {
    long tick =
        Math.clamp(
            (long) Math.ceil(dueTime * TICKS_PER_UNIT), firstTick, firstTick + buckets.size() - 1);
    Deque<T> bucket = buckets.get(toIndex(tick));
    if (bucket == null) {
      bucket = new ArrayDeque<>(0);
      buckets.set(toIndex(tick), bucket);
    }
    bucket.add(element);
    size++;
    return tick;
  }

  /** Returns false if {@code element} has left the queue already. */
  boolean removeElement(T element, long tick) {
    Deque<T> bucket = buckets.get(toIndex(tick));
    if (bucket == null || !bucket.remove(element)) {
      return false;
    }
    if (bucket.isEmpty()) {
      buckets.set(toIndex(tick), null);
    }
    size--;
    return true;
  }

  /** Returns an element of the first tick that has any, unless that is after {@code maxTime}. */
  @Nullable T findFirst(double maxTime) {
    long maxTick = (long) (maxTime * TICKS_PER_UNIT);
    while (firstTick <= maxTick) {
      Deque<T> bucket = buckets.get(toIndex(firstTick));
      if (bucket != null) {
        return bucket.getFirst();
      }
      firstTick = (size == 0 ? maxTick : firstTick) + 1;
    }
    return null;
  }

  private int toIndex(long tick) {
    return (int) (tick % buckets.size());
  }
}
