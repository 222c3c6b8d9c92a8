package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Slots;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Links the shuffle pool's entries by the extent that holds their durable copy. */
final class SourceIndex {
  private final PageTable pages;
  private final Long2ObjectMap<PooledEntry> headsByExtent = new Long2ObjectOpenHashMap<>();

  // The keys of headsByExtent, by kind.
  private final LongSortedSet dataExtents = new LongRBTreeSet();
  private final LongSortedSet logExtents = new LongRBTreeSet();

  SourceIndex(PageTable pages) {
    this.pages = pages;
  }

  void addEntry(PooledEntry pooled) {
    long number = Slots.getExtentNumber(pooled.sourceSlot);
    PooledEntry next = headsByExtent.put(number, pooled);
    pooled.isInSourceIndex = true;
    pooled.nextOfExtent = next;
    if (next != null) {
      next.previousOfExtent = pooled;
    } else {
      (pages.getExtentOf(pooled.sourceSlot).getFormat().isLog() ? logExtents : dataExtents)
          .add(number);
    }
  }

  /** Has no effect if {@code pooled} is absent. Its extent may have been released. */
  void removeEntry(PooledEntry pooled) {
    if (!pooled.isInSourceIndex) {
      return;
    }
    long number = Slots.getExtentNumber(pooled.sourceSlot);
    PooledEntry previous = pooled.previousOfExtent;
    PooledEntry next = pooled.nextOfExtent;
    if (next != null) {
      next.previousOfExtent = previous;
    }
    if (previous != null) {
      previous.nextOfExtent = next;
    } else if (next != null) {
      headsByExtent.put(number, next);
    } else {
      headsByExtent.remove(number);
      dataExtents.remove(number);
      logExtents.remove(number);
    }
    pooled.isInSourceIndex = false;
    pooled.previousOfExtent = null;
    pooled.nextOfExtent = null;
  }

  private Stream<PooledEntry> streamEntries(long extentNumber) {
    Stream.Builder<PooledEntry> entries = Stream.builder();
    for (var pooled = headsByExtent.get(extentNumber);
        pooled != null;
        pooled = pooled.nextOfExtent) {
      entries.add(pooled);
    }
    return entries.build();
  }

  /** Returns an entry of an extent of either kind up to {@code lastNumber}, if there is one. */
  @Nullable PooledEntry findEntryThrough(long lastNumber) {
    PooledEntry pooled = findFirstEntry(dataExtents, lastNumber);
    return pooled != null ? pooled : findFirstEntry(logExtents, lastNumber);
  }

  private @Nullable PooledEntry findFirstEntry(LongSortedSet extents, long lastNumber) {
    return extents.isEmpty() || extents.firstLong() > lastNumber
        ? null
        : headsByExtent.get(extents.firstLong());
  }

  /**
   * Returns the entries of the data extents up to {@code lastNumber}, oldest extent first, but no
   * further extent after {@code maxCount} entries.
   */
  List<PooledEntry> listDataEntries(long lastNumber, int maxCount) {
    var entries = new ArrayList<PooledEntry>();
    for (long number : dataExtents) {
      if (number > lastNumber || entries.size() >= maxCount) {
        break;
      }
      streamEntries(number).forEach(entries::add);
    }
    return entries;
  }

  List<PooledEntry> listEntriesOf(LongSet slots) {
    return slots
        .longStream()
        .filter(pages::hasLiveEntry)
        .mapToObj(Slots::getExtentNumber)
        .distinct()
        .flatMap(this::streamEntries)
        .filter(pooled -> slots.contains(pooled.sourceSlot))
        .toList();
  }
}
