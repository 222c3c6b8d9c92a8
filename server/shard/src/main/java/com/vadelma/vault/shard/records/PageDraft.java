package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.store.pages.OutgoingPage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries chosen for one page of a log batch or a flush. */
public final class PageDraft implements OutgoingPage {
  private final List<OutgoingEntry> entries = new ArrayList<>(4);
  private int freeBytes;

  public PageDraft(int capacity) {
    freeBytes = capacity;
  }

  public int getFreeBytes() {
    return freeBytes;
  }

  void addEntry(OutgoingEntry entry) {
    int size = entry.getEncodedSize();
    Invariants.checkAtMost("the size of an entry", size, "its page's free space", freeBytes);
    entries.add(entry);
    freeBytes -= size;
  }

  /** Returns the first entry that is a fragment of a larger record, if there is one. */
  public @Nullable PageEntry findFragment() {
    for (OutgoingEntry outgoing : entries) {
      if (outgoing.isFragment()) {
        return outgoing.getEntry();
      }
    }
    return null;
  }

  @Override
  public byte[] encodePlaintext(int byteCount) {
    var pageEntries = new ArrayList<PageEntry>(entries.size());
    entries.forEach(entry -> pageEntries.add(entry.getEntry()));
    return PageCodec.encodeEntries(pageEntries, byteCount);
  }

  @Override
  public boolean isEmpty() {
    return entries.isEmpty();
  }

  @Override
  public void reportContents(ShardObserver observer, int shard, PagePlacement placement) {
    observer.onPageWritten(shard, placement, entries.stream().map(PageDraft::toTruth).toList());
  }

  private static ShardObserver.EntryTruth toTruth(OutgoingEntry entry) {
    return new ShardObserver.EntryTruth(
        entry.getTag(),
        entry.getEntry().version(),
        Math.max(0, entry.getEntry().fragmentIndex()),
        entry.getFragmentCount(),
        entry.isRelocation());
  }

  @Override
  public void onDurable(long slot) {
    entries.forEach(entry -> entry.onPageDurable(slot));
  }

  @Override
  public void onFailed() {
    entries.forEach(OutgoingEntry::onPageFailed);
  }
}
