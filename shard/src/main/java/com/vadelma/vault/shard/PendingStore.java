package com.vadelma.vault.shard;

import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Result.Status;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * One accepted store. It supplies its entries to pages, and is proposed when those are durable. The
 * fragments of a large record are staged over several rounds, and one final command publishes them.
 */
final class PendingStore implements LargeTransfers.Transfer {
  /** The parts of a leader that all its stores use. */
  record Dependencies(
      LeaderContext context,
      OperationTracker tracker,
      Proposer proposer,
      WriteProposer writes,
      FetchTable fetches,
      BackupWriter backup) {}

  /** The queue that schedules a store. */
  interface Owner {
    /** Requests a round for the unsent entries of the store. Idempotent. */
    void enqueueStore();

    /** Runs {@code proposal} between the proposals of the stores that are attached to it. */
    void proposeWithAttachedStores(Runnable proposal);

    /** Called when the directory has decided the result of the store. */
    void releaseResources();
  }

  private final Dependencies leader;
  private final Owner owner;
  private final PendingOperation pending;
  private final Operation.Store request;
  final long version;
  private final int fragmentCapacity;
  final int fragmentCount;
  final int headBytes;
  private final ArrayDeque<StoreEntry> failedEntries = new ArrayDeque<>(0);
  private int nextIndex;
  private int stagedCount;

  PendingStore(
      Dependencies leader,
      Owner owner,
      PendingOperation pending,
      Operation.Store request,
      long version) {
    this.leader = leader;
    this.owner = owner;
    this.pending = pending;
    this.request = request;
    this.version = version;
    int size = request.body().length;
    fragmentCapacity =
        PageCipher.getFragmentCapacity(leader.context().settings.pageBytes(), request.id().length);
    fragmentCount = Math.max(1, Math.ceilDiv(size, fragmentCapacity));
    headBytes = leader.context().pageCapacity - Math.max(0, fragmentCapacity - size);
  }

  @Override
  public int getRecordSize() {
    return request.body().length;
  }

  @Override
  public int countRemainingFragments() {
    return fragmentCount - nextIndex;
  }

  /** Returns whether the store, at the head of its queue, was refused for its delay. */
  boolean refuseIfDelayed(QueueDelayLimit limit) {
    if (isUnsent() && limit.shouldDrop(pending.arrivalNanos, leader.context().nanoTime())) {
      leader.tracker().abandon(pending, Outcome.RefusalCause.OVERLOADED);
    }
    return pending.finished;
  }

  boolean isFinished() {
    return pending.finished;
  }

  boolean isUnsent() {
    return nextIndex == 0 && !pending.proposed && !pending.finished;
  }

  boolean hasUnsentEntries() {
    return nextIndex < fragmentCount || !failedEntries.isEmpty();
  }

  /** Returns how many entries fitted, at most {@code quota}. */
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
    return addedCount;
  }

  private StoreEntry createEntry(int index) {
    byte[] body = request.body();
    if (fragmentCount == 1) {
      return new StoreEntry(
          new PageEntry(request.id(), version, RecordLocation.WHOLE_RECORD, body));
    }
    int start = index * fragmentCapacity;
    byte[] data = Arrays.copyOfRange(body, start, Math.min(body.length, start + fragmentCapacity));
    return new StoreEntry(new PageEntry(request.id(), version, index, data));
  }

  private void stageFragment(StoreEntry entry, long slot) {
    pending.lastProgressNanos = leader.context().nanoTime();
    leader
        .proposer()
        .enqueue(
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

  private void proposeStore(long address, Runnable onRejected) {
    var location =
        new RecordLocation(
            version,
            request.body().length,
            RecordLocation.countWords(PageEntry.HEADER_BYTES + request.id().length),
            address);
    var command =
        new Command.Store(
            request.tag(), location, request.precondition(), request.idempotencyKey());
    owner.proposeWithAttachedStores(() -> proposeCommand(command, onRejected));
  }

  void proposeUnwrittenStore() {
    proposeCommand(
        new Command.UnwrittenStore(
            request.tag(), version, request.precondition(), request.idempotencyKey()),
        owner::enqueueStore);
  }

  private void proposeCommand(Command command, Runnable onRejected) {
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
                finishStore(result, command instanceof Command.Store);
              }
            });
  }

  private void finishStore(Result result, boolean written) {
    owner.releaseResources();
    if (written && result.changesRecord()) {
      leader
          .fetches()
          .onRecordChanged(request.tag(), new Outcome.Found(version, request.id(), request.body()));
    }
    leader.backup().awaitRecentBackup(() -> leader.tracker().finish(pending, result));
  }

  void abortStagedFragments() {
    if (stagedCount > 0) {
      leader.proposer().enqueue(new Command.AbortStore(version));
    }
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
      if (pending.finished) {
        return;
      }
      if (fragmentCount == 1) {
        proposeStore(slot, this::onPageFailed);
      } else {
        stageFragment(this, slot);
      }
    }

    @Override
    public void onPageFailed() {
      failedEntries.add(this);
      owner.enqueueStore();
    }
  }
}
