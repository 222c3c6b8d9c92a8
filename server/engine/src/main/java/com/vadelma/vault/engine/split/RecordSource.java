package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.split.SplitRequest.PutPlaceholder;
import com.vadelma.vault.engine.split.SplitRequest.PutRecord;
import com.vadelma.vault.engine.split.SplitRequest.RemoveRecord;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Requester;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a parent's records for a child, and remembers which were unreadable. */
final class RecordSource {
  private static final long NO_RETURNED_SLOT_COUNT = -1;

  private final ShardDirectory directory;
  private final HandoverOperations operations;

  /** For each unreadable record, the count of returned slots before its last fetch. */
  private final Map<RecordTag, Long> returnedSlotCounts = new LinkedHashMap<>();

  /**
   * A record's state at some time during its fetch.
   *
   * @param request gives the child that state
   */
  record FetchedRecord(RecordTag tag, long version, SplitRequest.Body request) {}

  RecordSource(ShardDirectory directory, HandoverOperations operations) {
    this.directory = directory;
    this.operations = operations;
  }

  /** Returns the length of the record's body, or 0 if it is absent. */
  int findBodyBytes(RecordTag tag) {
    RecordEntry entry = directory.findRecord(tag);
    return entry == null ? 0 : entry.bodyBytes();
  }

  /** {@code callback} gets null if the fetch must be repeated. */
  void fetchRecord(RecordTag tag, Requester requester, Consumer<@Nullable FetchedRecord> callback) {
    RecordEntry entry = directory.findRecord(tag);
    long returnedSlotCount = operations.getReturnedSlotCount();
    returnedSlotCounts.remove(tag);
    operations.submitOperation(
        new Operation.Fetch(tag, Precondition.NONE, false).withRequester(requester),
        outcome -> callback.accept(convertOutcome(tag, entry, returnedSlotCount, outcome)));
  }

  private @Nullable FetchedRecord convertOutcome(
      RecordTag tag, @Nullable RecordEntry entry, long returnedSlotCount, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Found found ->
          new FetchedRecord(tag, found.version(), new PutRecord(tag, found));
      case Outcome.NotFound _ -> new FetchedRecord(tag, Precondition.ABSENT, new RemoveRecord(tag));
      case Outcome.Refused(Outcome.RefusalCause cause)
          when cause == Outcome.RefusalCause.PAGE_UNREADABLE
              && entry != null
              && directory.findVersion(tag) == entry.version() -> {
        returnedSlotCounts.put(
            tag, entry.isPlaceholder() ? NO_RETURNED_SLOT_COUNT : returnedSlotCount);
        var command =
            new Command.ImportPlaceholder(
                tag, entry.version(), entry.bodyBytes(), directory.findIndexEntry(tag));
        yield new FetchedRecord(tag, entry.version(), new PutPlaceholder(command));
      }
      default -> null;
    };
  }

  /**
   * Returns false if a fetch would fail like the last one. Repeating that fetch would keep a shard
   * without clients in use.
   */
  boolean mayBeReadable(RecordTag tag) {
    RecordEntry entry = directory.findRecord(tag);
    Long returnedSlotCount = returnedSlotCounts.get(tag);
    return (entry == null || !entry.isPlaceholder())
        && (returnedSlotCount == null || returnedSlotCount != operations.getReturnedSlotCount());
  }

  /** Returns the records that were unreadable at their last fetch, and may be readable now. */
  List<RecordTag> listRepairedTags() {
    return returnedSlotCounts.keySet().stream().filter(this::mayBeReadable).toList();
  }
}
