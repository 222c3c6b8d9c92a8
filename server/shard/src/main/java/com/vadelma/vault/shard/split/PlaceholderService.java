package com.vadelma.vault.shard.split;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.records.HandoverOperations;
import com.vadelma.vault.shard.split.SplitReply.Status;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An active child's side of the records that its parent could not read. The parent deletes a record
 * after a reply, which therefore waits for the backup.
 */
final class PlaceholderService {
  private final RecordTable records;
  private final HandoverOperations operations;
  private final Set<RecordTag> tagsInProgress = new HashSet<>();

  PlaceholderService(RecordTable records, HandoverOperations operations) {
    this.records = records;
    this.operations = operations;
  }

  /** Commits a log entry first, since a deposed leader may not have applied the placeholders. */
  void listPlaceholders(List<RecordTag> tags, Consumer<SplitReply> callback) {
    operations.commitCommands(List.of(), () -> sendPlaceholders(tags, callback));
  }

  private void sendPlaceholders(List<RecordTag> tags, Consumer<SplitReply> callback) {
    var versions = new LinkedHashMap<RecordTag, Long>();
    tags.stream()
        .filter(this::isPlaceholder)
        .forEach(tag -> versions.put(tag, records.findVersion(tag)));
    operations.awaitBackup(() -> callback.accept(new SplitReply(Status.DONE, 0, 0, versions)));
  }

  /** Stores {@code record} unless a client has replaced or deleted its placeholder. */
  void fillPlaceholder(RecordTag tag, Outcome.Found record, Consumer<SplitReply> callback) {
    if (!isPlaceholder(tag) || !tagsInProgress.add(tag)) {
      callback.accept(SplitReply.of(Status.FAILED));
      return;
    }
    var store =
        new Operation.Store(
            tag,
            new Precondition(new long[] {record.version()}, null),
            null,
            record.id(),
            record.body(),
            record.mediaType());
    // The commands of a failed store must be applied before the next store of its version.
    operations.importRecord(
        store,
        record.version(),
        _ -> operations.commitCommands(List.of(), () -> finishFill(tag, callback)));
  }

  private void finishFill(RecordTag tag, Consumer<SplitReply> callback) {
    tagsInProgress.remove(tag);
    Status status = isPlaceholder(tag) ? Status.FAILED : Status.DONE;
    operations.awaitBackup(() -> callback.accept(SplitReply.of(status)));
  }

  private boolean isPlaceholder(RecordTag tag) {
    RecordLocation location = records.findRecord(tag);
    return location != null && location.isPlaceholder();
  }
}
