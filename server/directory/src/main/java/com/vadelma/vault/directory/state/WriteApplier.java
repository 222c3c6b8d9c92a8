package com.vadelma.vault.directory.state;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.BlockChain;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.records.RecordTable;
import com.vadelma.vault.directory.records.SavedResult;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Applies stores, uploads and deletes, and decides their preconditions and idempotency keys. */
final class WriteApplier {
  private static final int MAX_WRITE_BYTES = LoggedWrite.MAX_BLOCKS * StoredArray.SHARE_BYTES;

  private final Tables tables;
  private final RecordTable records;
  private final long clockMillis;

  WriteApplier(Tables tables, long clockMillis) {
    this.tables = tables;
    this.clockMillis = clockMillis;
    records = tables.records;
  }

  CommandResult applyAppendLog(Command.AppendLog append) {
    long freeBytes = (long) append.cellCount() * StoredArray.SHARE_BYTES;
    for (LoggedWrite write : append.writes()) {
      freeBytes -= write.byteCount();
      if (write.byteCount() < 0 || freeBytes < 0) {
        return CommandResult.REJECTED;
      }
      if (write instanceof LoggedWrite.Store store) {
        records.prefetchRecord(store.tag());
      }
    }
    if (!tables.log.appendBatch(append.extent(), append.firstCell(), append.cellCount())) {
      return CommandResult.REJECTED;
    }
    var results = new ArrayList<Result>(append.writes().size());
    int batchOffset = 0;
    for (LoggedWrite write : append.writes()) {
      results.add(
          switch (write) {
            case LoggedWrite.Gap _ -> Result.APPLIED;
            case LoggedWrite.UploadPart part -> applyUploadPart(part, results.size(), batchOffset);
            case LoggedWrite.Store store -> applyStore(store, results.size(), batchOffset);
          });
      batchOffset += write.byteCount();
    }
    return new CommandResult.Appended(results);
  }

  private Result applyUploadPart(LoggedWrite.UploadPart part, int writeIndex, int batchOffset) {
    BlockChain upload = records.getUpload(part.version());
    if (!canExtend(upload, part.offset(), part.byteCount())
        || part.byteCount() == 0
        || part.byteCount() % StoredArray.SHARE_BYTES != 0) {
      return Result.REJECTED;
    }
    records.putUpload(
        part.version(),
        logBlocks(upload, part.byteCount(), writeIndex, batchOffset, /* isDeferred= */ false));
    return Result.APPLIED;
  }

  private Result applyStore(LoggedWrite.Store store, int writeIndex, int batchOffset) {
    BlockChain upload = records.removeUpload(store.version());
    if (!canExtend(upload, store.uploadedBytes(), store.byteCount())
        || upload.byteCount() + store.byteCount() == 0
        || store.version() == Precondition.ABSENT
        || store.bodyBytes() < 0) {
      removeUploadedBlocks(upload);
      return Result.REJECTED;
    }
    RecordEntry previous = records.findRecord(store.tag());
    Result result = decideResult(previous, store.version(), store.precondition(), store.key());
    if (!result.changesRecord()) {
      removeUploadedBlocks(upload);
      return result;
    }
    int[] previousBlocks = previous == null ? new int[0] : previous.blocks();
    boolean isDeferred = previousBlocks.length > 0 && tables.blocks.isDirty(previousBlocks[0]);
    removeBlocks(previousBlocks);
    records.putRecord(
        store.tag(),
        previous,
        store.version(),
        store.bodyBytes(),
        store.saltHigh(),
        store.saltLow(),
        logBlocks(upload, store.byteCount(), writeIndex, batchOffset, isDeferred),
        store.indexEntry());
    return result;
  }

  Result applyDelete(Command.Delete delete) {
    RecordEntry previous = records.findRecord(delete.tag());
    Result result =
        decideResult(previous, Precondition.ABSENT, delete.precondition(), delete.key());
    if (result.changesRecord() && previous != null) {
      removeBlocks(previous.blocks());
      records.removeRecord(delete.tag(), previous);
    }
    return result;
  }

