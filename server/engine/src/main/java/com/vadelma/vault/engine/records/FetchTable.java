package com.vadelma.vault.engine.records;

import com.vadelma.vault.crypto.RecordCipher;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.cache.CachedBlock;
import com.vadelma.vault.engine.core.Barrier;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.shard.api.FairBudget;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.Requester;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers fetches from the directory, the cache or rounds.
 *
 * <p>A fetch returns a version that was current in applied state at some time between its arrival
 * and its answer, and the barrier shows that this state was not stale. A write that is applied
 * meanwhile answers the fetch from its own ciphertext, so that overwrites cannot starve it.
 */
final class FetchTable {
  private static final Logger LOG = LoggerFactory.getLogger(FetchTable.class);

  /** Above the misses of a full shard in one timeout, which a change of leader can accumulate. */
  private static final int MAX_READS = 8192;

  private static final long MAX_LARGE_BYTES = 128L << 20;

  private final LeaderContext context;
  private final Barrier barrier;
  private final BlockCache cache;
  private final OperationTracker tracker;
  private final RecordCryptor cryptor;
  private final AbsenceVersions absenceVersions;
  private final BulkPacer pacer;
  private final MissQueue misses;
  private final Map<RecordTag, RecordRead> reads = new HashMap<>();

  /** The bytes of the large records that are being read or decrypted. */
  private final FairBudget largeBytes = new FairBudget(MAX_LARGE_BYTES, MAX_LARGE_BYTES / 4);

  private final FairBudget readCounts = new FairBudget(MAX_READS, MAX_READS);

  FetchTable(
      LeaderContext context,
      Barrier barrier,
      BlockCache cache,
      OperationTracker tracker,
      RecordCryptor cryptor,
      AbsenceVersions absenceVersions,
      BulkPacer pacer) {
    this.pacer = pacer;
    this.context = context;
    this.barrier = barrier;
    this.cache = cache;
    this.tracker = tracker;
    this.cryptor = cryptor;
    this.absenceVersions = absenceVersions;
    misses = new MissQueue(context, cache, pacer, this::refuseWaiters);
  }

  MissQueue getMisses() {
    return misses;
  }

  void addFetch(PendingOperation pending) {
    Requester requester = pending.operation.requester();
    pacer.recordRequest(requester);
    barrier.addWaiter(
        () -> {
          pacer.recordLatency(
              requester, BulkPacer.Signal.BARRIER, context.nanoTime() - pending.arrivalNanos);
          pending.hasPassedBarrier = true;
          answerIfReady(pending);
        });
    startFetch(pending);
  }

  /**
   * Must follow each applied command that has changed the record of {@code tag}.
   *
   * @param store null for a delete
   */
  void onRecordChanged(RecordTag tag, @Nullable PendingStore store) {
    RecordRead read = reads.get(tag);
    if (read == null) {
      return;
    }
    endRead(read);
    RecordEntry entry = context.directory.findRecord(tag);
    RecordRead loggedRead = null;
    // The first blocks of a large store may have left the cache already.
    if (store != null && entry != null && entry.version() == store.version) {
      loggedRead = startRead(tag, entry, new byte[][] {store.encrypted.ciphertext()});
    }
    read.waiters.stream().filter(waiter -> !waiter.isFinished()).forEach(this::startFetch);
    if (loggedRead != null) {
      onBlockArrived(loggedRead);
    }
  }

  private void startFetch(PendingOperation pending) {
    var fetch = (Operation.Fetch) pending.operation;
    pending.onAbandoned = null;
    RecordEntry entry = context.directory.findRecord(fetch.tag());
    if (entry == null) {
      long absenceVersion = fetch.watchesAbsence() ? absenceVersions.assignVersion(fetch.tag()) : 0;
      setOutcome(pending, new Outcome.NotFound(absenceVersion));
    } else if (!fetch.precondition().passesIfMatch(entry.version())) {
      setOutcome(pending, new Outcome.PreconditionFailed());
    } else if (!fetch.precondition().passesIfNoneMatch(entry.version())) {
      setOutcome(pending, new Outcome.NotModified(entry.version()));
    } else if (fetch.metadataOnly() || entry.bodyBytes() > fetch.maxBodyBytes()) {
      fetchMetadata(pending, fetch.tag(), entry);
    } else if (entry.isPlaceholder()) {
      setOutcome(pending, new Outcome.Refused(RefusalCause.PAGE_UNREADABLE));
    } else {
      fetchBody(pending, fetch.tag(), entry);
    }
  }

  /** Reads no block. The media type is part of the ciphertext, so it is known only if cached. */
  private void fetchMetadata(PendingOperation pending, RecordTag tag, RecordEntry entry) {
    byte[][] blocks = new byte[entry.blocks().length][];
    if (entry.bodyBytes() > RecordCryptor.MAX_INLINE_BYTES || !copyCachedBlocks(entry, blocks)) {
      setOutcome(pending, new Outcome.Metadata(entry.version(), entry.bodyBytes(), null));
      return;
    }
    cryptor.openRecord(
        tag,
        entry,
        blocks,
        opened ->
            setOutcome(
                pending,
                new Outcome.Metadata(
                    entry.version(),
                    entry.bodyBytes(),
                    opened == null ? null : opened.mediaType())));
  }

