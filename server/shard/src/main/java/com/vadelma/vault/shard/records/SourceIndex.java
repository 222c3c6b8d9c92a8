package com.vadelma.vault.shard.records;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Set;

/** Groups the shuffle pool's entries by the extent that holds their durable copy. */
final class SourceIndex<T> {
  static final long NO_EXTENT = Long.MAX_VALUE;

  private final Long2ObjectSortedMap<Set<T>> entriesByExtent = new Long2ObjectRBTreeMap<>();

  void addEntry(long extentNumber, T entry) {
    entriesByExtent
        .computeIfAbsent(extentNumber, _ -> new ReferenceLinkedOpenHashSet<>(4))
        .add(entry);
  }

  /** Has no effect if {@code entry} is absent. */
  void removeEntry(long extentNumber, T entry) {
    Set<T> entries = entriesByExtent.get(extentNumber);
    if (entries != null && entries.remove(entry) && entries.isEmpty()) {
      entriesByExtent.remove(extentNumber);
    }
  }

  /** Returns the entries of one extent, in order of insertion. Do not modify the set. */
  Set<T> getEntries(long extentNumber) {
    return entriesByExtent.getOrDefault(extentNumber, Set.of());
  }

  /** Returns the lowest number of an extent that has entries, or {@link #NO_EXTENT}. */
  long findFirstExtent() {
    return entriesByExtent.isEmpty() ? NO_EXTENT : entriesByExtent.firstLongKey();
  }
}
