package com.vadelma.vault.engine.records;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;

import com.vadelma.vault.crypto.RecordCipher;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.cache.CachedBlock;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.log.BatchContents;
import com.vadelma.vault.engine.log.WaitingWrites;
import com.vadelma.vault.shard.api.FairBudget;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.Requester;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts stores and packs them into log batches: interactive ones first, then bulk ones, and
 * uploads in turns. Within each class, the requesters get equal bytes.
 */
final class StoreQueue implements WaitingWrites {
  private static final int MAX_WAITING_STORES = 4096;
  private static final int LARGE_STORE_BYTES = 64 << 10;
  private static final long MAX_LARGE_BYTES = 128L << 20;

  /** Keeps a batch's command below 1 MiB, whatever the preconditions and keys of its stores. */
  private static final int MAX_BATCH_OPTIONAL_LONGS = 32_768;

  /**
   * Uploads and bulk stores leave this much of the log and the cache, so that other stores need not
   * wait.
   */
  private static final int UPLOAD_MARGIN_BYTES = 512 * SHARE_BYTES;

  /** After this wait a lower class goes first, so that interactive stores cannot starve it. */
  private static final long MAX_YIELD_NANOS = OperationTracker.TIMEOUT_NANOS / 4;

  private final LeaderContext context;
  private final Proposer proposer;
  private final BlockCache cache;
  private final OperationTracker tracker;
  private final RecordCryptor cryptor;
  private final WriteProposer writes;
  private final AbsenceVersions absenceVersions;
  private final BulkPacer pacer;
  private final FairQueue<PendingStore> stores = new FairQueue<>(PendingStore::getRequester);
  private final FairQueue<PendingStore> bulkStores = new FairQueue<>(PendingStore::getRequester);
  private final FairQueue<PendingStore> uploads = new FairQueue<>(PendingStore::getRequester);
  private final QueueDelayLimit delayLimit;
  private final QueueDelayLimit bulkDelayLimit;
  private final FairBudget storeCounts = new FairBudget(MAX_WAITING_STORES, MAX_WAITING_STORES);
  private final FairBudget largeBytes = new FairBudget(MAX_LARGE_BYTES, MAX_LARGE_BYTES / 4);
  private long waitingBytes;
  private long lastBulkNanos;
  private long lastUploadNanos;
  private long lastVersion;

  StoreQueue(
      LeaderContext context,
      Proposer proposer,
      BlockCache cache,
      OperationTracker tracker,
      RecordCryptor cryptor,
      WriteProposer writes,
      AbsenceVersions absenceVersions,
      BulkPacer pacer) {
    this.pacer = pacer;
    lastBulkNanos = context.nanoTime();
    lastUploadNanos = lastBulkNanos;
    this.context = context;
    delayLimit = new QueueDelayLimit(context.nanoTime());
    bulkDelayLimit = new QueueDelayLimit(context.nanoTime());
    this.proposer = proposer;
    this.cache = cache;
    this.tracker = tracker;
    this.cryptor = cryptor;
    this.writes = writes;
    this.absenceVersions = absenceVersions;
    // Starts at a random version, so that versions differ across leaders and recoveries.
    lastVersion = context.random.nextLong();
  }

  void addStore(PendingOperation pending, Operation.Store request) {
    long version = pending.importedVersion == 0 ? createVersion() : pending.importedVersion;
    Requester requester = request.requester();
    if (pending.recordBytes < PendingStore.MAX_PART_BYTES) {
      pacer.recordRequest(requester);
    }
    if (!storeCounts.hasRoom(requester, 1)
        || !largeBytes.hasRoom(requester, countLargeBytes(pending))) {
      tracker.abandonOperation(pending, RefusalCause.OVERLOADED);
      return;
    }
    largeBytes.addAmount(requester, countLargeBytes(pending));
    cryptor.sealRecord(request, version, encrypted -> enqueueStore(pending, version, encrypted));
  }

  private long createVersion() {
    return ++lastVersion == 0 ? ++lastVersion : lastVersion;
  }

  private static int countLargeBytes(PendingOperation pending) {
    return pending.recordBytes > LARGE_STORE_BYTES ? pending.recordBytes : 0;
  }

  private void enqueueStore(PendingOperation pending, long version, RecordCipher.Sealed encrypted) {
    if (pending.isFinished()) {
      releaseLargeBytes(pending);
      return;
    }
    RecordEntry replaced = context.directory.findRecord(pending.operation.tag());
    boolean isCached =
        replaced != null
            && !replaced.isPlaceholder()
            && cache.findBlock(replaced.blocks()[0]) != null;
    var store = new PendingStore(pending, version, encrypted, isCached);
    pending.onAbandoned = () -> releaseStore(store);
    waitingBytes += encrypted.ciphertext().length;
    selectQueue(store).addLast(store);
    setQueued(store, true);
  }