  private void fetchBody(PendingOperation pending, RecordTag tag, RecordEntry entry) {
    pending.recordBytes = entry.bodyBytes();
    RecordRead read = reads.get(tag);
    if (read != null) {
      context.metrics.addCount(Counter.CACHE_MISSES, 1);
      addWaiter(read, pending);
      return;
    }
    Requester requester = pending.operation.requester();
    if (!largeBytes.hasRoom(requester, countLargeBytes(entry))) {
      tracker.abandonOperation(pending, RefusalCause.OVERLOADED);
      return;
    }
    byte[][] blocks = new byte[entry.blocks().length][];
    if (copyCachedBlocks(entry, blocks)) {
      context.metrics.addCount(Counter.CACHE_HITS, 1);
      openRecord(tag, entry, blocks, List.of(pending));
    } else if (!readCounts.hasRoom(requester, 1)) {
      tracker.abandonOperation(pending, RefusalCause.OVERLOADED);
    } else {
      context.metrics.addCount(Counter.CACHE_MISSES, 1);
      addWaiter(startRead(tag, entry, blocks), pending);
    }
  }

  private static int countLargeBytes(RecordEntry entry) {
    return entry.bodyBytes() > RecordCryptor.MAX_INLINE_BYTES ? entry.bodyBytes() : 0;
  }

  /** Fills the elements of {@code blocks} that are cached, and returns whether all are. */
  private boolean copyCachedBlocks(RecordEntry entry, byte[][] blocks) {
    boolean isComplete = true;
    for (int index = 0; index < blocks.length; index++) {
      CachedBlock cached = cache.findBlock(entry.blocks()[index]);
      byte[] value = cached == null ? null : cached.getValue();
      if (cached == null || value == null) {
        isComplete = false;
      } else {
        cache.markUsed(cached);
        blocks[index] = value;
      }
    }
    return isComplete;
  }

  private RecordRead startRead(RecordTag tag, RecordEntry entry, byte[][] blocks) {
    var read = new RecordRead(tag, entry, blocks, this::onBlockArrived);
    for (int index = 0; index < blocks.length; index++) {
      if (blocks[index] != null) {
        continue;
      }
      read.missingCount++;
      int block = entry.blocks()[index];
      // The round of an abandoned fetch, or the refill, supplies such a block.
      if (cache.findBlock(block) != null || context.directory.isPinned(block)) {
        cache.awaitBlock(block, context.directory.getBlockBytes(block)).setReader(read, index);
      } else {
        read.unrequestedIndexes.add(index);
      }
    }
    reads.put(tag, read);
    return read;
  }

  private void addWaiter(RecordRead read, PendingOperation pending) {
    if (read.owner == null) {
      admitRead(read, pending);
    } else {
      misses.promoteRead(read, pending);
    }
    read.waiters.add(pending);
    pending.onAbandoned =
        () -> {
          if (++read.abandonedCount == read.waiters.size()) {
            endRead(read);
          }
        };
  }

  private void admitRead(RecordRead read, PendingOperation pending) {
    Requester requester = pending.operation.requester();
    read.owner = requester;
    read.requester = requester;
    read.arrivalNanos = pending.arrivalNanos;
    readCounts.addAmount(requester, 1);
    largeBytes.addAmount(requester, countLargeBytes(read.entry));
    misses.addRead(read);
  }

  private void refuseWaiters(RecordRead read) {
    endRead(read);
    read.waiters.forEach(waiter -> tracker.abandonOperation(waiter, RefusalCause.OVERLOADED));
  }

  private void endRead(RecordRead read) {
    if (!read.isEnded) {
      read.isEnded = true;
      reads.remove(read.tag);
      if (read.owner != null) {
        readCounts.releaseAmount(read.owner, 1);
        largeBytes.releaseAmount(read.owner, countLargeBytes(read.entry));
        misses.removeRead(read);
      }
    }
  }

  private void onBlockArrived(RecordRead read) {
    if (read.missingCount == 0) {
      endRead(read);
      openRecord(read.tag, read.entry, read.blocks, read.waiters);
    } else if (read.isLarge()) {
      long now = context.nanoTime();
      read.waiters.forEach(waiter -> waiter.lastProgressNanos = now);
    }
  }

  private void openRecord(
      RecordTag tag, RecordEntry entry, byte[][] blocks, List<PendingOperation> waiters) {
    Requester requester =
        waiters.isEmpty() ? Requester.DEFAULT : waiters.getFirst().operation.requester();
    largeBytes.addAmount(requester, countLargeBytes(entry));
    cryptor.openRecord(
        tag,
        entry,
        blocks,
        opened -> {
          largeBytes.releaseAmount(requester, countLargeBytes(entry));
          Outcome outcome = createOutcome(entry, opened);
          for (PendingOperation waiter : waiters) {
            setOutcome(waiter, outcome);
          }
        });
  }

  private Outcome createOutcome(RecordEntry entry, RecordCipher.@Nullable Opened opened) {
    if (opened == null) {
      // A block that lacks a damaged slot is cached like any other, and fails here.
      if (cache.getIncompleteCount() + context.directory.getDamage().getIncompleteBlockCount()
          == 0) {
        LOG.error("Shard {} refuses a record whose blocks failed authentication", context.shard);
      }
      return new Outcome.Refused(RefusalCause.PAGE_UNREADABLE);
    }
    return new Outcome.Found(
        entry.version(), opened.id(), opened.body(), opened.mediaType(), opened.indexKeys());
  }

  private void setOutcome(PendingOperation pending, Outcome outcome) {
    pending.outcome = outcome;
    pending.trace.enterStage(Stage.COMMIT, context.nanoTime());
    answerIfReady(pending);
  }

  private void answerIfReady(PendingOperation pending) {
    if (pending.hasPassedBarrier && pending.outcome != null) {
      tracker.finishOperation(pending, pending.outcome);
    }
  }
}
