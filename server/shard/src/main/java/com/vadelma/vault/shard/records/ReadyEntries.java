package com.vadelma.vault.shard.records;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Reference2IntLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The entries that may be packed into a page, indexed by age and by size. */
final class ReadyEntries<T> {
  /** The size of each entry, in order of insertion. */
  private final Reference2IntLinkedOpenHashMap<T> sizes = new Reference2IntLinkedOpenHashMap<>();

  /** The entries of each size. Empty queues are kept; the page size bounds their number. */
  private final Int2ObjectMap<ArrayDeque<T>> queuesBySize = new Int2ObjectOpenHashMap<>();

  private final BitSet presentSizes = new BitSet();
  private long totalBytes;

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the entries, oldest first. Do not modify the set. */
  Set<T> getEntries() {
    return sizes.keySet();
  }

  @Nullable T findOldest() {
    return sizes.isEmpty() ? null : sizes.firstKey();
  }

  void addEntry(T entry, int size) {
    sizes.put(entry, size);
    queuesBySize.computeIfAbsent(size, _ -> new ArrayDeque<>(2)).add(entry);
    presentSizes.set(size);
    totalBytes += size;
  }

  @Nullable T pollOldest() {
    return sizes.isEmpty() ? null : removeOldestOfSize(sizes.getInt(sizes.firstKey()));
  }

  /** Removes the oldest of the largest entries of at most {@code maxSize} bytes. */
  @Nullable T pollBestFit(int maxSize) {
    int size = presentSizes.previousSetBit(maxSize);
    return size < 0 ? null : removeOldestOfSize(size);
  }

  private T removeOldestOfSize(int size) {
    ArrayDeque<T> queue = Objects.requireNonNull(queuesBySize.get(size));
    T entry = queue.remove();
    presentSizes.set(size, !queue.isEmpty());
    sizes.removeInt(entry);
    totalBytes -= size;
    return entry;
  }
}
