package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.RecordCache;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.records.PoolCredit.Source;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the live entries of retired pages, log pages included, and serves them until a flush has
 * moved them to a new page.
 *
 * <p>An entry waits for a uniformly random delay, so that the time of its flush says little about
 * the time of its store or read. It is then ready, and pages take ready entries by best fit.
 *
 * <p>Delays run on a clock whose unit is the longest delay. Retired pages advance it, which bounds
 * how many a new leader must read again. It also jumps ahead while the waiting entries exceed their
 * memory, which shortens all delays alike.
 */
public class ShufflePool {
  /** The relative delay of an entry that no client asked for, and that no request time reveals. */
  static final double UNREQUESTED_DELAY = 0.02;

  /** The ready entries and those in flushes add a few flushes to this. */
  private static final double WAITING_MEMORY_FRACTION = 0.5;

  /** A flush takes at most the pool's pages divided by this. */
  private static final int FLUSHES_PER_POOL = 10;

  private static final int MIN_FLUSH_PAGES = 2 * RoundSizes.GROUP_PAGES;

  /** A flush leaves this many pages' worth of ready entries, which gives best fit a choice. */
  private static final int PACKING_SLACK_PAGES = 32;

  /** How long a ready entry waits for a full flush, on the pool's clock. */
  private static final double MAX_READY_DELAY = 0.125;

  private final LeaderContext context;
  private final RecordTable records;
  private final Proposer proposer;
  private final RecordCache.Reservation memory;
  private final PoolCredit credit;
  private final Map<RecordTag, Map<EntryKey, PooledEntry>> entriesByTag = new HashMap<>();
  private final TimingWheel<PooledEntry> waiting = new TimingWheel<>();
  private final ReadyEntries<PooledEntry> ready = new ReadyEntries<>();
  private double clock;
  private int entryCount;
  private long totalBytes;
  private long waitingBytes;

  /** The ready entries that block the release of an extent. */
  private int urgentCount;

  private record EntryKey(RecordTag tag, long version, int fragmentIndex) {}

  public ShufflePool(
      LeaderContext context,
      RecordTable records,
      Proposer proposer,
      RecordCache.Reservation memory) {
    this.context = context;
    this.records = records;
    this.proposer = proposer;
    this.memory = memory;
    credit = new PoolCredit(context.pageCapacity);
  }

  protected long getMaxWaitingBytes() {
    return Math.max(
        (long) context.settings.minRelocationPoolSize() * context.pageCapacity / 2,
        (long) (WAITING_MEMORY_FRACTION * memory.getFairShareBytes()));
  }

  /** Returns the pages of a full flush. */
  public int getFlushPages() {
    long poolPages =
        Math.min(getMaxWaitingBytes() / context.pageCapacity, context.computeMaxPoolDelay() / 2);
    return RoundSizes.roundDownToGroups(
        Math.clamp(poolPages / FLUSHES_PER_POOL, MIN_FLUSH_PAGES, RoundSizes.MAX_FLUSH_SLOTS));
  }

