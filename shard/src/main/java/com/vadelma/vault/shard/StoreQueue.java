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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds accepted stores into rounds, in turns, and proposes each when its pages are durable. The
 * fragments of a large record are staged over several rounds, and one final command publishes them.
 *
 * <p>Two kinds of store are not written: one that an unconditional store of the same record
 * supersedes before its round leaves, and one whose precondition is expected to fail. Each is
 * attached to a store that has sent nothing yet, and is proposed with it as a {@link
 * Command.UnwrittenStore}, so all providers have replied since it arrived. Only the directory
 * decides its result. If the directory rejects it, or the other store is abandoned, it is queued
 * and written.
 */
final class StoreQueue {
  private static final int MAX_QUEUED_STORES = 2048;

  /** A store of more fragments takes several rounds, so no other store waits for it. */
  private static final int MAX_SUPERSEDING_FRAGMENTS = 4;

  private final LeaderContext context;
  private final OperationTracker tracker;
  private final Proposer proposer;
  private final FetchTable fetches;
  private final BackupWriter backup;
  private final ArrayDeque<QueueNode> queue = new ArrayDeque<>();

  /** For each record, the last store in progress that is expected to take effect soon. */
  private final Map<RecordTag, PendingStore> latestStores = new HashMap<>();

  private final LargeTransfers largeTransfers = new LargeTransfers();
  private long nextVersion;
  private long queuedHeadBytes;
  private int attachedCount;

  /** A superseding store inherits the node, so a busy record is not moved back again and again. */
  private static final class QueueNode {
    private PendingStore store;

    QueueNode(PendingStore store) {
      this.store = store;
    }
  }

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
    while (!queue.isEmpty() && queue.element().store.pending.finished) {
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
    return largeTransfers.getMaxRemainingFragments();
  }

  void addStore(PendingOperation pending, Operation.Store request) {
    nextVersion += nextVersion == Precondition.ABSENT ? 1 : 0;
    var store = new PendingStore(pending, request, nextVersion++);
    if (queue.size() + attachedCount >= MAX_QUEUED_STORES
        || !largeTransfers.tryAddTransfer(store)) {
      tracker.abandon(pending, Outcome.RefusalCause.OVERLOADED);
      return;
    }
    pending.onAbandoned = store::discard;
    PendingStore previous = latestStores.get(request.tag());
    boolean unconditional = request.precondition().isUnconditional();
    if (!unconditional
        && !request
            .precondition()
            .allowsWrite(
                previous == null ? context.records.findVersion(request.tag()) : previous.version)) {
      attachFailingStore(store);
    } else if (store.fragmentCount > MAX_SUPERSEDING_FRAGMENTS) {
      enqueueStore(store);
    } else {
      latestStores.put(request.tag(), store);
      if (unconditional && previous != null && previous.node != null && previous.isUnsent()) {
        supersedeStore(previous.node, store);
      } else {
        enqueueStore(store);
      }
    }
  }

  /** Without a waiting store it is written: the round's floor has room for it. */
  private void attachFailingStore(PendingStore store) {
    PendingStore last = queue.isEmpty() ? null : queue.getLast().store;
    if (last != null && last.isUnsent() && last.fragmentCount <= MAX_SUPERSEDING_FRAGMENTS) {
      last.storesAfter.add(store);
      attachedCount++;
    } else {
      enqueueStore(store);
    }
  }

  private void supersedeStore(QueueNode node, PendingStore store) {
    PendingStore previous = node.store;
    store.storesBefore = previous.storesBefore;
    store.storesBefore.add(previous);
    store.storesBefore.addAll(previous.storesAfter);
    previous.storesBefore = new ArrayList<>();
    previous.storesAfter.clear();
    previous.node = null;
    store.node = node;
    node.store = store;
    attachedCount++;
    queuedHeadBytes += store.headBytes - previous.headBytes;
  }

  private void detachStores(List<PendingStore> stores, Consumer<PendingStore> action) {
    for (PendingStore store : stores) {
      if (!store.pending.finished) {
        action.accept(store);
      }
    }
    attachedCount -= stores.size();
    stores.clear();
  }

  /**
   * Gives {@code packer} the entries of waiting stores until it is full.
   *
   * @param fragmentQuota the most entries that one record may supply
   * @return the number of records that supplied entries
   */
  int fillPages(StorePacker packer, int fragmentQuota) {
    var served = new ArrayList<PendingStore>();
    while (size() > 0 && queue.element().store.addEntries(packer, fragmentQuota)) {
      served.add(removeFirst());
    }
    served.stream().filter(PendingStore::hasUnsentEntries).forEach(this::enqueueStore);
    return served.size();
  }

