package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.RecordCache;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.records.PoolCredit.Source;
import com.vadelma.vault.shard.records.PooledEntry.State;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the live entries of retired pages, log pages included, and serves them until a flush has
 * moved them to a new page.
 *
 * <p>An entry waits for a {@linkplain PoolDelays random delay}, so that the time of its flush says
 * little about the time of its store or read. It is then ready, and pages take ready entries by
 * best fit.
 *
 * <p>Delays run on a clock whose unit is the longest delay. Retired pages advance it, which bounds
 * how many a new leader must read again. It also jumps ahead while the waiting entries exceed their
 * memory, which shortens all delays alike.
 *
 * <p>Nothing that a provider says or withholds shortens a delay. An entry whose durable copy must
 * go for such a reason is {@linkplain PageRewrites logged again}, and keeps its due time.
 */
public class ShufflePool {
  /** The longest delay of an entry that no client asked for, and that no request time reveals. */
  static final double UNREQUESTED_DELAY = 0.05;

  /** With this ratio, the delays meet the limits on leakage. */
  private static final int LIVE_BYTES_PER_WAITING_BYTE = 32;

  /**
   * Waiting entries get half of the memory, and up to this fraction if the memory is less than the
   * shard needs. The backlog of ready entries and those in flushes comes on top.
   */
  private static final double MAX_WAITING_MEMORY_FRACTION = 0.65;

  /** A shard of 3.75 million records fills such a backlog in 3 s at 13,000 operations/s. */
  private static final int LIVE_PAGES_PER_BACKLOG_PAGE = 200;

  private static final double MAX_BACKLOG_MEMORY_FRACTION = 0.125;

  /** A flush takes at most the pool's pages divided by this. */
  private static final int FLUSHES_PER_POOL = 10;

  private static final int MIN_FLUSH_PAGES = 2 * RequestSizes.GROUP_PAGES;

  /** A flush leaves this many pages' worth of ready entries, which gives best fit a choice. */
  private static final int PACKING_SLACK_PAGES = 32;

  /** How long a ready entry waits for a full flush, on the pool's clock. */
  private static final double MAX_READY_DELAY = 0.125;

  /** Bounds the work of one event. Each flush that it starts causes another event. */
  private static final int MAX_RELEASES_PER_EVENT = 2048;

  /** The most pages at the start of the window that one tick examines. */
  private static final int MAX_EXAMINED_WINDOW_PAGES = 2048;

  /** The window may exceed twice the longest delay by this, which holds the floors of rewrites. */
  static final int WINDOW_SLACK_PAGES = 256;

  private final LeaderContext context;
  private final RecordTable records;
  private final Proposer proposer;
  private final RecordCache.Reservation memory;
  private final PoolCredit credit;
  private final PageRewrites rewrites;
  private final PoolCopy copy;

  /** The entries that are not urgent. */
  private final SourceIndex sources;

  private final TimingWheel<PooledEntry> waiting = new TimingWheel<>();
  private final ReadyEntries<PooledEntry> ready = new ReadyEntries<>();
  private final PoolDelays delays = new PoolDelays();
  private int entryCount;
  private double clock;
  private long totalBytes;
  private long waitingBytes;

  /** The ready entries that block the release of an extent. */
  private int urgentCount;

  private long lastOverdueExtent = -1;

  public ShufflePool(
      LeaderContext context,
      RecordTable records,
      PoolCopy copy,
      Proposer proposer,
      RecordCache.Reservation memory) {
    this.context = context;
    this.records = records;
    this.copy = copy;
    this.proposer = proposer;
    this.memory = memory;
    credit = new PoolCredit(context.pageCapacity);
    rewrites = new PageRewrites(context);
    sources = new SourceIndex(context.pages);
  }

  protected long getMaxWaitingBytes() {
    long shareBytes = memory.getFairShareBytes();
    long neededBytes =
        context.estimateLivePages() * context.pageCapacity / LIVE_BYTES_PER_WAITING_BYTE;
    return Math.max(
        (long) context.settings.minShufflePoolSize() * context.pageCapacity / 2,
        Math.clamp(neededBytes, shareBytes / 2, (long) (MAX_WAITING_MEMORY_FRACTION * shareBytes)));
  }

  /** Returns the pages of a full flush. */
  public int getFlushPages() {
    long poolPages =
        Math.min(getMaxWaitingBytes() / context.pageCapacity, context.computeMaxPoolDelay() / 2);
    return RequestSizes.roundDownToGroups(
        Math.clamp(poolPages / FLUSHES_PER_POOL, MIN_FLUSH_PAGES, RequestSizes.MAX_FLUSH_SLOTS));
  }

