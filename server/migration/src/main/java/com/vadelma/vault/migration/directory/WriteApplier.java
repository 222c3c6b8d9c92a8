package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Result.Status;
import com.vadelma.vault.migration.directory.Command.Delete;
import com.vadelma.vault.migration.directory.Command.Store;
import com.vadelma.vault.migration.directory.Command.UnwrittenStore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Applies stores and deletes, and decides their preconditions and idempotency keys. */
final class WriteApplier {
  private final RecordTable records;
  private final IdempotencyTable idempotentResults;
  private final LongSupplier clockMillis;

  /**
   * The unwritten store that is current until its successor is applied; null between log entries.
   */
  private @Nullable UnwrittenStore supersededStore;

  WriteApplier(RecordTable records, IdempotencyTable idempotentResults, LongSupplier clockMillis) {
    this.records = records;
    this.idempotentResults = idempotentResults;
    this.clockMillis = clockMillis;
  }

  Result applyStore(Store store) {
    RecordLocation location = store.location();
    if (!records.isPublishable(store.tag(), location)) {
      return Result.REJECTED;
    }
    Result result =
        decideResult(store.tag(), location.version(), store.precondition(), store.key());
    if (result.changesRecord()) {
      records.putRecord(store.tag(), location);
    }
    supersededStore = null;
    // Frees the staged fragments of a store that had no effect. A published one has none left.
    records.abortStore(location.version());
    return saveResult(store.key(), result);
  }

  /**
   * Applies a store that has no page. {@code successor} must be applied in the same log entry, with
   * only unwritten stores between the two.
   */
  Result applyUnwrittenStore(UnwrittenStore store, Command successor) {
    Result result = decideResult(store.tag(), store.version(), store.precondition(), store.key());
    // Rejects a store with the successor's idempotency key. Its saved result would make the
    // successor a repetition, which would leave an unwritten version current.
    if ((result.changesRecord() || supersededStore != null)
        && successor instanceof Store next
        && store.key() != null
        && store.key().hasSameHash(next.key())) {
      return Result.REJECTED;
    }
    if (result.changesRecord()) {
      if (!(successor instanceof Store replacement && isCertainToReplace(replacement, store))) {
        return Result.REJECTED;
      }
      supersededStore = store;
    }
    return saveResult(store.key(), result);
  }

  Result applyDelete(Delete delete) {
    Result result =
        decideResult(delete.tag(), Precondition.ABSENT, delete.precondition(), delete.key());
    if (result.changesRecord()) {
      records.removeRecord(delete.tag());
    }
    return saveResult(delete.key(), result);
  }

  private boolean isCertainToReplace(Store replacement, UnwrittenStore store) {
    IdempotencyKey key = replacement.key();
    return replacement.tag().equals(store.tag())
        && replacement.precondition().isUnconditional()
        && (key == null || idempotentResults.findResult(key, clockMillis.getAsLong()) == null)
        && records.isPublishable(replacement.tag(), replacement.location());
  }

  /**
   * Returns the result of a write without applying it. {@code newVersion} is {@link
   * Precondition#ABSENT} for a delete.
   */
  private Result decideResult(
      RecordTag tag, long newVersion, Precondition precondition, @Nullable IdempotencyKey key) {
    Result firstResult =
        key == null ? null : idempotentResults.findResult(key, clockMillis.getAsLong());
    if (firstResult != null) {
      return firstResult;
    }
    long currentVersion =
        supersededStore != null && supersededStore.tag().equals(tag)
            ? supersededStore.version()
            : records.findVersion(tag);
    if (!precondition.allowsWrite(currentVersion)) {
      return new Result(Status.PRECONDITION_FAILED, 0, false);
    }
    if (newVersion == Precondition.ABSENT) {
      return new Result(Status.DELETED, 0, false, currentVersion);
    }
    return new Result(
        currentVersion == Precondition.ABSENT ? Status.CREATED : Status.REPLACED,
        newVersion,
        false,
        currentVersion);
  }

  private Result saveResult(@Nullable IdempotencyKey key, Result result) {
    if (key != null && !result.repeated()) {
      idempotentResults.putResult(key, result, clockMillis.getAsLong());
    }
    return result;
  }
}