  private FairQueue<PendingStore> selectQueue(PendingStore store) {
    return store.isUpload() ? uploads : store.getRequester().isBulk() ? bulkStores : stores;
  }

  private void setQueued(PendingStore store, boolean isQueued) {
    if (store.isQueued != isQueued) {
      store.isQueued = isQueued;
      storeCounts.addAmount(store.getRequester(), isQueued ? 1 : -1);
    }
  }

  private void releaseLargeBytes(PendingOperation pending) {
    largeBytes.releaseAmount(pending.operation.requester(), countLargeBytes(pending));
  }

  /** Runs when {@code store} is answered without its result. */
  private void releaseStore(PendingStore store) {
    releaseLargeBytes(store.pending);
    setQueued(store, false);
    waitingBytes -= store.encrypted.ciphertext().length - store.batchedBytes;
    if (store.isUpload()) {
      uploads.removeElement(store);
      if (store.hasProposedPart) {
        proposer.enqueueCommand(new Command.AbortUpload(store.version), _ -> {});
      }
    }
    // Stores time out in order, so this keeps the queue short while no batch leaves.
    selectQueue(store).removeFinished(store.getRequester(), other -> other.pending.isFinished());
  }

  @Override
  public long getWaitingBytes() {
    return waitingBytes;
  }

  @Override
  public long getNeededBytes() {
    return Math.min(waitingBytes, PendingStore.MAX_PART_BYTES)
        + (uploads.isEmpty() && bulkStores.isEmpty() ? 0 : UPLOAD_MARGIN_BYTES);
  }

  @Override
  public @Nullable BatchContents takeBatch(int maxBytes, long admissibleBytes) {
    var batch = new StoreBatch();
    long now = context.nanoTime();
    long limit = Math.min(maxBytes, admissibleBytes);
    PendingStore upload = uploads.findHead();
    boolean isUploadLate = upload != null && measureUploadWait(upload, now) > MAX_YIELD_NANOS;
    if (isUploadLate && hasCredit(upload) && !tryAddUploadPart(batch, limit, now)) {
      return null;
    }
    PendingStore bulk = bulkStores.findHead();
    if (bulk != null
        && Math.min(now - lastBulkNanos, now - bulk.pending.arrivalNanos) > MAX_YIELD_NANOS
        && hasCredit(bulk)) {
      addStores(
          bulkStores, batch, Math.min(limit, batch.byteCount + bulk.getNextPartBytes()), _ -> true);
    }
    addStores(stores, batch, limit, _ -> true);
    long lowerLimit = Math.min(maxBytes, admissibleBytes - UPLOAD_MARGIN_BYTES);
    // Uploads precede bulk stores, which would leave no room for a part.
    boolean hasRoom = true;
    while (hasRoom) {
      hasRoom = hasCredit(uploads.findHead()) && tryAddUploadPart(batch, lowerLimit, now);
    }
    addStores(bulkStores, batch, lowerLimit, this::hasCredit);
    return batch.parts.isEmpty() ? null : batch;
  }

  /** Paced uploads all wait long for their turns, so only a wait of their whole class counts. */
  private long measureUploadWait(PendingStore upload, long nowNanos) {
    long waitNanos = nowNanos - upload.pending.lastProgressNanos;
    return pacer.isContended(upload.getRequester())
        ? Math.min(waitNanos, nowNanos - lastUploadNanos)
        : waitNanos;
  }

  private void addStores(
      FairQueue<PendingStore> queue,
      StoreBatch batch,
      long limit,
      Predicate<PendingStore> mayStart) {
    long now = context.nanoTime();
    for (PendingStore store; (store = queue.findHead()) != null; ) {
      boolean isBulk = store.getRequester().isBulk();
      if (store.pending.isFinished()) {
        queue.removeHead();
      } else if ((isBulk ? bulkDelayLimit : delayLimit)
          .shouldDrop(store.pending.arrivalNanos, now)) {
        tracker.abandonOperation(store.pending, RefusalCause.OVERLOADED);
      } else if (batch.byteCount + store.getNextPartBytes() <= limit
          && batch.optionalLongCount < MAX_BATCH_OPTIONAL_LONGS
          && mayStart.test(store)) {
        if (isBulk) {
          lastBulkNanos = now;
          pacer.chargeBytes(store.getRequester(), store.getNextPartBytes());
        }
        queue.chargeHead(store.getNextPartBytes());
        queue.removeHead();
        setQueued(store, false);
        batch.addPart(store, now);
      } else {
        return;
      }
    }
  }

  private boolean hasCredit(@Nullable PendingStore store) {
    return store != null
        && (!pacer.isContended(store.getRequester()) || pacer.getCreditBytes() > 0);
  }