  /** Returns the ready bytes above which a full flush is due. */
  private long getFlushThresholdBytes() {
    int flushPages = getFlushPages();
    return (long) (flushPages + Math.min(flushPages, PACKING_SLACK_PAGES)) * context.pageCapacity;
  }

  /**
   * Returns the bytes that may wait for a flush without using credit. A large shard thus goes on
   * serving while its flushes stall, as they do until a new leader has loaded its pads.
   */
  private long getFreeBacklogBytes() {
    long maxBacklogBytes =
        Math.min(
            context.estimateLivePages() / LIVE_PAGES_PER_BACKLOG_PAGE * context.pageCapacity,
            (long) (MAX_BACKLOG_MEMORY_FRACTION * memory.getFairShareBytes()));
    return getFlushThresholdBytes()
        + Math.max(0, maxBacklogBytes - (long) PoolCredit.HEADROOM_PAGES * context.pageCapacity);
  }

  public int size() {
    return entryCount;
  }

  /** Returns the time in units of the longest delay. */
  public double getClock() {
    return clock;
  }

  public PoolCredit getCredit() {
    return credit;
  }

  public PageRewrites getRewrites() {
    return rewrites;
  }

  public boolean isFlushDue() {
    PooledEntry oldest = ready.findOldest();
    return oldest != null
        && (urgentCount > 0
            || clock - oldest.dueTime > MAX_READY_DELAY
            || ready.getTotalBytes() > getFlushThresholdBytes());
  }

  /**
   * Adds {@code entry} if it is live in the retired page {@code sourceSlot}, and returns whether it
   * is.
   *
   * @param maxDelay 1 for a whole delay. An entry that has already waited for {@code 1 - maxDelay}
   *     on the pool's clock, as under an earlier leader, gets the rest of the same distribution.
   */
  protected boolean addEntry(
      RecordTag tag, PageEntry entry, long sourceSlot, Source source, double maxDelay) {
    var copied = new PoolCopy.Entry(tag, entry, sourceSlot);
    records.prefetchEntry(tag, entry.version(), entry.fragmentIndex());
    copy.prefetchPage(sourceSlot);
    if (!copied.isLive(records)) {
      return false;
    }
    PoolCopy.Node node = copy.addEntry(copied);
    if (node.pooled == null || node.pooled.epoch != context.epoch) {
      double dueTime = clock + delays.drawDelay(entry.fragmentIndex(), maxDelay, context.random);
      var pooled = new PooledEntry(context.epoch, tag, entry, sourceSlot, dueTime);
      node.pooled = pooled;
      entryCount++;
      context.observer.onDelayStarted(context.shard, sourceSlot, tag, maxDelay);
      sources.addEntry(pooled);
      totalBytes += pooled.size;
      waitingBytes += pooled.size;
      pooled.dueTick = waiting.addElement(pooled, pooled.dueTime);
      credit.addDebt(source, pooled.size);
      if (source == Source.SWEEP) {
        // An inherited entry of a log page can arrive after its extent was rewritten.
        rewrites.markUnwritten(sourceSlot);
      }
    }
    return true;
  }

  /**
   * Follows the durable copy of {@code pooled} to the log page {@code newSlot}, or records that the
   * entry is dead if that is {@link Slots#NONE}. A dead entry that no longer waits leaves when it
   * is packed, or when its flush ends.
   */
  void onEntryMoved(PooledEntry pooled, long newSlot) {
    if (pooled.epoch != context.epoch) {
      return;
    }
    if (newSlot != Slots.NONE) {
      sources.removeEntry(pooled);
      pooled.sourceSlot = newSlot;
      if (!pooled.isUrgent) {
        sources.addEntry(pooled);
      }
      return;
    }
    pooled.isLive = false;
    if (pooled.state == State.WAITING) {
      endWait(pooled);
      removeEntry(pooled);
    }
  }

  public void onPagesRetired(int pageCount) {
    clock += (double) pageCount / Math.max(1, context.computeMaxPoolDelay());
    rewrites.onPagesRetired(pageCount);
    delays.onPagesRetired(pageCount);
  }

