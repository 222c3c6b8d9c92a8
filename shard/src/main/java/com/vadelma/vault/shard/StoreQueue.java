package com.vadelma.vault.shard;

import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Result.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Feeds accepted stores into rounds, in turns, and proposes each when its pages are durable. The
 * fragments of a large record are staged over several rounds, and one final command publishes them.
 */
final class StoreQueue {
  private static final int MAX_QUEUED_STORES = 2048;

  /** Bounds the fragmented records in progress. Small ones never wait for this budget. */
  private static final long MAX_LARGE_BYTES = 128L << 20;

  private static final int LARGE_RECORD_BYTES = 64 << 10;

  private final LeaderContext context;
  private final OperationTracker tracker;
  private final Proposer proposer;
  private final FetchTable fetches;
  private final BackupWriter backup;
  private final ArrayDeque<PendingStore> queue = new ArrayDeque<>();
  private long nextVersion;
  private long largeBytes;
  private long queuedHeadBytes;

  StoreQueue(
      LeaderContext context,
      OperationTracker tracker,
      Proposer proposer,
      FetchTable fetches,
      BackupWriter backup) {
    this.backup = backup;
    this.context = context;
    this.tracker = tracker;
    this.proposer = proposer;
    this.fetches = fetches;
    // Counting from a random origin keeps versions apart across leaders and recoveries.
    nextVersion = context.random.nextLong();
  }

  /** Returns the number of stores that wait for a round. */
  int size() {
    while (!queue.isEmpty() && queue.element().pending.finished) {
      removeFirst();
    }
    return queue.size();
  }

  /** Returns the pages that one entry of each waiting store would fill. */
  int estimatePages() {
    return (int) Math.ceilDiv(queuedHeadBytes, context.pageCapacity);
  }

  /** Returns the most fragments that any waiting store has left to send. */
  int getMaxRemainingFragments() {
    return largeBytes == 0
        ? 0
        : queue.stream().mapToInt(store -> store.fragmentCount - store.nextIndex).max().orElse(0);
  }

  void addStore(PendingOperation pending, Operation.Store request) {
    int size = request.body().length;
    if (queue.size() >= MAX_QUEUED_STORES
        || (size > LARGE_RECORD_BYTES && largeBytes + size > MAX_LARGE_BYTES)) {
      tracker.abandon(pending, Outcome.RefusalCause.OVERLOADED);
      return;
    }
    nextVersion += nextVersion == Precondition.ABSENT ? 1 : 0;
    var store = new PendingStore(pending, request, nextVersion++);
    largeBytes += store.budgetBytes;
    pending.onAbandoned = store::discard;
    enqueueStore(store);
  }

  /**
   * Packs waiting stores into at most {@code maxPages} pages, first fit.
   *
   * @param fragmentQuota the most entries that one record may supply
   * @return the number of records that supplied entries
   */
  int fillPages(List<PageDraft> pages, int maxPages, int fragmentQuota) {
    var served = new ArrayList<PendingStore>();
    while (size() > 0 && queue.element().addEntries(pages, maxPages, fragmentQuota)) {
      served.add(removeFirst());
    }
    served.stream().filter(PendingStore::hasUnsentEntries).forEach(this::enqueueStore);
    return served.size();
  }

  private void enqueueStore(PendingStore store) {
    if (!store.queued && !store.pending.finished) {
      store.queued = true;
      queuedHeadBytes += store.headBytes;
      queue.add(store);
    }
  }

  private PendingStore removeFirst() {
    PendingStore store = queue.remove();
    store.queued = false;
    queuedHeadBytes -= store.headBytes;
    return store;
  }

  private final class PendingStore {
    private final PendingOperation pending;
    private final Operation.Store request;
    private final long version;
    private final int fragmentCapacity;
    private final int fragmentCount;
    private final int headBytes;
    private final ArrayDeque<StoreEntry> failedEntries = new ArrayDeque<>(0);
    private int budgetBytes;
    private int nextIndex;
    private int stagedCount;
    private boolean queued;

    PendingStore(PendingOperation pending, Operation.Store request, long version) {
      this.pending = pending;
      this.request = request;
      this.version = version;
      int size = request.body().length;
      fragmentCapacity =
          PageCipher.getFragmentCapacity(context.settings.pageBytes(), request.id().length);
      fragmentCount = Math.max(1, Math.ceilDiv(size, fragmentCapacity));
      headBytes = context.pageCapacity - Math.max(0, fragmentCapacity - size);
      budgetBytes = size > LARGE_RECORD_BYTES ? size : 0;
    }

