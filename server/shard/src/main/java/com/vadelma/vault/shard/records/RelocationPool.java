package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Holds the live entries of retired pages, and serves them until they are in a new page.
 *
 * <p>An entry waits for a uniformly random number of later arrivals, so that the round in which it
 * is written says little about the round in which it was read. It is then ready, and pages take
 * ready entries by best fit. A bounded delay, unlike a random draw, also bounds how many pages a
 * new leader must read again to refill the pool.
 */
public class RelocationPool {
  /** Ready entries are kept up to this many pages' worth, which gives best fit a choice. */
  private static final int PACKING_SLACK_PAGES = 32;

  /**
   * An entry that has been ready for this many written pages without fitting in any gets a page of
   * its own, because it keeps its old extent from being released.
   */
  private static final int MAX_READY_PAGES = 512;

  /** The pages' worth of entries that may be in the pool or on their way, beyond its least size. */
  private static final int HEADROOM_PAGES = 1024;

  /** No entry waits longer than this many written pages per entry of the pool's least size. */
  private static final int DEADLINE_PAGES_PER_ENTRY = 4;

  private final LeaderContext context;
  private final RecordTable records;
  private final Proposer proposer;

  private final Map<EntryKey, PooledEntry> entries = new HashMap<>();
  private final PriorityQueue<PooledEntry> waiting =
      new PriorityQueue<>(Comparator.comparingLong(entry -> entry.dueArrival));
  private final ArrayDeque<PooledEntry> arrivalOrder = new ArrayDeque<>();
  private final ReadyEntries<PooledEntry> ready = new ReadyEntries<>();
  private long arrivalCount;
  private long writtenPageCount;
  private long totalBytes;
  private boolean flushing;

  private record EntryKey(RecordTag tag, long version, int fragmentIndex) {}

  public RelocationPool(LeaderContext context, RecordTable records, Proposer proposer) {
    this.context = context;
    this.records = records;
    this.proposer = proposer;
  }

  /** Returns the number of entries that wait before one becomes ready. */
  protected int getMinSize() {
    return context.computeRelocationPoolSize();
  }

  protected int getPackingSlackPages() {
    return PACKING_SLACK_PAGES;
  }

  public int size() {
    return entries.size();
  }

  /** Returns how many more pages may be read before the pool would exceed its bound. */
  public int getFreePages() {
    return getMinSize() + HEADROOM_PAGES - (int) (totalBytes / context.pageCapacity);
  }

  /** Returns the pages' worth of ready entries that should be written now. */
  public int getExcessPages() {
    int readyPages = (int) Math.ceilDiv(ready.getTotalBytes(), context.pageCapacity);
    PooledEntry oldest = ready.findOldest();
    int overduePages =
        oldest != null && writtenPageCount - oldest.readyPage > MAX_READY_PAGES ? 1 : 0;
    return flushing ? readyPages : Math.max(overduePages, readyPages - getPackingSlackPages());
  }

  /** Returns the pages' worth beyond the excess that can be written with half the slack left. */
  public int getEarlyPages() {
    long readyPages = ready.getTotalBytes() / context.pageCapacity;
    return Math.clamp(readyPages - PACKING_SLACK_PAGES / 2, 0, PACKING_SLACK_PAGES / 2);
  }

  /** Returns whether entries that block the release of an extent need a round. */
  public boolean isFlushing() {
    return flushing;
  }

  @Nullable PageEntry findEntry(RecordTag tag, long version, int fragmentIndex) {
    PooledEntry pooled = entries.get(new EntryKey(tag, version, fragmentIndex));
    return pooled == null ? null : pooled.entry;
  }

  protected void addEntry(RecordTag tag, PageEntry entry, long sourceSlot) {
    var pooled =
        new PooledEntry(
            new EntryKey(tag, entry.version(), entry.fragmentIndex()), entry, sourceSlot);
    if (entries.putIfAbsent(pooled.key, pooled) != null) {
      return;
    }
    totalBytes += entry.getEncodedSize();
    waiting.add(pooled);
    arrivalOrder.add(pooled);
    while (waiting.size() > getMinSize()) {
      makeReady(waiting.remove());
    }
  }