  /** Makes the entries ready whose delay has ended, and updates the credit and the cache's size. */
  public void releaseDueEntries() {
    memory.setLiveBytes(context.estimateLivePages() * context.pageCapacity);
    long maxWaitingBytes = getMaxWaitingBytes();
    for (int count = 0; count < MAX_RELEASES_PER_EVENT; count++) {
      PooledEntry pooled = waiting.findFirst(waitingBytes > maxWaitingBytes ? clock + 2 : clock);
      if (pooled == null) {
        break;
      }
      // Moves the clock only under memory pressure, since the wheel returns no entry early.
      clock = Math.max(clock, pooled.dueTime);
      endWait(pooled);
      makeReady(pooled);
    }
    releaseOverdueEntries();
    credit.settleDebts(Math.max(0, totalBytes - waitingBytes - getFreeBacklogBytes()));
    memory.setUsedBytes(totalBytes);
  }

  /** Releases one flush at a time, so that a large pool leaves clients their credit. */
  private void releaseOverdueEntries() {
    for (int count = 0; count < MAX_RELEASES_PER_EVENT; count++) {
      PooledEntry pooled = sources.findEntryThrough(lastOverdueExtent);
      if (pooled == null || ready.getTotalBytes() > getFlushThresholdBytes()) {
        return;
      }
      makeUrgent(pooled);
    }
  }

  /**
   * Until the next call, makes the entries from extents up to {@code lastExtentNumber} leave
   * without delay. No provider may have a say in that number.
   */
  public void flushEntriesThrough(long lastExtentNumber) {
    lastOverdueExtent = Math.min(lastExtentNumber, context.pages.getNextExtentNumber() - 1);
    releaseOverdueEntries();
  }

  /**
   * Like {@link #flushEntriesThrough}, but logs the entries again, so they keep their due times.
   * Each call moves a bounded number. {@link Long#MAX_VALUE} selects the start of the window,
   * through the last page that {@code isOutdatedLogPage}.
   */
  public void rewriteEntriesThrough(long lastExtentNumber, LongPredicate isOutdatedLogPage) {
    List<PooledEntry> entries =
        lastExtentNumber == Long.MAX_VALUE
            ? listOldestEntries(countPagesToRewrite(isOutdatedLogPage))
            : sources.listDataEntries(lastExtentNumber, MAX_RELEASES_PER_EVENT);
    entries.forEach(pooled -> vacateSource(pooled, rewrites::queueOutdatedPage));
  }

  private int countPagesToRewrite(LongPredicate isOutdatedLogPage) {
    if (context.pages.getRecentlyRetiredCount() > MAX_EXAMINED_WINDOW_PAGES) {
      return MAX_EXAMINED_WINDOW_PAGES;
    }
    long[] slots = context.pages.getRecentlyRetiredPages();
    int pageCount = slots.length;
    while (pageCount > 0 && !isOutdatedLogPage.test(slots[pageCount - 1])) {
      pageCount--;
    }
    return pageCount;
  }

  /**
   * Moves durable copies out of the data extents up to {@code lastExtentNumber}, and out of the
   * pages that keep the window above twice the longest delay. A page that was read late, as after a
   * fault, has such entries. Each call moves a bounded number.
   */
  public void vacatePages(long lastExtentNumber) {
    sources
        .listDataEntries(lastExtentNumber, MAX_RELEASES_PER_EVENT)
        .forEach(pooled -> vacateSource(pooled, rewrites::queuePage));
    long excessPages =
        context.pages.getRecentlyRetiredCount()
            - 2L * context.computeMaxPoolDelay()
            - WINDOW_SLACK_PAGES;
    listOldestEntries(Math.clamp(excessPages, 0, MAX_EXAMINED_WINDOW_PAGES))
        .forEach(pooled -> vacateSource(pooled, rewrites::queuePage));
  }

  /** Returns the entries of {@code pageCount} pages at the start of the window. */
  private List<PooledEntry> listOldestEntries(int pageCount) {
    return sources.listEntriesOf(
        new LongLinkedOpenHashSet(context.pages.getOldestRetiredPages(pageCount)));
  }

  private void vacateSource(PooledEntry pooled, LongConsumer queueRewrite) {
    if (pooled.state == State.WAITING) {
      queueRewrite.accept(pooled.sourceSlot);
    } else {
      makeUrgent(pooled);
    }
  }

  /** Gives the entries of the log extent {@code extent} new durable copies. */
  public void vacateLogExtent(Extent extent) {
    rewrites.queueExtent(extent);
  }

