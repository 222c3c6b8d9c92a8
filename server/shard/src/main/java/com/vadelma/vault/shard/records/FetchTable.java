package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.Found;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.RecordCache;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.WriteCauses.Cause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers fetches from the directory, the cache, the shuffle pool or pages, in that order.
 *
 * <p>A fetch returns a version that was current in applied state at some time between its arrival
 * and its answer, and the barrier shows that this state was not stale. Fetches of one record share
 * one read. A write that is applied meanwhile answers them at once, so a busy record cannot starve
 * them.
 */
public final class FetchTable {
  private static final int MAX_QUEUED_READS = 2048;

  private final LeaderContext context;
  private final RecordTable records;
  private final RecordCache cache;
  private final WriteCauses writeCauses;
  private final OperationTracker tracker;
  private final PoolCopy copy;
  private final AbsenceVersions absenceVersions;
  private final Map<RecordTag, RecordRead> reads = new LinkedHashMap<>();
  private final ArrayDeque<RecordRead> queue = new ArrayDeque<>();
  private final LargeTransfers largeTransfers = new LargeTransfers();
  private final QueueDelayLimit delayLimit = new QueueDelayLimit();
  private LongPredicate isDistantPage = _ -> false;

  /** Receives the pages that fetches need. */
  public interface PageRequester {
    boolean canRequestPage();

    void requestPage(long slot, RecordTag tag);
  }

  FetchTable(
      LeaderContext context,
      RecordTable records,
      RecordCache cache,
      WriteCauses writeCauses,
      OperationTracker tracker,
      PoolCopy copy,
      AbsenceVersions absenceVersions) {
    this.absenceVersions = absenceVersions;
    this.context = context;
    this.records = records;
    this.cache = cache;
    this.writeCauses = writeCauses;
    this.tracker = tracker;
    this.copy = copy;
  }

  /** Sets the pages whose fetches are refused at once, because the refill reads them too late. */
  void setDistantPageTest(LongPredicate isDistant) {
    isDistantPage = isDistant;
  }

  /** Removes the finished reads at the head of the queue, so that it is empty if none waits. */
  public void removeFinishedReads() {
    while (!queue.isEmpty() && queue.element().finished) {
      queue.remove();
    }
  }

  /** Returns the number of reads in the queue for a read round, some of which may have finished. */
  public int size() {
    return queue.size();
  }

  /** Returns the most fragments that any waiting read has left to request. */
  public int getMaxRemainingFragments() {
    return largeTransfers.getMaxRemainingFragments();
  }

  void addFetch(PendingOperation pending, Operation.Fetch fetch) {
    context.barrier.addWaiter(
        () -> {
          pending.passedBarrier = true;
          answerIfReady(pending);
        });
    pending.trace.enterStage(Stage.COMMIT, context.nanoTime());
    RecordLocation location = records.findRecord(fetch.tag());
    if (location == null) {
      pending.outcome =
          new Outcome.NotFound(
              fetch.watchesAbsence() ? absenceVersions.assignVersion(fetch.tag()) : 0);
      return;
    }
    pending.outcome = answerFromMetadata(fetch, location.version(), location.size());
    if (pending.outcome != null) {
      return;
    }
    Found cached = findCachedRecord(fetch.tag(), location.version());
    if (cached != null) {
      context.addCount(Counter.CACHE_HITS, 1);
      pending.outcome = cached;
    } else if (location.isPlaceholder()) {
      tracker.abandonOperation(pending, RefusalCause.PAGE_UNREADABLE);
    } else {
      joinRead(pending, fetch.tag(), location);
    }
  }

  private @Nullable Found findCachedRecord(RecordTag tag, long version) {
    Found cached = cache.get(tag);
    return cached != null && cached.version() == version ? cached : null;
  }

  private @Nullable Outcome answerFromMetadata(Operation.Fetch fetch, long version, int size) {
    if (!fetch.precondition().passesIfMatch(version)) {
      return new Outcome.PreconditionFailed();
    }
    if (!fetch.precondition().passesIfNoneMatch(version)) {
      return new Outcome.NotModified(version);
    }
    if (!fetch.metadataOnly() && size <= fetch.maxBodyBytes()) {
      return null;
    }
    Found cached = findCachedRecord(fetch.tag(), version);
    return new Outcome.Metadata(version, size, cached == null ? null : cached.mediaType());
  }