  private boolean tryAddUploadPart(StoreBatch batch, long limit, long nowNanos) {
    PendingStore upload = uploads.findHead();
    if (upload == null || batch.byteCount + upload.getNextPartBytes() > limit) {
      return false;
    }
    pacer.chargeBytes(upload.getRequester(), upload.getNextPartBytes());
    uploads.chargeHead(upload.getNextPartBytes());
    batch.addPart(upload, nowNanos);
    lastUploadNanos = nowNanos;
    upload.pending.lastProgressNanos = nowNanos;
    if (upload.getNextPartBytes() > 0) {
      uploads.requeueHead();
    } else {
      uploads.removeHead();
      setQueued(upload, false);
    }
    return true;
  }

  /** The ciphertext of {@code store} from {@code offset} on, at {@code batchOffset} of a batch. */
  private record Part(PendingStore store, int offset, int byteCount, int batchOffset) {
    boolean isLast() {
      return offset + byteCount == store.encrypted.ciphertext().length;
    }
  }

  private final class StoreBatch implements BatchContents {
    private final List<Part> parts = new ArrayList<>();
    private final List<LoggedWrite> proposedWrites = new ArrayList<>();
    private final long startNanos = context.nanoTime();
    private int byteCount;
    private int optionalLongCount;

    void addPart(PendingStore store, long nowNanos) {
      int partBytes = store.getNextPartBytes();
      parts.add(new Part(store, store.batchedBytes, partBytes, byteCount));
      store.pending.trace.enterStage(Stage.PROVIDERS, nowNanos);
      store.batchedBytes += partBytes;
      byteCount += partBytes;
      optionalLongCount +=
          store.pending.operation.precondition().countVersions()
              + (store.request.indexKeys().isEmpty() ? 0 : IndexEntry.MAX_KEY_COUNT + 1);
      waitingBytes -= partBytes;
    }

    @Override
    public int getByteCount() {
      return byteCount;
    }

    @Override
    public void copyBytes(byte[] buffer) {
      for (Part part : parts) {
        System.arraycopy(
            part.store.encrypted.ciphertext(),
            part.offset,
            buffer,
            part.batchOffset,
            part.byteCount);
      }
    }

    @Override
    public void onFailed() {
      for (Part part : parts.reversed()) {
        PendingStore store = part.store;
        if (!store.pending.isFinished()) {
          store.batchedBytes = part.offset;
          waitingBytes += part.byteCount;
          if (part.isLast()) {
            selectQueue(store).addFirst(store);
            setQueued(store, true);
          }
        }
      }
    }

    @Override
    public List<LoggedWrite> proposeWrites() {
      parts.forEach(part -> proposedWrites.add(proposePart(part)));
      return proposedWrites;
    }

    private LoggedWrite proposePart(Part part) {
      PendingStore store = part.store;
      if (!part.isLast() && !store.pending.isFinished()) {
        store.hasProposedPart = true;
        return new LoggedWrite.UploadPart(store.version, part.offset, part.byteCount);
      }
      if (!part.isLast() || !writes.tryMarkProposed(store.pending)) {
        return new LoggedWrite.Gap(part.byteCount);
      }
      return new LoggedWrite.Store(
          store.request.tag(),
          store.version,
          store.encrypted.saltHigh(),
          store.encrypted.saltLow(),
          store.request.body().length,
          part.offset,
          part.byteCount,
          absenceVersions.resolvePrecondition(store.request),
          store.request.idempotencyKey(),
          cryptor.computeIndexEntry(store.request));
    }

    @Override
    public void onBlockLogged(int block, int writeIndex, int batchOffset, int blockBytes) {
      Part part = parts.get(writeIndex);
      byte[] ciphertext = part.store.encrypted.ciphertext();
      int offset = part.offset + batchOffset - part.batchOffset;
      CachedBlock cached =
          cache.pinBlock(
              block,
              blockBytes == ciphertext.length
                  ? ciphertext
                  : Arrays.copyOfRange(ciphertext, offset, offset + blockBytes));
      if (part.store.replacesCachedRecord) {
        cache.markUsed(cached);
      }
    }

    @Override
    public void onApplied(List<Result> results) {
      for (int index = 0; index < parts.size(); index++) {
        PendingOperation pending = parts.get(index).store.pending;
        Result result = results.get(index);
        if (result.status() == Result.Status.REJECTED) {
          throw new IllegalStateException("the directory rejected a logged write");
        }
        if (proposedWrites.get(index) instanceof LoggedWrite.Store) {
          if (!pending.isFinished()) {
            releaseLargeBytes(pending);
          }
          if (countLargeBytes(pending) == 0) {
            pacer.recordLatency(
                pending.operation.requester(),
                BulkPacer.Signal.LOG,
                context.nanoTime() - startNanos);
          }
          // The answer may still time out while it waits for the backup.
          pending.onAbandoned = null;
          writes.answerWrite(pending, result, parts.get(index).store);
        }
      }
    }
  }
}
