package com.vadelma.vault.shard.records;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A queue of elements by due time, with constant time per operation. No delay exceeds 1, and times
 * are rounded to ticks that are far shorter than the time between two flushes.
 */
final class TimingWheel<T> {
  private static final int TICKS_PER_UNIT = 2048;

  private final List<List<T>> buckets =
      Stream.<List<T>>generate(ArrayList::new).limit(2 * TICKS_PER_UNIT).toList();

  /** No element is due before this tick. */
  private long firstTick;

  private int size;

  /** Adds {@code element} and returns its tick, for {@link #removeElement}. */
  long addElement(T element, double dueTime) {
    long tick =
        Math.clamp((long) (dueTime * TICKS_PER_UNIT), firstTick, firstTick + buckets.size() - 1);
    getBucket(tick).add(element);
    size++;
    return tick;
  }

  /** Returns false if {@code element} has left the queue already. */
  boolean removeElement(T element, long tick) {
    boolean isRemoved = getBucket(tick).remove(element);
    size -= isRemoved ? 1 : 0;
    return isRemoved;
  }

  /** Returns an element of the first tick that has any, unless that is after {@code maxTime}. */
  @Nullable T findFirst(double maxTime) {
    long maxTick = (long) (maxTime * TICKS_PER_UNIT);
    while (firstTick < maxTick && getBucket(firstTick).isEmpty()) {
      firstTick = size == 0 ? maxTick : firstTick + 1;
    }
    List<T> bucket = getBucket(firstTick);
    return bucket.isEmpty() ? null : bucket.getFirst();
  }

  /** Returns the elements in the order of their ticks. */
  Stream<T> streamElements() {
    return LongStream.range(firstTick, firstTick + buckets.size())
        .mapToObj(this::getBucket)
        .flatMap(List::stream);
  }

  private List<T> getBucket(long tick) {
    return buckets.get((int) (tick % buckets.size()));
  }
}
