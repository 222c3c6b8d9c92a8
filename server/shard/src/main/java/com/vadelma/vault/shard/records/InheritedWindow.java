package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.IntStream;

/**
 * The retired pages that a new leader inherits, in chunks of equal size. The <em>age</em> of a page
 * is the number of pages that were retired after it, and chunk 0 has the lowest ages.
 */
final class InheritedWindow {
  static final InheritedWindow EMPTY = new InheritedWindow(LongList.of(), 1, Slots.NONE);

  private final LongList slots;
  private final int chunkPages;
  private final int refillPageCount;

  /**
   * {@code slots} is in the order of retirement, and may have gaps of {@link Slots#NONE}. The
   * leader has the entries of all pages up to {@code coveredSlot}, if that is one of them.
   */
  InheritedWindow(LongList slots, int chunkPages, long coveredSlot) {
    this.slots = slots;
    this.chunkPages = chunkPages;
    int uncoveredCount =
        slots.size() - (coveredSlot == Slots.NONE ? 0 : slots.lastIndexOf(coveredSlot) + 1);
    refillPageCount = Math.min(slots.size(), Math.ceilDiv(uncoveredCount, chunkPages) * chunkPages);
  }

  /**
   * Returns the fraction of the longest delay that is left for an entry of {@code age}. Any of the
   * window's {@code uncountedPageCount} may be among the pages that followed it.
   */
  static double computeRemainingDelay(int age, int uncountedPageCount, int maxDelayPages) {
    double elapsedPages =
        Math.min(
            Math.max(0, age - uncountedPageCount),
            PageRewrites.computeMinElapsedPages(age, maxDelayPages));
    return Math.max(0, 1 - elapsedPages / Math.max(1, maxDelayPages));
  }

  /** Returns how many of the newest pages must be read. They are whole chunks. */
  int getRefillPageCount() {
    return refillPageCount;
  }

  int size() {
    return slots.size();
  }

  int getChunkPages() {
    return chunkPages;
  }

  long getSlot(int age) {
    return slots.getLong(slots.size() - 1 - age);
  }

  /** Returns the newest page of at least {@code minAge}, or {@link Slots#NONE}. */
  long findNewestSlot(int minAge) {
    return IntStream.range(minAge, size())
        .mapToLong(this::getSlot)
        .filter(slot -> slot != Slots.NONE)
        .findFirst()
        .orElse(Slots.NONE);
  }

  IntStream streamAges(int chunk) {
    return IntStream.range(chunk * chunkPages, Math.min(slots.size(), (chunk + 1) * chunkPages));
  }

  /**
   * Returns the chunks to read, newest first, since popular records are in the newest pages. Those
   * older than {@code maxDelayPages} take every second turn, oldest first, and every turn if they
   * exceed it by a quarter. Otherwise leaders that change faster than a refill would never reach
   * them, and the window would grow without bound.
   */
  IntList orderChunks(int maxDelayPages) {
    int chunkCount = Math.ceilDiv(refillPageCount, chunkPages);
    var order = new IntArrayList(chunkCount);
    int newest = 0;
    int oldest = chunkCount - 1;
    while (newest <= oldest) {
      int excessPages = oldest * chunkPages - maxDelayPages;
      boolean takesOldest = excessPages >= (order.size() % 2 == 0 ? 0 : maxDelayPages / 4);
      order.add(takesOldest ? oldest-- : newest++);
    }
    return order;
  }
}