    boolean hasUnsentEntries() {
      return nextIndex < fragmentCount || !failedEntries.isEmpty();
    }

    /** Returns whether any entry fitted. */
    boolean addEntries(List<PageDraft> pages, int maxPages, int quota) {
      int addedCount = 0;
      while (addedCount < quota && hasUnsentEntries()) {
        StoreEntry entry =
            failedEntries.isEmpty() ? createEntry(nextIndex++) : failedEntries.remove();
        int pageIndex = 0;
        while (pageIndex < pages.size()
            && pages.get(pageIndex).getFreeBytes() < entry.entry.getEncodedSize()) {
          pageIndex++;
        }
        if (pageIndex == maxPages) {
          failedEntries.addFirst(entry);
          break;
        }
        if (pageIndex == pages.size()) {
          pages.add(new PageDraft(context.pageCapacity));
        }
        pages.get(pageIndex).addEntry(entry);
        addedCount++;
      }
      return addedCount > 0;
    }

    private StoreEntry createEntry(int index) {
      byte[] body = request.body();
      if (fragmentCount == 1) {
        return new StoreEntry(
            this, new PageEntry(request.id(), version, PageEntry.WHOLE_RECORD, body));
      }
      int start = index * fragmentCapacity;
      byte[] data =
          Arrays.copyOfRange(body, start, Math.min(body.length, start + fragmentCapacity));
      return new StoreEntry(this, new PageEntry(request.id(), version, index, data));
    }

    void stageFragment(StoreEntry entry, long slot) {
      pending.lastProgressNanos = context.nanoTime();
      proposer.enqueue(
          new Command.StageFragment(request.tag(), version, entry.entry.fragmentIndex(), slot),
          result -> {
            if (result.status() == Status.REJECTED) {
              stagedCount--;
              entry.onPageFailed();
            }
          });
      if (++stagedCount == fragmentCount) {
        // A rejection means that a fragment was rejected too, and that one is written again.
        proposeStore(-fragmentCount, () -> {});
      }
    }

    void proposeStore(long address, Runnable onRejected) {
      pending.proposed = true;
      pending.lastProgressNanos = context.nanoTime();
      var location =
          new RecordLocation(
              version,
              request.body().length,
              RecordLocation.countIdWords(request.id().length),
              address);
      proposer.enqueue(
          new Command.Store(
              request.tag(), location, request.precondition(), request.idempotencyKey()),
          result -> {
            if (result.status() == Status.REJECTED) {
              onRejected.run();
            } else {
              finishStore(result);
            }
          });
    }

    private void finishStore(Result result) {
      releaseBudget();
      if (!result.repeated()
          && (result.status() == Status.CREATED || result.status() == Status.REPLACED)) {
        fetches.onRecordChanged(
            request.tag(), new Outcome.Found(version, request.id(), request.body()));
      }
      backup.awaitRecentBackup(() -> tracker.finish(pending, result));
    }

    void discard() {
      releaseBudget();
      if (stagedCount > 0) {
        proposer.enqueue(new Command.AbortStore(version));
      }
    }

    private void releaseBudget() {
      largeBytes -= budgetBytes;
      budgetBytes = 0;
    }
  }

  private final class StoreEntry implements OutgoingEntry {
    private final PendingStore store;
    private final PageEntry entry;

    StoreEntry(PendingStore store, PageEntry entry) {
      this.store = store;
      this.entry = entry;
    }

    @Override
    public RecordTag getTag() {
      return store.request.tag();
    }

    @Override
    public PageEntry getEntry() {
      return entry;
    }

    @Override
    public int getFragmentCount() {
      return store.fragmentCount;
    }

    @Override
    public boolean isRelocation() {
      return false;
    }

    @Override
    public void onPageDurable(long slot) {
      if (store.pending.finished) {
        return;
      }
      if (store.fragmentCount == 1) {
        store.proposeStore(slot, this::onPageFailed);
      } else {
        store.stageFragment(this, slot);
      }
    }

    @Override
    public void onPageFailed() {
      store.failedEntries.add(this);
      enqueueStore(store);
    }
  }
}
