package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.split.SplitReply.Status;
import com.vadelma.vault.engine.split.SplitRequest.PutRecord;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An active child's side of the records that its parent could not read. A reply after which the
 * parent deletes a record waits for the backup.
 */
final class PlaceholderService {
  private final ShardDirectory directory;
  private final HandoverOperations operations;
  private final Set<RecordTag> tagsInProgress = new HashSet<>();

  PlaceholderService(ShardDirectory directory, HandoverOperations operations) {
    this.directory = directory;
    this.operations = operations;
  }

  static boolean isPlaceholder(ShardDirectory directory, RecordTag tag) {
    RecordEntry entry = directory.getPlaceholderCount() == 0 ? null : directory.findRecord(tag);
    return entry != null && entry.isPlaceholder();
  }

  void listPlaceholders(List<RecordTag> tags, Consumer<SplitReply> callback) {
    Map<RecordTag, Long> versions = findPlaceholders(tags);
    if (versions.size() == tags.size()) {
      // The parent deletes nothing and keeps asking, which must not make an idle child write.
      callback.accept(new SplitReply(Status.DONE, 0, 0, versions));
      return;
    }
    // Commits a log entry first, since a deposed leader may not have applied the placeholders.
    operations.commitCommands(
        List.of(),
        () -> {
          var reply = new SplitReply(Status.DONE, 0, 0, findPlaceholders(tags));
          operations.awaitProvenBackup(() -> callback.accept(reply));
        });
  }

  private Map<RecordTag, Long> findPlaceholders(List<RecordTag> tags) {
    var versions = new LinkedHashMap<RecordTag, Long>();
    tags.stream()
        .filter(tag -> isPlaceholder(directory, tag))
        .forEach(tag -> versions.put(tag, directory.findVersion(tag)));
    return versions;
  }

  /** Stores the record of {@code put} unless a client has replaced or deleted its placeholder. */
  void fillPlaceholder(PutRecord put, Consumer<SplitReply> callback) {
    if (!isPlaceholder(directory, put.tag()) || !tagsInProgress.add(put.tag())) {
      callback.accept(SplitReply.of(Status.FAILED));
      return;
    }
    long version = put.record().version();
    // The commands of a failed store must be applied before the next store of its version.
    operations.importRecord(
        put.createStore(new Precondition(new long[] {version}, null)),
        version,
        _ -> operations.commitCommands(List.of(), () -> finishFill(put.tag(), callback)));
  }

  private void finishFill(RecordTag tag, Consumer<SplitReply> callback) {
    tagsInProgress.remove(tag);
    Status status = isPlaceholder(directory, tag) ? Status.FAILED : Status.DONE;
    operations.awaitProvenBackup(() -> callback.accept(SplitReply.of(status)));
  }
}
