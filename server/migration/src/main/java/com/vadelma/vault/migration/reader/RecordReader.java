package com.vadelma.vault.migration.reader;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.migration.directory.RecordLocation;
import com.vadelma.vault.migration.directory.RecordTable;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the live entries of a shard's pages into records.
 *
 * <p>The fragments of a record may lie anywhere in the shard, and no body may reach a gateway's
 * disk. So a record whose first fragment arrives while the buffer is full waits for another scan.
 */
public final class RecordReader {
  /** The heap that an incomplete record takes besides its body. */
  private static final int RECORD_OVERHEAD_BYTES = 256;

  private final RecordTable records;
  private final PageScanner scanner;
  private final RecordLocator locator;
  private final int pageBytes;
  private final long maxBufferBytes;
  private final Map<RecordTag, PartialRecord> partialRecords = new HashMap<>();
  private final LongSet lostSlots = new LongOpenHashSet();
  private Set<RecordTag> deferredTags = new HashSet<>();
  private long bufferBytes;

  /** Receives each readable record once. */
  public interface Sink {
    void addRecord(RecordTag tag, Outcome.Found record) throws IOException, InterruptedException;
  }

  private record EntryKey(long version, int fragmentIndex) {}

  private static final class PartialRecord {
    final byte[] body;
    final SortedMap<Integer, String> mediaTypeSlices = new TreeMap<>();
    int missingCount;

    PartialRecord(RecordLocation location) {
      body = new byte[location.size()];
      missingCount = location.getEntryCount();
    }
  }

  /** {@code maxBufferBytes} limits the incomplete records, unless there is only one. */
  public RecordReader(ReaderEnvironment environment, PagedShard shard, long maxBufferBytes) {
    records = shard.getDirectory().getRecords();
    scanner = new PageScanner(environment, shard.getDirectory().getPages());
    locator = new RecordLocator(environment.keyring());
    pageBytes = environment.format().pageBytes();
    this.maxBufferBytes = maxBufferBytes;
  }

  /** Passes every readable record to {@code sink}, and returns the number of scans. */
  public int readRecords(Sink sink) throws IOException, InterruptedException {
    int scanCount = 0;
    do {
      Predicate<RecordTag> isSelected = scanCount++ == 0 ? _ -> true : deferredTags::contains;
      deferredTags = new HashSet<>();
      scanner.scanPages((slot, entries) -> visitPage(slot, entries, isSelected, sink));
      // Each of these lacks a fragment of a lost page.
      partialRecords.clear();
      bufferBytes = 0;
    } while (!deferredTags.isEmpty());
    return scanCount;
  }

  /** Returns whether {@link #readRecords} has found a page of the record to be lost. */
  public boolean hasLostPage(RecordTag tag) {
    RecordLocation location = Objects.requireNonNull(records.findRecord(tag));
    return IntStream.range(0, location.getEntryCount())
        .map(index -> location.isFragmented() ? index : RecordLocation.WHOLE_RECORD)
        .mapToLong(index -> records.findEntrySlot(tag, location.version(), index))
        .anyMatch(lostSlots::contains);
  }

  private void visitPage(
      long slot, @Nullable List<PageEntry> entries, Predicate<RecordTag> isSelected, Sink sink)
      throws IOException, InterruptedException {
    if (entries == null) {
      lostSlots.add(slot);
      return;
    }
    var visitedKeys = new HashSet<EntryKey>();
    for (PageEntry entry : entries) {
      RecordTag tag = locator.computeTag(entry.id());
      RecordLocation location = records.findRecord(tag);
      // The fragments of an unpublished store have a slot too, but another version.
      boolean isCurrent =
          location != null
              && location.version() == entry.version()
              && !location.isPlaceholder()
              && records.findEntrySlot(tag, entry.version(), entry.fragmentIndex()) == slot
              && visitedKeys.add(new EntryKey(entry.version(), entry.fragmentIndex()));
      if (isCurrent && location != null && isSelected.test(tag)) {
        Outcome.Found record =
            location.isFragmented()
                ? addFragment(tag, location, entry)
                : new Outcome.Found(entry.version(), entry.id(), entry.data(), entry.mediaType());
        if (record != null) {
          sink.addRecord(tag, record);
        }
      }
    }
  }

  /** Returns the record if {@code entry} completes it. */
  private Outcome.@Nullable Found addFragment(
      RecordTag tag, RecordLocation location, PageEntry entry) {
    long recordBytes = (long) location.size() + RECORD_OVERHEAD_BYTES;
    PartialRecord partial = partialRecords.get(tag);
    if (partial == null) {
      if (deferredTags.contains(tag)
          || (bufferBytes > 0 && bufferBytes + recordBytes > maxBufferBytes)) {
        deferredTags.add(tag);
        return null;
      }
      partial = new PartialRecord(location);
      partialRecords.put(tag, partial);
      bufferBytes += recordBytes;
    }
    // Every entry but the last of the body fills a page. A long media type continues after it.
    if (entry.data().length > 0) {
      int capacity = PageCodec.getFragmentCapacity(pageBytes, entry.id().length);
      System.arraycopy(
          entry.data(), 0, partial.body, entry.fragmentIndex() * capacity, entry.data().length);
    }
    if (!entry.mediaType().equals(MediaType.NONE)) {
      partial.mediaTypeSlices.put(entry.fragmentIndex(), entry.mediaType().getText());
    }
    if (--partial.missingCount > 0) {
      return null;
    }
    partialRecords.remove(tag);
    bufferBytes -= recordBytes;
    MediaType mediaType = MediaType.fromText(String.join("", partial.mediaTypeSlices.values()));
    return new Outcome.Found(entry.version(), entry.id(), partial.body, mediaType);
  }
}