  /** Returns the ready bytes above which a full flush is due. */
  private long getFlushThresholdBytes() {
    int flushPages = getFlushPages();
    return (long) (flushPages + Math.min(flushPages, PACKING_SLACK_PAGES)) * context.pageCapacity;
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

  public boolean isFlushDue() {
    PooledEntry oldest = ready.findOldest();
    return oldest != null
        && (urgentCount > 0
            || clock - oldest.dueTime > MAX_READY_DELAY
            || ready.getTotalBytes() > getFlushThresholdBytes());
  }

  @Nullable PageEntry findEntry(RecordTag tag, long version, int fragmentIndex) {
    PooledEntry pooled =
        entriesByTag.getOrDefault(tag, Map.of()).get(new EntryKey(tag, version, fragmentIndex));
    return pooled == null ? null : pooled.entry;
  }

  /**
   * Adds {@code entry} if it is live in the retired page {@code sourceSlot}, and returns whether it
   * is.
   *
   * @param maxDelay from 0 to 1, on the pool's clock
   */
  protected boolean addEntry(
      RecordTag tag, PageEntry entry, long sourceSlot, Source source, double maxDelay) {
    var pooled =
        new PooledEntry(
            new EntryKey(tag, entry.version(), entry.fragmentIndex()),
            entry,
            sourceSlot,
            clock + maxDelay * context.random.nextDouble());
    if (!pooled.isLive()) {
      return false;
    }
    if (entriesByTag
            .computeIfAbsent(tag, _ -> HashMap.newHashMap(1))
            .putIfAbsent(pooled.key, pooled)
        == null) {
      entryCount++;
      totalBytes += pooled.size;
      waitingBytes += pooled.size;
      pooled.dueTick = waiting.addElement(pooled, pooled.dueTime);
      credit.addDebt(source, pooled.size);
    }
    return true;
  }

  /** Frees the waiting entries that a store or delete of {@code tag} has replaced. */
  void removeDeadEntries(RecordTag tag) {
    for (PooledEntry pooled : List.copyOf(entriesByTag.getOrDefault(tag, Map.of()).values())) {
      if (!pooled.isLive() && tryEndWait(pooled)) {
        removeEntry(pooled);
      }
    }
  }

  public void onPagesRetired(int pageCount) {
    clock += (double) pageCount / Math.max(1, context.computeMaxPoolDelay());
  }

  /** Makes the entries ready whose delay has ended, and updates the credit and the cache's size. */
  public void releaseDueEntries() {
    long maxWaitingBytes = getMaxWaitingBytes();
    while (true) {
      PooledEntry pooled = waiting.findFirst(waitingBytes > maxWaitingBytes ? clock + 1 : clock);
      if (pooled == null) {
        break;
      }
      clock = Math.max(clock, pooled.dueTime);
      tryEndWait(pooled);
      makeReady(pooled);
    }
    credit.settleDebts(Math.max(0, totalBytes - waitingBytes - getFlushThresholdBytes()));
    memory.setUsedBytes(totalBytes);
  }

  /**
   * Makes the entries from extents up to {@code lastExtentNumber} leave at once, and those that
   * keep the window of retired pages above twice the longest delay. A page that was read late, as
   * after a fault, has such entries.
   */
  public void flushEntriesThrough(long lastExtentNumber) {
    int excessPages = context.pages.getRecentlyRetiredCount() - 2 * context.computeMaxPoolDelay();
    LongSet oldestPages =
        excessPages > 0
            ? new LongOpenHashSet(context.pages.getRecentlyRetiredPages(), 0, excessPages)
            : LongSet.of();
    Predicate<PooledEntry> isOverdue =
        pooled ->
            !pooled.isUrgent
                && (Slots.getExtentNumber(pooled.sourceSlot) <= lastExtentNumber
                    || oldestPages.contains(pooled.sourceSlot));
    for (PooledEntry pooled : waiting.streamElements().filter(isOverdue).toList()) {
      tryEndWait(pooled);
      makeReady(pooled);
    }
    for (PooledEntry pooled : ready.getEntries()) {
      if (isOverdue.test(pooled)) {
        pooled.isUrgent = true;
        urgentCount++;
      }
    }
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
      urgentCount -= pooled.isUrgent ? 1 : 0;
      if (pooled.isLive()) {
        page.addEntry(pooled);
      } else {
        removeEntry(pooled);
      }
    }
  }

  /** Returns the pool's memory to the cache. */
  public void close() {
    memory.cancel();
  }

  private boolean tryEndWait(PooledEntry pooled) {
    boolean wasWaiting = waiting.removeElement(pooled, pooled.dueTick);
    waitingBytes -= wasWaiting ? pooled.size : 0;
    return wasWaiting;
  }

  private void makeReady(PooledEntry pooled) {
    urgentCount += pooled.isUrgent ? 1 : 0;
    ready.addEntry(pooled, pooled.size);
  }

  private void removeEntry(PooledEntry pooled) {
    Invariants.checkAtMost("the size of a pooled entry", pooled.size, "totalBytes", totalBytes);
    entriesByTag.computeIfPresent(
        pooled.key.tag(),
        (_, entries) -> {
          entries.remove(pooled.key);
          return entries.isEmpty() ? null : entries;
        });
    entryCount--;
    totalBytes -= pooled.size;
  }

  private final class PooledEntry implements OutgoingEntry {
    private final EntryKey key;
    private final PageEntry entry;
    private final int size;
    private final long sourceSlot;
    private final double dueTime;
    private long dueTick;
    private boolean isUrgent;

    PooledEntry(EntryKey key, PageEntry entry, long sourceSlot, double dueTime) {
      this.key = key;
      this.entry = entry;
      this.sourceSlot = sourceSlot;
      this.dueTime = dueTime;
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
