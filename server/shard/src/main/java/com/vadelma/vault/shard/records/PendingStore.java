package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Result.Status;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.RequestSizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One accepted store, which passes through the states of {@link StoreState}. It supplies its
 * entries to log pages, and is proposed when those are durable. The fragments of a large record are
 * staged over several batches, and one final command publishes them.
 *
 * <p>A store that needs no page is attached to one that has sent nothing yet, and is proposed with
 * it as a {@link Command.UnwrittenStore}, so all providers have replied since it arrived. Only the
 * directory decides its result. If by then it needs a page after all, or the other store is
 * abandoned, it is queued instead of proposed, and so can still be refused.
 */
final class PendingStore implements LargeTransfers.Transfer {
  /** The parts of a leader that all its stores use. */
  record Dependencies(
      LeaderContext context,
      OperationTracker tracker,
      Proposer proposer,
      WriteProposer writes,
      FetchTable fetches,
      ShufflePool pool,
      DirectoryBackup backup) {}

  /** Keeps the order and the limits of all stores. It changes no store's state. */
  interface Queue {
    /** Appends {@code store}, which has entered {@link StoreState#QUEUED}. */
    void appendStore(PendingStore store);

    void onStoresDetached(int storeCount);

    /** Called once, when {@code store} is decided or abandoned. */
    void releaseStore(PendingStore store);
  }

  final Operation.Store request;
  final long version;
  final int fragmentCount;

  /** The bytes that the store is certain to add to its first batch. */
  final int headBytes;

  private final Dependencies leader;
  private final Queue queue;
  private final PendingOperation pending;
  private final RecordSplitter splitter;
  private final ArrayDeque<StoreEntry> failedEntries = new ArrayDeque<>(0);

  /** The unwritten stores that are proposed just before this one, in order of arrival. */
  private List<PendingStore> storesBefore = new ArrayList<>();

  /** The unwritten stores that are proposed just after this one. */
  private final List<PendingStore> storesAfter = new ArrayList<>();

  private StoreState state = StoreState.ACCEPTED;
  private int nextIndex;
  private int stagedCount;

  PendingStore(
      Dependencies leader,
      Queue queue,
      PendingOperation pending,
      Operation.Store request,
      long version) {
    this.leader = leader;
    this.queue = queue;
    this.pending = pending;
    this.request = request;
    this.version = version;
    splitter = new RecordSplitter(request, version, leader.context().settings.pageBytes());
    fragmentCount = splitter.getEntryCount();
    headBytes =
        fragmentCount <= RequestSizes.MAX_FRAGMENTS_PER_ROUND
            ? splitter.sumEncodedSizes()
            : splitter.getEncodedSize(0);
  }

  private void enterState(StoreState next) {
    state = Invariants.checkTransition("a store", state, next);
  }

  @Override
  public int getRecordSize() {
    return request.body().length;
  }

  @Override
  public int countRemainingFragments() {
    return fragmentCount - nextIndex;
  }

  boolean isFinished() {
    return pending.isFinished();
  }

  /** Returns whether the store waits for its first batch. */
  boolean isUnsent() {
    return state == StoreState.QUEUED && nextIndex == 0 && !pending.isProposed();
  }

  boolean hasUnsentEntries() {
    return nextIndex < fragmentCount || !failedEntries.isEmpty();
  }

  /** Queues the store for a log batch, unless it is already queued or has been answered. */
  void requestBatch() {
    if (state != StoreState.QUEUED && !isFinished()) {
      enterState(StoreState.QUEUED);
      queue.appendStore(this);
    }
  }

  /** Makes {@code failing} follow this store into the log, without a page. */
  void attachFailingStore(PendingStore failing) {
    failing.enterState(StoreState.ATTACHED);
    storesAfter.add(failing);
  }

  /** Takes the turn of {@code previous}, which then precedes this store, without a page. */
  void supersedeStore(PendingStore previous) {
    enterState(StoreState.QUEUED);
    previous.enterState(StoreState.ATTACHED);
    storesBefore = previous.storesBefore;
    storesBefore.add(previous);
    storesBefore.addAll(previous.storesAfter);
    previous.storesBefore = new ArrayList<>();
    previous.storesAfter.clear();
  }

  /**
   * Refuses the store if it has waited too long for its first batch, and returns whether it has
   * been answered. Call it when the store is at the head of the queue.
   */
  boolean refuseIfDelayed(QueueDelayLimit limit) {
    if (isUnsent() && limit.shouldDrop(pending.arrivalNanos, leader.context().nanoTime())) {
      leader.tracker().abandonOperation(pending, RefusalCause.OVERLOADED);
    }
    return isFinished();
  }

  /**
   * Gives {@code packer} up to {@code quota} entries and returns how many fitted. If any did, the
   * caller must remove the store from the queue.
   */
  int addEntries(StorePacker packer, int quota) {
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
    if (addedCount > 0) {
      enterState(StoreState.WRITING);
      pending.trace.enterStage(Stage.PROVIDERS, leader.context().nanoTime());
    }
    return addedCount;
  }

