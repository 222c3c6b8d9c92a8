package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.migration.directory.CompactTable.Row;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maps record tags to versions and pages, and keeps the page table's live entry counts in step.
 *
 * <pre>
 * record row:   tag | overhead words (7 bits), size (25 bits) | version | address
 * fragment row: tag XOR (version, index) | 0 | version | slot
 * </pre>
 */
public final class RecordTable {
  /** The number of partitions that {@link #listTags} divides the records into. */
  public static final int PARTITION_COUNT = CompactTable.PARTITION_COUNT;

  private static final int SIZE_BITS = 25;

  private final PageTable pages;
  private final CompactTable records;
  private final CompactTable fragments;

  /** The large stores in progress, by version. The leader's queue limit bounds them. */
  private final Map<Long, StagedStore> stagedStores = new LinkedHashMap<>();

  private record StagedStore(RecordTag tag, int indexLimit) {}

  RecordTable(PageTable pages) {
    this(pages, new CompactTable(), new CompactTable());
  }

  private RecordTable(PageTable pages, CompactTable records, CompactTable fragments) {
    this.pages = pages;
    this.records = records;
    this.fragments = fragments;
  }

  public @Nullable RecordLocation findRecord(RecordTag tag) {
    Row row = records.get(tag.high(), tag.low());
    return row == null ? null : toLocation(row);
  }

  /** Returns the current version, or {@link Precondition#ABSENT}. */
  public long findVersion(RecordTag tag) {
    Row row = records.get(tag.high(), tag.low());
    return row == null ? Precondition.ABSENT : row.first();
  }

  /** Returns the page of a current or staged entry, or {@link Slots#NONE} if the entry is dead. */
  public long findEntrySlot(RecordTag tag, long version, int fragmentIndex) {
    Row row = findEntryRow(tag, version, fragmentIndex);
    return row == null ? Slots.NONE : row.second();
  }

  public List<RecordTag> listTags(int partition) {
    var tags = new ArrayList<RecordTag>();
    records.forEachInPartition(
        partition, row -> tags.add(new RecordTag(row.keyHigh(), row.keyLow())));
    return tags;
  }

  public long getRecordCount() {
    return records.size();
  }

  private @Nullable Row findEntryRow(RecordTag tag, long version, int fragmentIndex) {
    Row row =
        fragmentIndex == RecordLocation.WHOLE_RECORD
            ? records.get(tag.high(), tag.low())
            : fragments.get(tag.high() ^ version, tag.low() ^ fragmentIndex);
    return row != null && row.first() == version ? row : null;
  }

  boolean relocateEntry(RecordTag tag, long version, int fragmentIndex, long slot) {
    if (!pages.isUnreadPage(slot)) {
      return false;
    }
    Row row = findEntryRow(tag, version, fragmentIndex);
    if (row != null) {
      CompactTable table = fragmentIndex == RecordLocation.WHOLE_RECORD ? records : fragments;
      table.put(new Row(row.keyHigh(), row.keyLow(), row.small(), row.first(), slot));
      pages.addLiveEntry(slot);
      pages.removeLiveEntry(row.second());
    }
    return true;
  }

  boolean stageFragment(RecordTag tag, long version, int fragmentIndex, long slot) {
    if (!pages.isUnreadPage(slot) || findEntryRow(tag, version, fragmentIndex) != null) {
      return false;
    }
    fragments.put(new Row(tag.high() ^ version, tag.low() ^ fragmentIndex, 0, version, slot));
    pages.addLiveEntry(slot);
    stagedStores.merge(
        version,
        new StagedStore(tag, fragmentIndex + 1),
        (first, second) -> first.indexLimit() > second.indexLimit() ? first : second);
    return true;
  }

  void abortStore(long version) {
    StagedStore staged = stagedStores.remove(version);
    if (staged != null) {
      removeFragments(staged.tag(), version, staged.indexLimit());
    }
  }

  void abortAllStores() {
    List.copyOf(stagedStores.keySet()).forEach(this::abortStore);
  }

  /** Returns whether every page of {@code location} is committed. */
  boolean isPublishable(RecordTag tag, RecordLocation location) {
    if (!location.isFragmented()) {
      return pages.isUnreadPage(location.address());
    }
    for (int index = 0; index < location.getEntryCount(); index++) {
      if (findEntryRow(tag, location.version(), index) == null) {
        return false;
      }
    }
    return true;
  }

  void putRecord(RecordTag tag, RecordLocation location) {
    int packedSizes = location.overheadWords() << SIZE_BITS | location.size();
    releaseRow(
        tag,
        records.put(
            new Row(tag.high(), tag.low(), packedSizes, location.version(), location.address())));
    stagedStores.remove(location.version());
    countRecord(location);
  }

  void removeRecord(RecordTag tag) {
    releaseRow(tag, records.remove(tag.high(), tag.low()));
  }

  private void releaseRow(RecordTag tag, @Nullable Row row) {
    if (row == null) {
      return;
    }
    RecordLocation location = toLocation(row);
    if (location.isPlaceholder()) {
      // The fragments of this version are those of the store that replaces the placeholder.
      return;
    }
    if (location.isFragmented()) {
      removeFragments(tag, location.version(), location.getEntryCount());
    } else {
      pages.removeLiveEntry(location.address());
    }
  }

  private void removeFragments(RecordTag tag, long version, int indexLimit) {
    for (int index = 0; index < indexLimit; index++) {
      Row row = fragments.remove(tag.high() ^ version, tag.low() ^ index);
      if (row != null) {
        pages.removeLiveEntry(row.second());
      }
    }
  }

  private void countRecord(RecordLocation location) {
    if (!location.isFragmented()) {
      pages.addLiveEntry(location.address());
    }
  }

  private static RecordLocation toLocation(Row row) {
    int size = row.small() & ((1 << SIZE_BITS) - 1);
    return new RecordLocation(row.first(), size, row.small() >>> SIZE_BITS, row.second());
  }

  Snapshot createSnapshot() {
    Snapshot frozenRecords = records.createSnapshot();
    Snapshot frozenFragments = fragments.createSnapshot();
    var frozenStores = new LinkedHashMap<>(stagedStores);
    return output -> {
      frozenRecords.writeTo(output);
      frozenFragments.writeTo(output);
      output.writeInt(frozenStores.size());
      for (Map.Entry<Long, StagedStore> staged : frozenStores.entrySet()) {
        output.writeLong(staged.getKey());
        output.writeLong(staged.getValue().tag().high());
        output.writeInt(staged.getValue().tag().low());
        output.writeInt(staged.getValue().indexLimit());
      }
    };
  }

  static RecordTable readFrom(DataInputStream input, PageTable pages) throws IOException {
    var table = new RecordTable(pages, CompactTable.readFrom(input), CompactTable.readFrom(input));
    for (int count = input.readInt(); count > 0; count--) {
      table.stagedStores.put(
          input.readLong(),
          new StagedStore(new RecordTag(input.readLong(), input.readInt()), input.readInt()));
    }
    table.records.forEach(row -> table.countRecord(toLocation(row)));
    table.fragments.forEach(row -> pages.addLiveEntry(row.second()));
    pages.countReferences();
    return table;
  }
}