  private void enqueueStore(PendingStore store) {
    if (store.node == null && !store.pending.finished) {
      store.node = new QueueNode(store);
      queuedHeadBytes += store.headBytes;
      queue.add(store.node);
    }
  }

  private PendingStore removeFirst() {
    PendingStore store = queue.remove().store;
    store.node = null;
    queuedHeadBytes -= store.headBytes;
    return store;
  }

  private final class PendingStore implements LargeTransfers.Transfer {
    private final PendingOperation pending;
    private final Operation.Store request;
    private final long version;
    private final int fragmentCapacity;
    private final int fragmentCount;
    private final int headBytes;
    private final ArrayDeque<StoreEntry> failedEntries = new ArrayDeque<>(0);
    private int nextIndex;
    private int stagedCount;
    private @Nullable QueueNode node;

    /** The unwritten stores that are proposed just before this one, in order of arrival. */
    private List<PendingStore> storesBefore = new ArrayList<>();

    private final List<PendingStore> storesAfter = new ArrayList<>();

    PendingStore(PendingOperation pending, Operation.Store request, long version) {
      this.pending = pending;
      this.request = request;
      this.version = version;
      int size = request.body().length;
      fragmentCapacity =
          PageCipher.getFragmentCapacity(context.settings.pageBytes(), request.id().length);
      fragmentCount = Math.max(1, Math.ceilDiv(size, fragmentCapacity));
      headBytes = context.pageCapacity - Math.max(0, fragmentCapacity - size);
    }

    @Override
    public int getRecordSize() {
      return request.body().length;
    }

    @Override
    public int countRemainingFragments() {
      return fragmentCount - nextIndex;
    }

    boolean isUnsent() {
      return nextIndex == 0 && !pending.proposed && !pending.finished;
    }

    boolean hasUnsentEntries() {
      return nextIndex < fragmentCount || !failedEntries.isEmpty();
    }

    /** Returns whether any entry fitted. */
    boolean addEntries(StorePacker packer, int quota) {
      int addedCount = 0;
      while (addedCount < quota && hasUnsentEntries()) {
        StoreEntry entry =
            failedEntries.isEmpty() ? createEntry(nextIndex++) : failedEntries.remove();
        if (!packer.tryAddEntry(entry)) {
          failedEntries.addFirst(entry);
          break;
        }
        addedCount++;
      }
      return addedCount > 0;
    }

    private StoreEntry createEntry(int index) {
      byte[] body = request.body();
      if (fragmentCount == 1) {
        return new StoreEntry(
            this, new PageEntry(request.id(), version, RecordLocation.WHOLE_RECORD, body));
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
      var location =
          new RecordLocation(
              version,
              request.body().length,
              RecordLocation.countWords(PageEntry.HEADER_BYTES + request.id().length),
              address);
      detachStores(storesBefore, PendingStore::proposeUnwrittenStore);
      proposeCommand(
          new Command.Store(
              request.tag(), location, request.precondition(), request.idempotencyKey()),
          onRejected);
      detachStores(storesAfter, PendingStore::proposeUnwrittenStore);
    }

    private void proposeUnwrittenStore() {
      proposeCommand(
          new Command.UnwrittenStore(
              request.tag(), version, request.precondition(), request.idempotencyKey()),
          () -> enqueueStore(this));
    }

    private void proposeCommand(Command command, Runnable onRejected) {
      pending.proposed = true;
      pending.lastProgressNanos = context.nanoTime();
      proposer.enqueue(
          command,
          result -> {
            if (result.status() == Status.REJECTED) {
              onRejected.run();
            } else {
              finishStore(result, command instanceof Command.Store);
            }
          });
    }

    private void finishStore(Result result, boolean written) {
      releaseResources();
      if (written && result.changesRecord()) {
        fetches.onRecordChanged(
            request.tag(), new Outcome.Found(version, request.id(), request.body()));
      }
      backup.awaitRecentBackup(() -> tracker.finish(pending, result));
    }

    void discard() {
      releaseResources();
      detachStores(storesBefore, StoreQueue.this::enqueueStore);
      detachStores(storesAfter, StoreQueue.this::enqueueStore);
      if (stagedCount > 0) {
        proposer.enqueue(new Command.AbortStore(version));
      }
    }

    private void releaseResources() {
      latestStores.remove(request.tag(), this);
      largeTransfers.removeTransfer(this);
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
