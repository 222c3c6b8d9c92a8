package com.vadelma.vault.shard;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds accepted stores into rounds, in turns. {@link PendingStore} writes and proposes each.
 *
 * <p>Two kinds of store are not written: one that an unconditional store of the same record
 * supersedes before its round leaves, and one whose precondition is expected to fail. Each is
 * attached to a store that has sent nothing yet, and is proposed with it as a {@link
 * Command.UnwrittenStore}, so all providers have replied since it arrived. Only the directory
 * decides its result. If by then it needs a page after all, or the other store is abandoned, it is
 * queued instead of proposed, and so can still be refused.
 */
final class StoreQueue {
  private static final int MAX_QUEUED_STORES = 2048;

  /**
   * The ETags in the conditions of all stores in progress, at up to 10 bytes each. Any of those
   * stores may depend on one page, and must then share a log entry.
   */
  private static final int MAX_CONDITION_VERSIONS = 32_768;

  /** A store of more fragments takes several rounds, so no other store waits for it. */
  private static final int MAX_SUPERSEDING_FRAGMENTS = 4;

  private final PendingStore.Dependencies leader;
  private final ArrayDeque<QueueNode> queue = new ArrayDeque<>();

  /** For each record, the last store in progress that is expected to take effect soon. */
  private final Map<RecordTag, QueuedStore> latestStores = new HashMap<>();

  private final LargeTransfers largeTransfers = new LargeTransfers();
  private final QueueDelayLimit delayLimit = new QueueDelayLimit();
  private long nextVersion;
  private long queuedHeadBytes;
  private int attachedCount;
  private int conditionVersionCount;
  private int maxSuppliedFragments;

  /** A superseding store inherits the node, so a busy record is not moved back again and again. */
  private static final class QueueNode {
    private QueuedStore store;

    QueueNode(QueuedStore store) {
      this.store = store;
    }
  }

  StoreQueue(PendingStore.Dependencies leader) {
    this.leader = leader;
    // Counting from a random origin keeps versions apart across leaders and recoveries.
    nextVersion = leader.context().random.nextLong();
  }

  /** Returns the number of stores that wait for a round. */
  int size() {
    while (!queue.isEmpty() && queue.element().store.write.isFinished()) {
      removeFirst();
    }
    return queue.size();
  }

  /** Returns the pages that one entry of each waiting store would fill. */
  int estimatePages() {
    return (int) Math.ceilDiv(queuedHeadBytes, leader.context().pageCapacity);
  }

  /** Returns the most fragments that any waiting store has left to send. */
  int getMaxRemainingFragments() {
    return largeTransfers.getMaxRemainingFragments();
  }

  void addStore(PendingOperation pending, Operation.Store request) {
    nextVersion += nextVersion == Precondition.ABSENT ? 1 : 0;
    var store = new QueuedStore(pending, request, nextVersion++);
    int versionCount = request.precondition().countVersions();
    if (queue.size() + attachedCount >= MAX_QUEUED_STORES
        || conditionVersionCount + versionCount > MAX_CONDITION_VERSIONS
        || !largeTransfers.tryAddTransfer(store.write)) {
      leader.tracker().abandon(pending, Outcome.RefusalCause.OVERLOADED);
      return;
    }
    conditionVersionCount += versionCount;
    store.reservedVersionCount = versionCount;
    pending.onAbandoned = store::discard;
    QueuedStore previous = latestStores.get(request.tag());
    boolean unconditional = request.precondition().isUnconditional();
    if (!unconditional
        && !request
            .precondition()
            .allowsWrite(
                previous == null
                    ? leader.writes().predictVersion(request.tag())
                    : previous.write.version)) {
      attachFailingStore(store);
    } else if (store.write.fragmentCount > MAX_SUPERSEDING_FRAGMENTS) {
      store.enqueueStore();
    } else {
      latestStores.put(request.tag(), store);
      if (unconditional && previous != null && previous.node != null && previous.write.isUnsent()) {
        supersedeStore(previous.node, store);
      } else {
        store.enqueueStore();
      }
    }
  }