  /** Queues the attached stores and frees the staged fragments. */
  void onAbandoned() {
    endState(StoreState.ABANDONED);
    detachStores(storesBefore, PendingStore::requestBatch);
    detachStores(storesAfter, PendingStore::requestBatch);
    if (stagedCount > 0) {
      leader.proposer().enqueueCommand(new Command.AbortStore(version));
    }
  }

  private void endState(StoreState next) {
    if (state != StoreState.DECIDED) {
      queue.releaseStore(this);
    }
    enterState(next);
  }

  private StoreEntry createEntry(int index) {
    return new StoreEntry(splitter.createEntry(index));
  }

  private void stageFragment(StoreEntry entry, long slot) {
    pending.lastProgressNanos = leader.context().nanoTime();
    leader
        .proposer()
        .enqueueCommand(
            new Command.StageFragment(request.tag(), version, entry.entry.fragmentIndex(), slot),
            result -> {
              if (result.status() == Status.REJECTED) {
                stagedCount--;
                entry.onPageFailed();
              } else {
                entry.enterPool(slot);
              }
            });
    if (++stagedCount == fragmentCount) {
      // Ignores a rejection: it implies that a fragment was rejected, which queues the store again.
      proposeWrittenStore(-fragmentCount, () -> {}, () -> {});
    }
  }

  private void proposeWrittenStore(long address, Runnable onApplied, Runnable onRejected) {
    RecordLocation location = splitter.createLocation(address);
    detachStores(storesBefore, store -> store.proposeOrQueue(canFollowUnwritten(store.request)));
    proposeCommand(
        new Command.Store(
            request.tag(),
            location,
            leader.writes().resolvePrecondition(request),
            request.idempotencyKey()),
        onApplied,
        onRejected);
    detachStores(
        storesAfter,
        store -> store.proposeOrQueue(!leader.writes().wouldTakeEffect(store.request)));
  }

  /** Returns whether {@code earlier} needs no page when it is proposed just before this store. */
  private boolean canFollowUnwritten(Operation.Store earlier) {
    IdempotencyKey key = request.idempotencyKey();
    if (key != null && key.hasSameHash(earlier.idempotencyKey())) {
      return false;
    }
    return (earlier.tag().equals(request.tag()) && leader.writes().wouldTakeEffect(request))
        || !leader.writes().wouldTakeEffect(earlier);
  }

  private void detachStores(List<PendingStore> stores, Consumer<PendingStore> action) {
    for (PendingStore store : stores) {
      if (!store.isFinished()) {
        action.accept(store);
      }
    }
    queue.onStoresDetached(stores.size());
    stores.clear();
  }

  private void proposeOrQueue(boolean needsNoPage) {
    if (needsNoPage && leader.writes().admitProposal(pending)) {
      proposeCommand(
          new Command.UnwrittenStore(
              request.tag(),
              version,
              leader.writes().resolvePrecondition(request),
              request.idempotencyKey()),
          () -> {},
          this::requestBatch);
    } else {
      requestBatch();
    }
  }

  private void proposeCommand(Command command, Runnable onApplied, Runnable onRejected) {
    enterState(StoreState.PROPOSED);
    leader
        .writes()
        .proposeWrite(
            pending,
            version,
            command,
            result -> {
              if (result.status() == Status.REJECTED) {
                onRejected.run();
              } else {
                onApplied.run();
                finishStore(result, command instanceof Command.Store);
              }
            });
  }

  /**
   * Updates the cache and answers the store. It also runs for a store that was answered with
   * "outcome unknown", since that one may still have taken effect.
   */
  private void finishStore(Result result, boolean isWritten) {
    if (state != StoreState.ABANDONED) {
      endState(StoreState.DECIDED);
    }
    if (isWritten && result.changesRecord()) {
      leader
          .fetches()
          .onRecordChanged(
              request.tag(),
              new Outcome.Found(version, request.id(), request.body(), request.mediaType()));
    }
    pending.trace.enterStage(Stage.BACKUP, leader.context().nanoTime());
    leader.backup().awaitRecentBackup(() -> leader.tracker().finishOperation(pending, result));
  }

  private final class StoreEntry implements OutgoingEntry {
    private final PageEntry entry;

    StoreEntry(PageEntry entry) {
      this.entry = entry;
    }

    @Override
    public RecordTag getTag() {
      return request.tag();
    }

    @Override
    public PageEntry getEntry() {
      return entry;
    }

    @Override
    public int getFragmentCount() {
      return fragmentCount;
    }

    @Override
    public boolean isRelocation() {
      return false;
    }

    @Override
    public void onPageDurable(long slot) {
      if (!leader.writes().admitProposal(pending)) {
        return;
      }
      if (fragmentCount == 1) {
        proposeWrittenStore(slot, () -> enterPool(slot), this::onPageFailed);
      } else {
        stageFragment(this, slot);
      }
    }

    /** Has no effect if the store failed its precondition or has been replaced already. */
    void enterPool(long slot) {
      leader.pool().addEntry(request.tag(), entry, slot, PoolCredit.Source.STORE, 1);
    }

    @Override
    public void onPageFailed() {
      failedEntries.add(this);
      requestBatch();
    }
  }
}