  /** Counts written pages, and makes the entries ready whose deadline has passed. */
  public void onPagesWritten(int pageCount) {
    writtenPageCount += pageCount;
    while (!arrivalOrder.isEmpty()
        && (!arrivalOrder.element().isWaiting
            || arrivalOrder.element().deadlinePage < writtenPageCount)) {
      endWait(arrivalOrder.remove());
    }
  }

  /** Makes the entries from extents up to {@code lastExtentNumber} leave at once. */
  public void flushEntriesThrough(long lastExtentNumber) {
    for (PooledEntry pooled : arrivalOrder) {
      if (Slots.getExtentNumber(pooled.sourceSlot) <= lastExtentNumber) {
        endWait(pooled);
      }
    }
    flushing =
        ready.getEntries().stream()
            .anyMatch(pooled -> Slots.getExtentNumber(pooled.sourceSlot) <= lastExtentNumber);
  }

  /** Fills {@code page} with ready entries: the oldest that fits, then by best fit. */
  public void fillPage(PageDraft page) {
    int storeCount = page.getEntryCount();
    while (ready.getTotalBytes() > 0) {
      PooledEntry pooled =
          page.getEntryCount() == storeCount
              ? ready.pollFirstFit(page.getFreeBytes())
              : ready.pollBestFit(page.getFreeBytes());
      if (pooled == null) {
        return;
      }
      if (pooled.isLive()) {
        page.addEntry(pooled);
      } else {
        removeEntry(pooled);
      }
    }
    flushing = false;
  }

  private void endWait(PooledEntry pooled) {
    if (pooled.isWaiting) {
      waiting.remove(pooled);
      makeReady(pooled);
    }
  }

  private void makeReady(PooledEntry pooled) {
    pooled.isWaiting = false;
    pooled.readyPage = writtenPageCount;
    ready.addEntry(pooled, pooled.size);
  }

  private void removeEntry(PooledEntry pooled) {
    Invariants.checkAtMost("the size of a pooled entry", pooled.size, "totalBytes", totalBytes);
    entries.remove(pooled.key);
    totalBytes -= pooled.size;
  }

  private final class PooledEntry implements OutgoingEntry {
    private final EntryKey key;
    private final PageEntry entry;
    private final int size;
    private final long sourceSlot;
    private final long dueArrival = arrivalCount++ + context.random.nextInt(2 * getMinSize() + 1);
    private final long deadlinePage =
        writtenPageCount + (long) DEADLINE_PAGES_PER_ENTRY * getMinSize();
    private long readyPage;
    private boolean isWaiting = true;

    PooledEntry(EntryKey key, PageEntry entry, long sourceSlot) {
      this.key = key;
      this.entry = entry;
      this.sourceSlot = sourceSlot;
      size = entry.getEncodedSize();
    }

    boolean isLive() {
      return records.findEntrySlot(key.tag(), key.version(), key.fragmentIndex()) == sourceSlot;
    }

    @Override
    public RecordTag getTag() {
      return key.tag();
    }

    @Override
    public PageEntry getEntry() {
      return entry;
    }

    @Override
    public int getFragmentCount() {
      RecordLocation location = records.findRecord(key.tag());
      // A staged record has no location yet, so the observer gets a lower bound.
      return location != null && location.version() == key.version()
          ? location.getEntryCount()
          : key.fragmentIndex() + 2;
    }

    @Override
    public boolean isRelocation() {
      return true;
    }

    @Override
    public void onPageDurable(long slot) {
      proposer.enqueueCommand(
          new Command.Relocate(key.tag(), key.version(), key.fragmentIndex(), slot),
          result -> {
            if (result.status() == Result.Status.REJECTED) {
              onPageFailed();
            } else {
              removeEntry(this);
            }
          });
    }

    @Override
    public void onPageFailed() {
      makeReady(this);
    }
  }
}
