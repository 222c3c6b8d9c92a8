package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.shard.api.Outcome.Found;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins the entries that {@link RecordSplitter} made of one record version. They may arrive in any
 * order and more than once. Not thread-safe.
 */
final class RecordAssembler {
  private final RecordLocation location;
  private final int pageBytes;
  private final BitSet receivedIndexes = new BitSet();
  private final SortedMap<Integer, String> mediaTypeSlices = new TreeMap<>();
  private byte @Nullable [] body;

  RecordAssembler(RecordLocation location, int pageBytes) {
    this.location = location;
    this.pageBytes = pageBytes;
  }

  boolean hasEntry(int index) {
    return receivedIndexes.get(index);
  }

  int findFirstMissingIndex() {
    return receivedIndexes.nextClearBit(0);
  }

  /** Adds {@code entry}, and returns the record if no entry is missing. */
  @Nullable Found addEntry(PageEntry entry) {
    int index = Math.max(0, entry.fragmentIndex());
    receivedIndexes.set(index);
    if (!location.isFragmented()) {
      return new Found(location.version(), entry.id(), entry.data(), entry.mediaType());
    }
    body = body == null ? new byte[location.size()] : body;
    if (entry.data().length > 0) {
      int offset = index * PageCodec.getFragmentCapacity(pageBytes, entry.id().length);
      System.arraycopy(entry.data(), 0, body, offset, entry.data().length);
    }
    if (!entry.mediaType().equals(MediaType.NONE)) {
      mediaTypeSlices.put(index, entry.mediaType().getText());
    }
    if (findFirstMissingIndex() < location.getEntryCount()) {
      return null;
    }
    MediaType mediaType = MediaType.fromText(String.join("", mediaTypeSlices.values()));
    return new Found(location.version(), entry.id(), body, mediaType);
  }
}