  private void joinRead(PendingOperation pending, RecordTag tag, RecordLocation location) {
    RecordRead read = reads.get(tag);
    if (read != null) {
      context.addCount(Counter.CACHE_MISSES, 1);
      read.addWaiter(pending);
      return;
    }
    read = new RecordRead(tag, location);
    if (queue.size() >= MAX_QUEUED_READS || !largeTransfers.tryAddTransfer(read)) {
      tracker.abandonOperation(pending, RefusalCause.OVERLOADED);
      return;
    }
    reads.put(tag, read);
    read.addWaiter(pending);
    read.skipAvailableEntries();
    context.addCount(read.finished ? Counter.POOL_HITS : Counter.CACHE_MISSES, 1);
    if (read.finished) {
      return;
    }
    if (isDistantPage.test(read.findAwaitedSlot())) {
      read.refuseWaiters(RefusalCause.OVERLOADED);
    } else {
      queue.add(read);
    }
  }

  /**
   * Requests the next pages of waiting records, in turns.
   *
   * @param fragmentQuota the most pages that one record may request
   */
  public void requestPages(int fragmentQuota, PageRequester requester) {
    var served = new ArrayList<RecordRead>();
    while (requester.canRequestPage()) {
      removeFinishedReads();
      if (queue.isEmpty()) {
        break;
      }
      RecordRead read = queue.remove();
      if (read.nextIndex == 0
          && delayLimit.shouldDrop(read.waiters.getFirst().arrivalNanos, context.nanoTime())) {
        read.refuseWaiters(RefusalCause.OVERLOADED);
        continue;
      }
      served.add(read);
      read.enterStage(Stage.PROVIDERS);
      read.skipAvailableEntries();
      for (int count = 0; count < fragmentQuota && read.hasUnrequestedEntries(); count++) {
        requester.requestPage(read.findSlot(read.nextIndex++), read.tag);
        read.skipAvailableEntries();
      }
    }
    served.stream()
        .filter(RecordRead::hasUnrequestedEntries)
        .forEach(read -> largeTransfers.enqueueTurn(queue, read, read));
  }

  boolean isAwaited(RecordTag tag) {
    return reads.containsKey(tag);
  }

  /** Passes a live entry of a page that has just been read to the fetches that wait for it. */
  void onEntryRead(RecordTag tag, PageEntry entry, boolean isRequested) {
    RecordRead read = reads.get(tag);
    writeCauses.ensureCapacity(records.getRecordCount());
    writeCauses.setCause(tag, isRequested ? Cause.REQUEST : Cause.UNRELATED_READ);
    if (read != null && read.location.version() == entry.version()) {
      read.addEntry(entry);
    }
  }

  /**
   * Answers the waiting fetches of {@code tag} and updates the cache after a write is applied.
   * {@code record} is null after a delete.
   */
  void onRecordChanged(RecordTag tag, @Nullable Found record) {
    writeCauses.setCause(tag, Cause.REQUEST);
    RecordRead read = reads.get(tag);
    if (read != null) {
      read.answerWaiters(record);
    }
    updateCache(tag, record);
  }

  /** Restarts the timeout of the fetches whose next entry is in a page that {@code isPending}. */
  void recordProgressOf(LongPredicate isPending) {
    prefetchAwaitedRows();
    reads.values().stream()
        .filter(read -> isPending.test(read.findAwaitedSlot()))
        .forEach(RecordRead::recordProgress);
  }

  /** Refuses the fetches whose next entry is in a page that {@code isBlocked}. */
  void refuseFetchesOf(LongPredicate isBlocked, RefusalCause cause) {
    prefetchAwaitedRows();
    for (RecordRead read : List.copyOf(reads.values())) {
      if (isBlocked.test(read.findAwaitedSlot())) {
        read.refuseWaiters(cause);
      }
    }
  }

