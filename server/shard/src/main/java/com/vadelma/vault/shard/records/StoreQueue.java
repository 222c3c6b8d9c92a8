package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.core.Invariants;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Admits stores within the shard's limits, and feeds them into log batches in turns.
 *
 * <p>Two kinds of store get no turn, and are attached to another {@link PendingStore}: one that an
 * unconditional store of the same record supersedes before its batch leaves, and one whose
 * precondition is expected to fail.
 */
public final class StoreQueue {
  private static final int MAX_QUEUED_STORES = 2048;

  /**
   * The most ETags, of up to 10 bytes each, in the conditions of all stores in progress. It bounds
   * a log entry, since all those stores may be proposed with one page.
   */
  private static final int MAX_CONDITION_VERSIONS = 32_768;

  /**
   * The most fragments of a store to which others are attached. A larger one takes several batches,
   * which the attached stores would have to wait for.
   */
  private static final int MAX_SUPERSEDING_FRAGMENTS = 4;

  private final PendingStore.Dependencies leader;
  private final PendingStore.Queue accounting = new Accounting();
  private final ArrayDeque<Turn> turns = new ArrayDeque<>();

  /** For each record, the last store in progress that is expected to take effect soon. */
  private final Map<RecordTag, LatestStore> latestStores = new HashMap<>();

  private final LargeTransfers largeTransfers = new LargeTransfers();
  private final QueueDelayLimit delayLimit = new QueueDelayLimit();
  private long nextVersion;
  private long queuedHeadBytes;
  private int attachedCount;
  private int conditionVersionCount;

  /**
   * A position in the queue. A superseding store takes it over, so that a record that is stored
   * often does not keep returning to the tail.
   */
  private static final class Turn {
    private PendingStore store;

    Turn(PendingStore store) {
      this.store = store;
    }
  }

  private static final class LatestStore {
    private final PendingStore store;

    /** The store's most recent turn. */
    private @Nullable Turn turn;

    LatestStore(PendingStore store) {
      this.store = store;
    }
  }

  StoreQueue(PendingStore.Dependencies leader) {
    this.leader = leader;
    // Starts at a random version, so that versions differ across leaders and recoveries.
    nextVersion = leader.context().random.nextLong();
  }

  /** Removes the finished stores at the head of the queue, so that it is empty if none waits. */
  public void removeFinishedStores() {
    while (!turns.isEmpty() && turns.element().store.isFinished()) {
      removeFirst();
    }
  }

  /** Returns the number of stores in the queue for a log batch, some of which may have finished. */
  public int size() {
    return turns.size();
  }

  /** Returns the pages that one entry of each waiting store would fill. */
  public int estimatePages() {
    return (int) Math.ceilDiv(queuedHeadBytes, leader.context().pageCapacity);
  }

  void addStore(PendingOperation pending, Operation.Store request) {
    nextVersion += nextVersion == Precondition.ABSENT ? 1 : 0;
    admitStore(pending, request, nextVersion++, false);
  }

  /**
   * Any earlier store of {@code version} must have ended, and have had the same content. The store
   * takes its pages even if its precondition is expected to fail.
   */
  void addStore(PendingOperation pending, Operation.Store request, long version) {
    admitStore(pending, request, version, true);
  }

  private void admitStore(
      PendingOperation pending, Operation.Store request, long version, boolean isImport) {
    var store = new PendingStore(leader, accounting, pending, request, version);
    int versionCount = request.precondition().countVersions();
    if (turns.size() + attachedCount >= MAX_QUEUED_STORES
        || conditionVersionCount + versionCount > MAX_CONDITION_VERSIONS
        || !largeTransfers.tryAddTransfer(store)) {
      leader.tracker().abandonOperation(pending, RefusalCause.OVERLOADED);
      return;
    }
    conditionVersionCount += versionCount;
    pending.onAbandoned = store::onAbandoned;
    LatestStore previous = latestStores.get(request.tag());
    if (!isImport && isExpectedToFail(request, previous)) {
      attachFailingStore(store);
    } else if (store.fragmentCount > MAX_SUPERSEDING_FRAGMENTS) {
      store.requestBatch();
    } else {
      var latest = new LatestStore(store);
      latestStores.put(request.tag(), latest);
      Turn turn = previous != null && previous.store.isUnsent() ? previous.turn : null;
      if (turn != null && request.precondition().isUnconditional()) {
        takeOverTurn(turn, latest);
      } else {
        store.requestBatch();
      }
    }
  }

  private boolean isExpectedToFail(Operation.Store request, @Nullable LatestStore previous) {
    return !request.precondition().isUnconditional()
        && !leader
            .writes()
            .resolvePrecondition(request)
            .allowsWrite(
                previous == null
                    ? leader.writes().predictVersion(request.tag())
                    : previous.store.version);
  }

  /**
   * Attaches {@code store} to the last waiting store. If that cannot take it, {@code store} is
   * queued for a page, which in an otherwise empty log batch only replaces cover.
   */
  private void attachFailingStore(PendingStore store) {
    PendingStore last = turns.isEmpty() ? null : turns.getLast().store;
    if (last != null && last.isUnsent() && last.fragmentCount <= MAX_SUPERSEDING_FRAGMENTS) {
      last.attachFailingStore(store);
      attachedCount++;
    } else {
      store.requestBatch();
    }
  }

  private void takeOverTurn(Turn turn, LatestStore successor) {
    successor.store.supersedeStore(turn.store);
    queuedHeadBytes += successor.store.headBytes - turn.store.headBytes;
    attachedCount++;
    turn.store = successor.store;
    successor.turn = turn;
  }

  /**
   * Gives {@code packer} the entries of waiting stores until it is full.
   *
   * @param fragmentQuota gives the most entries that a record of so many fragments may supply
   */
  public void fillPages(StorePacker packer, IntUnaryOperator fragmentQuota) {
    var served = new ArrayList<PendingStore>();
    for (removeFinishedStores(); !turns.isEmpty(); removeFinishedStores()) {
      PendingStore store = turns.element().store;
      if (store.refuseIfDelayed(delayLimit)) {
        continue;
      }
      if (store.addEntries(packer, fragmentQuota.applyAsInt(store.fragmentCount)) == 0) {
        break;
      }
      served.add(removeFirst());
    }
    served.stream().filter(PendingStore::hasUnsentEntries).forEach(PendingStore::requestBatch);
  }

  private PendingStore removeFirst() {
    PendingStore store = turns.remove().store;
    queuedHeadBytes -= store.headBytes;
    return store;
  }

  private @Nullable LatestStore findIfLatest(PendingStore store) {
    LatestStore latest = latestStores.get(store.request.tag());
    return latest != null && latest.store.equals(store) ? latest : null;
  }

  private final class Accounting implements PendingStore.Queue {
    @Override
    public void appendStore(PendingStore store) {
      var turn = new Turn(store);
      LatestStore latest = findIfLatest(store);
      if (latest != null) {
        latest.turn = turn;
      }
      queuedHeadBytes += store.headBytes;
      largeTransfers.enqueueTurn(turns, turn, store);
    }

    @Override
    public void onStoresDetached(int storeCount) {
      Invariants.checkAtMost("detached stores", storeCount, "attachedCount", attachedCount);
      attachedCount -= storeCount;
    }

    @Override
    public void releaseStore(PendingStore store) {
      if (findIfLatest(store) != null) {
        latestStores.remove(store.request.tag());
      }
      largeTransfers.removeTransfer(store);
      conditionVersionCount -= store.request.precondition().countVersions();
    }
  }
}
