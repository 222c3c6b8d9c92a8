package com.vadelma.vault.engine.records;

import static com.vadelma.vault.directory.extents.StoredArray.SHARE_BYTES;

import com.vadelma.vault.crypto.RecordCipher;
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
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.OperationTrace.Stage;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encrypts stores and packs them into log batches: small ones first, and uploads in turns. */
final class StoreQueue implements WaitingWrites {
  private static final int MAX_WAITING_STORES = 4096;
  private static final int LARGE_STORE_BYTES = 64 << 10;
  private static final long MAX_LARGE_BYTES = 128L << 20;

  /** An upload leaves this much of the log and the cache, so that other stores need not wait. */
  private static final int UPLOAD_MARGIN_BYTES = 512 * SHARE_BYTES;

  private final LeaderContext context;
  private final Proposer proposer;
  private final BlockCache cache;
  private final OperationTracker tracker;
  private final RecordCryptor cryptor;
  private final WriteProposer writes;
  private final AbsenceVersions absenceVersions;
  private final ArrayDeque<PendingStore> stores = new ArrayDeque<>();
  private final ArrayDeque<PendingStore> uploads = new ArrayDeque<>();
  private final QueueDelayLimit delayLimit = new QueueDelayLimit();
  private long waitingBytes;
  private long largeBytes;
  private long lastVersion;

  StoreQueue(
      LeaderContext context,
      Proposer proposer,
      BlockCache cache,
      OperationTracker tracker,
      RecordCryptor cryptor,
      WriteProposer writes,
      AbsenceVersions absenceVersions) {
    this.context = context;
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
    if (stores.size() >= MAX_WAITING_STORES
        || largeBytes + countLargeBytes(pending) > MAX_LARGE_BYTES) {
      tracker.abandonOperation(pending, RefusalCause.OVERLOADED);
      return;
    }
    largeBytes += countLargeBytes(pending);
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
      largeBytes -= countLargeBytes(pending);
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
    (store.isUpload() ? uploads : stores).add(store);
  }

  /** Runs when {@code store} is answered without its result. */
  private void releaseStore(PendingStore store) {
    largeBytes -= countLargeBytes(store.pending);
    waitingBytes -= store.encrypted.ciphertext().length - store.batchedBytes;
    if (store.isUpload()) {
      uploads.remove(store);
      if (store.hasProposedPart) {
        proposer.enqueueCommand(new Command.AbortUpload(store.version), _ -> {});
      }
    }
    // Stores time out in order, so this keeps the queue short while no batch leaves.
    while (!stores.isEmpty() && stores.element().pending.isFinished()) {
      stores.remove();
    }
  }

  @Override
  public long getWaitingBytes() {
    return waitingBytes;
  }

  @Override
  public long getNeededBytes() {
    return Math.min(waitingBytes, PendingStore.MAX_PART_BYTES)
        + (uploads.isEmpty() ? 0 : UPLOAD_MARGIN_BYTES);
  }

  @Override
  public @Nullable BatchContents takeBatch(int maxBytes, long admissibleBytes) {
    var batch = new StoreBatch();
    long now = context.nanoTime();
    long limit = Math.min(maxBytes, admissibleBytes);
    // The oldest upload goes first once it has waited long, so that stores cannot starve it.
    PendingStore upload = uploads.peek();
    boolean isUploadLate =
        upload != null
            && now - upload.pending.lastProgressNanos > OperationTracker.TIMEOUT_NANOS / 4;
    if (isUploadLate && !tryAddUploadPart(batch, limit, now)) {
      return null;
    }
    while (!stores.isEmpty()) {
      PendingStore store = stores.element();
      if (store.pending.isFinished()) {
        stores.remove();
      } else if (delayLimit.shouldDrop(store.pending.arrivalNanos, now)) {
        tracker.abandonOperation(store.pending, RefusalCause.OVERLOADED);
      } else if (batch.byteCount + store.getNextPartBytes() <= limit) {
        batch.addPart(stores.remove(), now);
      } else {
        break;
      }
    }
    long uploadLimit = Math.min(maxBytes, admissibleBytes - UPLOAD_MARGIN_BYTES);
    boolean hasRoom = true;
    while (hasRoom) {
      hasRoom = tryAddUploadPart(batch, uploadLimit, now);
    }
    return batch.parts.isEmpty() ? null : batch;
  }

  private boolean tryAddUploadPart(StoreBatch batch, long limit, long nowNanos) {
    PendingStore upload = uploads.peek();
    if (upload == null || batch.byteCount + upload.getNextPartBytes() > limit) {
      return false;
    }
    batch.addPart(uploads.remove(), nowNanos);
    upload.pending.lastProgressNanos = nowNanos;
    if (upload.getNextPartBytes() > 0) {
      uploads.add(upload);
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
    private int byteCount;

    void addPart(PendingStore store, long nowNanos) {
      int partBytes = store.getNextPartBytes();
      parts.add(new Part(store, store.batchedBytes, partBytes, byteCount));
      store.pending.trace.enterStage(Stage.PROVIDERS, nowNanos);
      store.batchedBytes += partBytes;
      byteCount += partBytes;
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
            (store.isUpload() ? uploads : stores).addFirst(store);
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
          store.request.idempotencyKey());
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
          largeBytes -= pending.isFinished() ? 0 : countLargeBytes(pending);
          // The answer may still time out while it waits for the backup.
          pending.onAbandoned = null;
          writes.answerWrite(pending, result, parts.get(index).store);
        }
      }
    }
  }
}