  /**
   * Returns a log page for each of {@code slots}, with those of its entries that are still here.
   */
  public List<PageDraft> copyPages(LongList slots) {
    var pages = new Long2ObjectLinkedOpenHashMap<PageDraft>();
    slots.forEach(slot -> pages.put(slot, new PageDraft(context.pageCapacity)));
    for (PooledEntry pooled : sources.listEntriesOf(pages.keySet())) {
      if (pooled.isLive) {
        Objects.requireNonNull(pages.get(pooled.sourceSlot)).addEntry(new RewrittenEntry(pooled));
      }
    }
    return List.copyOf(pages.values());
  }

  private void makeUrgent(PooledEntry pooled) {
    sources.removeEntry(pooled);
    if (pooled.state == State.WAITING) {
      endWait(pooled);
      makeReady(pooled);
    }
    pooled.isUrgent = true;
    urgentCount += pooled.state == State.READY ? 1 : 0;
  }

  /**
   * Returns a page of the oldest ready entry and the others that fit best, or null if none is
   * ready.
   */
  public @Nullable PageDraft packPage() {
    var page = new PageDraft(context.pageCapacity);
    while (true) {
      PooledEntry pooled =
          page.isEmpty() ? ready.pollOldest() : ready.pollBestFit(page.getFreeBytes());
      if (pooled == null) {
        return page.isEmpty() ? null : page;
      }
      pooled.state = State.FLUSHING;
      urgentCount -= pooled.isUrgent ? 1 : 0;
      if (pooled.isLive) {
        page.addEntry(new FlushedEntry(pooled));
      } else {
        removeEntry(pooled);
      }
    }
  }

  /** Returns the pool's memory to the cache. */
  public void close() {
    memory.cancel();
  }

  private void endWait(PooledEntry pooled) {
    waiting.removeElement(pooled, pooled.dueTick);
    waitingBytes -= pooled.size;
  }

  private void makeReady(PooledEntry pooled) {
    if (pooled.state == State.WAITING) {
      context.observer.onDelayEnded(context.shard, pooled.dueTime - clock);
    }
    pooled.state = State.READY;
    urgentCount += pooled.isUrgent ? 1 : 0;
    ready.addEntry(pooled, pooled.size);
  }

  private void removeEntry(PooledEntry pooled) {
    Invariants.checkAtMost("the size of a pooled entry", pooled.size, "totalBytes", totalBytes);
    pooled.state = State.REMOVED;
    entryCount--;
    sources.removeEntry(pooled);
    totalBytes -= pooled.size;
  }

  /** An entry on its way to a new page. */
  private abstract class MovingEntry implements OutgoingEntry {
    final PooledEntry pooled;

    MovingEntry(PooledEntry pooled) {
      this.pooled = pooled;
    }

    @Override
    public RecordTag getTag() {
      return pooled.tag;
    }

    @Override
    public PageEntry getEntry() {
      return pooled.entry;
    }

    @Override
    public int getEncodedSize() {
      return pooled.size;
    }

    @Override
    public boolean isFragment() {
      return pooled.fragmentIndex != RecordLocation.WHOLE_RECORD;
    }

    @Override
    public int getFragmentCount() {
      return pooled.countFragments(records);
    }

    @Override
    public boolean isRelocation() {
      return true;
    }
  }

  private final class FlushedEntry extends MovingEntry {
    FlushedEntry(PooledEntry pooled) {
      super(pooled);
    }

    /** The relocation of a dead entry would move a later import of its version. */
    @Override
    public void onPageDurable(long slot) {
      if (!pooled.isLive) {
        removeEntry(pooled);
        return;
      }
      proposer.enqueueCommand(
          pooled.createRelocation(slot),
          result -> {
            if (result.status() == Result.Status.REJECTED) {
              onPageFailed();
            } else {
              removeEntry(pooled);
            }
          });
    }

    @Override
    public void onPageFailed() {
      makeReady(pooled);
    }
  }

  private final class RewrittenEntry extends MovingEntry {
    RewrittenEntry(PooledEntry pooled) {
      super(pooled);
    }

    /**
     * After the relocation of a flush, another would put the entry in a page that nobody reads. So
     * could that of a dead entry, since a split may import its version again.
     */
    @Override
    public void onPageDurable(long slot) {
      if (pooled.state == State.FLUSHING || !pooled.isLive || pooled.isRewriteProposed) {
        return;
      }
      pooled.isRewriteProposed = true;
      proposer.enqueueCommand(pooled.createRelocation(slot), _ -> pooled.isRewriteProposed = false);
    }

    /** The batch queues all its pages again, live or dead. */
    @Override
    public void onPageFailed() {}
  }
}
