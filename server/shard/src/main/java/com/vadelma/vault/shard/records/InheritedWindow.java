package com.vadelma.vault.shard.records;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;

/**
 * The retired pages that a new leader inherits, in chunks of equal size. The <em>age</em> of a page
 * is the number of pages that were retired after it, and chunk 0 has the lowest ages.
 */
final class InheritedWindow {
  private final long[] slots;
  private final int chunkPages;

  /** {@code slots} is in the order of retirement. */
  InheritedWindow(long[] slots, int chunkPages) {
    this.slots = slots;
    this.chunkPages = chunkPages;
  }

  int size() {
    return slots.length;
  }

  int getChunkPages() {
    return chunkPages;
  }

  long getSlot(int age) {
    return slots[slots.length - 1 - age];
  }

  IntStream streamAges(int chunk) {
    return IntStream.range(chunk * chunkPages, Math.min(slots.length, (chunk + 1) * chunkPages));
  }

  /**
   * Returns the chunks newest first, since popular records are in the newest pages. Those older
   * than {@code maxDelayPages} take every second turn, oldest first. Otherwise leaders that change
   * faster than a refill would never reach them, and the window would grow without bound.
   */
  IntList orderChunks(int maxDelayPages) {
    int chunkCount = Math.ceilDiv(slots.length, chunkPages);
    var order = new IntArrayList(chunkCount);
    int newest = 0;
    int oldest = chunkCount - 1;
    while (newest <= oldest) {
      boolean takesOldest = order.size() % 2 == 0 && oldest * chunkPages >= maxDelayPages;
      order.add(takesOldest ? oldest-- : newest++);
    }
    return order;
  }
}