  /** Without a waiting store it is written: the round's floor has room for it. */
  private void attachFailingStore(QueuedStore store) {
    QueuedStore last = queue.isEmpty() ? null : queue.getLast().store;
    if (last != null
        && last.write.isUnsent()
        && last.write.fragmentCount <= MAX_SUPERSEDING_FRAGMENTS) {
      last.storesAfter.add(store);
      attachedCount++;
    } else {
      store.enqueueStore();
    }
  }

  private void supersedeStore(QueueNode node, QueuedStore store) {
    QueuedStore previous = node.store;
    store.storesBefore = previous.storesBefore;
    store.storesBefore.add(previous);
    store.storesBefore.addAll(previous.storesAfter);
    previous.storesBefore = new ArrayList<>();
    previous.storesAfter.clear();
    previous.node = null;
    store.node = node;
    node.store = store;
    attachedCount++;
    queuedHeadBytes += store.write.headBytes - previous.write.headBytes;
  }

  private void detachStores(List<QueuedStore> stores, Consumer<QueuedStore> action) {
    for (QueuedStore store : stores) {
      if (!store.write.isFinished()) {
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
    maxSuppliedFragments = 0;
    var served = new ArrayList<QueuedStore>();
    while (size() > 0) {
      if (queue.element().store.write.refuseIfDelayed(delayLimit)) {
        continue;
      }
      int entryCount = queue.element().store.write.addEntries(packer, fragmentQuota);
      if (entryCount == 0) {
        break;
      }
      maxSuppliedFragments = Math.max(maxSuppliedFragments, entryCount);
      served.add(removeFirst());
    }
    served.stream()
        .filter(store -> store.write.hasUnsentEntries())
        .forEach(QueuedStore::enqueueStore);
    return served.size();
  }

  /** Returns the most entries that one record supplied in the last call of {@link #fillPages}. */
  int getMaxSuppliedFragments() {
    return maxSuppliedFragments;
  }

  private QueuedStore removeFirst() {
    QueuedStore store = queue.remove().store;
    store.node = null;
    queuedHeadBytes -= store.write.headBytes;
    return store;
  }

  private final class QueuedStore implements PendingStore.Owner {
    private final Operation.Store request;
    private final PendingStore write;
    private @Nullable QueueNode node;
    private int reservedVersionCount;

    /** The unwritten stores that are proposed just before this one, in order of arrival. */
    private List<QueuedStore> storesBefore = new ArrayList<>();

    private final List<QueuedStore> storesAfter = new ArrayList<>();

    QueuedStore(PendingOperation pending, Operation.Store request, long version) {
      this.request = request;
      write = new PendingStore(leader, this, pending, request, version);
    }

    @Override
    public void enqueueStore() {
      if (node == null && !write.isFinished()) {
        node = new QueueNode(this);
        queuedHeadBytes += write.headBytes;
        largeTransfers.enqueueTurn(queue, node, write);
      }
    }

    @Override
    public void proposeWithAttachedStores(Runnable proposal) {
      detachStores(
          storesBefore, store -> store.proposeOrEnqueue(canFollowUnwritten(store.request)));
      proposal.run();
      detachStores(
          storesAfter,
          store -> store.proposeOrEnqueue(!leader.writes().wouldTakeEffect(store.request)));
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

    private void proposeOrEnqueue(boolean needsNoPage) {
      if (needsNoPage) {
        write.proposeUnwrittenStore();
      } else {
        enqueueStore();
      }
    }

    @Override
    public void releaseResources() {
      latestStores.remove(request.tag(), this);
      largeTransfers.removeTransfer(write);
      conditionVersionCount -= reservedVersionCount;
      reservedVersionCount = 0;
    }

    void discard() {
      releaseResources();
      detachStores(storesBefore, QueuedStore::enqueueStore);
      detachStores(storesAfter, QueuedStore::enqueueStore);
      write.abortStagedFragments();
    }
  }
}