  private void prefetchAwaitedRows() {
    for (RecordTag tag : reads.keySet()) {
      records.prefetchEntry(tag, 0, RecordLocation.WHOLE_RECORD);
    }
  }

  private void updateCache(RecordTag tag, @Nullable Found record) {
    if (record == null) {
      cache.remove(tag);
    } else {
      cache.put(tag, record);
    }
  }

  private void answerIfReady(PendingOperation pending) {
    if (pending.passedBarrier && pending.outcome != null) {
      tracker.finishOperation(pending, pending.outcome);
    }
  }

  /** The assembly of the current version of one record. */
  private final class RecordRead implements LargeTransfers.Transfer {
    private final RecordTag tag;
    private final RecordLocation location;
    private final List<PendingOperation> waiters = new ArrayList<>(1);
    private final RecordAssembler assembler;
    private Stage stage = Stage.ROUND;
    private int abandonedCount;
    private int nextIndex;
    private boolean finished;

    RecordRead(RecordTag tag, RecordLocation location) {
      this.tag = tag;
      this.location = location;
      assembler = new RecordAssembler(location, context.settings.pageBytes());
    }

    @Override
    public int getRecordSize() {
      return location.size();
    }

    @Override
    public int countRemainingFragments() {
      return location.getEntryCount() - nextIndex;
    }

    void addWaiter(PendingOperation pending) {
      waiters.add(pending);
      pending.recordBytes = location.size();
      pending.trace.enterStage(stage, context.nanoTime());
      pending.onAbandoned =
          () -> {
            if (++abandonedCount == waiters.size()) {
              finishRead();
            }
          };
    }

    void enterStage(Stage next) {
      stage = next;
      long now = context.nanoTime();
      waiters.forEach(waiter -> waiter.trace.enterStage(next, now));
    }

    void refuseWaiters(RefusalCause cause) {
      List.copyOf(waiters).forEach(waiter -> tracker.abandonOperation(waiter, cause));
    }

    boolean hasUnrequestedEntries() {
      return !finished && nextIndex < location.getEntryCount();
    }

    void recordProgress() {
      long now = context.nanoTime();
      waiters.forEach(waiter -> waiter.lastProgressNanos = now);
    }

    long findAwaitedSlot() {
      return findSlot(assembler.findFirstMissingIndex());
    }

    long findSlot(int index) {
      return records.findEntrySlot(tag, location.version(), toFragmentIndex(index));
    }

    private int toFragmentIndex(int index) {
      return location.isFragmented() ? index : RecordLocation.WHOLE_RECORD;
    }

    /** Advances to the next entry that needs a page, taking entries from the pool on the way. */
    void skipAvailableEntries() {
      for (; hasUnrequestedEntries(); nextIndex++) {
        PageEntry pooled = findPooledEntry(nextIndex);
        if (pooled != null) {
          addEntry(pooled);
        } else if (!assembler.hasEntry(nextIndex)) {
          return;
        }
      }
    }

    /** The copy has the pool's entries, and the inherited ones that have yet to enter it. */
    private @Nullable PageEntry findPooledEntry(int index) {
      return copy.findEntry(findSlot(index), tag, location.version(), toFragmentIndex(index));
    }

    void addEntry(PageEntry entry) {
      if (location.isFragmented()) {
        recordProgress();
      }
      Found record = assembler.addEntry(entry);
      if (record != null) {
        answerWaiters(record);
        updateCache(tag, record);
      }
    }

    void answerWaiters(@Nullable Found record) {
      finishRead();
      enterStage(Stage.COMMIT);
      for (PendingOperation waiter : waiters) {
        Outcome outcome =
            record == null
                ? new Outcome.NotFound()
                : answerFromMetadata(
                    (Operation.Fetch) waiter.operation, record.version(), record.body().length);
        waiter.outcome = outcome == null ? record : outcome;
        answerIfReady(waiter);
      }
    }

    private void finishRead() {
      if (!finished) {
        finished = true;
        reads.remove(tag);
        largeTransfers.removeTransfer(this);
      }
    }
  }
}
