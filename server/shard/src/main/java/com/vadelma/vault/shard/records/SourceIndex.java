package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Groups the shuffle pool's entries by the extent that holds their durable copy. */
final class SourceIndex {
  private final PageTable pages;
  private final Long2ObjectSortedMap<Set<PooledEntry>> dataExtents = new Long2ObjectRBTreeMap<>();
  private final Long2ObjectSortedMap<Set<PooledEntry>> logExtents = new Long2ObjectRBTreeMap<>();

  SourceIndex(PageTable pages) {
    this.pages = pages;
  }

  void addEntry(PooledEntry pooled) {
    (pages.getExtentOf(pooled.sourceSlot).getFormat().isLog() ? logExtents : dataExtents)
        .computeIfAbsent(
            Slots.getExtentNumber(pooled.sourceSlot), _ -> new ReferenceLinkedOpenHashSet<>(4))
        .add(pooled);
  }

  /** Has no effect if {@code pooled} is absent. Its extent may have been released. */
  void removeEntry(PooledEntry pooled) {
    long number = Slots.getExtentNumber(pooled.sourceSlot);
    Set<PooledEntry> entries = getEntries(number);
    if (!entries.isEmpty() && entries.remove(pooled) && entries.isEmpty()) {
      dataExtents.remove(number);
      logExtents.remove(number);
    }
  }

  private Set<PooledEntry> getEntries(long extentNumber) {
    Set<PooledEntry> entries = dataExtents.get(extentNumber);
    return entries != null ? entries : logExtents.getOrDefault(extentNumber, Set.of());
  }

  /** Returns an entry of an extent of either kind up to {@code lastNumber}, if there is one. */
  @Nullable PooledEntry findEntryThrough(long lastNumber) {
    PooledEntry pooled = findFirstEntry(dataExtents, lastNumber);
    return pooled != null ? pooled : findFirstEntry(logExtents, lastNumber);
  }

  private static @Nullable PooledEntry findFirstEntry(
      Long2ObjectSortedMap<Set<PooledEntry>> extents, long lastNumber) {
    return extents.isEmpty() || extents.firstLongKey() > lastNumber
        ? null
        : extents.values().iterator().next().iterator().next();
  }

  /**
   * Returns the entries of the data extents up to {@code lastNumber}, oldest extent first, but no
   * further extent after {@code maxCount} entries.
   */
  List<PooledEntry> listDataEntries(long lastNumber, int maxCount) {
    var entries = new ArrayList<PooledEntry>();
    for (var extent : dataExtents.long2ObjectEntrySet()) {
      if (extent.getLongKey() > lastNumber || entries.size() >= maxCount) {
        break;
      }
      entries.addAll(extent.getValue());
    }
    return entries;
  }

  List<PooledEntry> listEntriesOf(LongSet slots) {
    return slots
        .longStream()
        .filter(pages::hasLiveEntry)
        .map(Slots::getExtentNumber)
        .distinct()
        .mapToObj(this::getEntries)
        .flatMap(Set::stream)
        .filter(pooled -> slots.contains(pooled.sourceSlot))
        .toList();
  }
}