  boolean applyPlaceholder(Command.ImportPlaceholder placeholder) {
    if (placeholder.version() == Precondition.ABSENT || placeholder.bodyBytes() < 0) {
      return false;
    }
    RecordEntry previous = records.findRecord(placeholder.tag());
    if (previous != null) {
      removeBlocks(previous.blocks());
    }
    records.putRecord(
        placeholder.tag(),
        previous,
        placeholder.version(),
        placeholder.bodyBytes(),
        /* saltHigh= */ 0,
        /* saltLow= */ 0,
        BlockChain.EMPTY,
        placeholder.indexEntry());
    return true;
  }

  /** Returns false if {@code version} has no upload. */
  boolean abortUpload(long version) {
    BlockChain upload = records.removeUpload(version);
    removeUploadedBlocks(upload);
    return upload.byteCount() > 0;
  }

  private boolean canExtend(BlockChain upload, int offset, int byteCount) {
    return offset == upload.byteCount()
        && byteCount <= Math.min(MAX_WRITE_BYTES, RecordTable.MAX_CIPHERTEXT_BYTES - offset)
        && tables.blocks.getBlockCount() + BlockChain.countBlocks(byteCount)
            <= BlockTable.MAX_BLOCK_COUNT;
  }

  /** Returns {@code chain} with dirty blocks for the batch's bytes from {@code batchOffset}. */
  private BlockChain logBlocks(
      BlockChain chain, int byteCount, int writeIndex, int batchOffset, boolean isDeferred) {
    int firstBlock = chain.firstBlock();
    int lastBlock = chain.lastBlock();
    for (int offset = 0; offset < byteCount; offset += StoredArray.SHARE_BYTES) {
      int blockBytes = Math.min(StoredArray.SHARE_BYTES, byteCount - offset);
      lastBlock = tables.log.addBlock(lastBlock, batchOffset + offset, blockBytes, isDeferred);
      firstBlock = firstBlock == NONE ? lastBlock : firstBlock;
      tables.listener.onBlockLogged(lastBlock, writeIndex, batchOffset + offset, blockBytes);
    }
    return new BlockChain(firstBlock, lastBlock, chain.byteCount() + byteCount);
  }

  private void removeUploadedBlocks(BlockChain upload) {
    removeBlocks(
        tables.blocks.listChain(upload.firstBlock(), BlockChain.countBlocks(upload.byteCount())));
  }

  private void removeBlocks(int[] chain) {
    tables.blocks.removeChain(chain, tables.arrays);
    for (int block : chain) {
      tables.damage.removeBlock(block);
      tables.listener.onBlockRemoved(block);
    }
  }

  /**
   * Returns the result of a write, and saves it under {@code key}. {@code newVersion} is {@link
   * Precondition#ABSENT} for a delete.
   */
  private Result decideResult(
      @Nullable RecordEntry previous,
      long newVersion,
      Precondition precondition,
      @Nullable IdempotencyKey key) {
    Result firstResult = key == null ? null : tables.savedResults.findResult(key, clockMillis);
    if (firstResult != null) {
      return firstResult;
    }
    long currentVersion = previous == null ? Precondition.ABSENT : previous.version();
    Result result;
    if (!precondition.allowsWrite(currentVersion)) {
      result = new Result(Result.Status.PRECONDITION_FAILED, 0, false);
    } else if (newVersion == Precondition.ABSENT) {
      result = new Result(Result.Status.DELETED, 0, false, currentVersion);
    } else {
      Result.Status status = previous == null ? Result.Status.CREATED : Result.Status.REPLACED;
      result = new Result(status, newVersion, false, currentVersion);
    }
    if (key != null) {
      tables.savedResults.putResult(
          new SavedResult(key, result.status(), result.version()), clockMillis);
    }
    return result;
  }
}
