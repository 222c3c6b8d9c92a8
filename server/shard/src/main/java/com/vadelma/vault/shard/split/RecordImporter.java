package com.vadelma.vault.shard.split;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.HandoverOperations;
import com.vadelma.vault.shard.split.SplitReply.Status;
import com.vadelma.vault.shard.split.SplitRequest.Activate;
import com.vadelma.vault.shard.split.SplitRequest.ListVersions;
import com.vadelma.vault.shard.split.SplitRequest.OpenSession;
import com.vadelma.vault.shard.split.SplitRequest.PutRecord;
import com.vadelma.vault.shard.split.SplitRequest.PutResults;
import com.vadelma.vault.shard.split.SplitRequest.RemoveRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The child's side of a handover: applies the parent's requests until it is activated.
 *
 * <p>A session exists only in one leader's memory. While it lasts, nothing but its own requests
 * changes the child's records, so the parent knows what the child holds. A change of leader or a
 * recovery ends it, and the parent compares the two directories again.
 */
final class RecordImporter {
  /** No version is in an empty {@code If-Match} list. */
  private static final Precondition NEVER_SATISFIED = new Precondition(new long[0], null);

  private final Directory directory;
  private final SplitEnvironment environment;
  private final HandoverOperations operations;
  private final Set<RecordTag> tagsInProgress = new HashSet<>();
  private long session;
  private long generation;

  RecordImporter(
      LeaderContext context,
      Directory directory,
      SplitEnvironment environment,
      HandoverOperations operations) {
    this.directory = directory;
    this.environment = environment;
    this.operations = operations;
    // Counts from the random epoch, so that no two leaders issue the same session.
    session = context.epoch;
  }

  void handleRequest(SplitRequest request, Consumer<SplitReply> callback) {
    boolean needsSession = !(request.body() instanceof OpenSession);
    if (environment.isActive(directory.getOwnership())) {
      confirmActivation(callback);
    } else if (needsSession && request.session() != session) {
      callback.accept(SplitReply.of(Status.SESSION_ENDED));
    } else if (needsSession && request.generation() < generation) {
      callback.accept(SplitReply.of(Status.FAILED));
    } else {
      generation = request.generation();
      runRequest(request.body(), callback);
    }
  }

  private void runRequest(SplitRequest.Body body, Consumer<SplitReply> callback) {
    switch (body) {
      case OpenSession _ -> openSession(callback);
      case ListVersions(TableSlice slice) ->
          callback.accept(
              new SplitReply(Status.DONE, 0, 0, directory.getRecords().listVersions(slice)));
      case PutRecord(RecordTag tag, Outcome.Found record) -> writeRecord(tag, record, callback);
      case RemoveRecord(RecordTag tag) -> writeRecord(tag, null, callback);
      case SplitRequest.PutCover(PutRecord put) ->
          operations.importRecord(
              createStore(put.tag(), NEVER_SATISFIED, put.record()),
              put.record().version(),
              _ -> callback.accept(SplitReply.of(Status.DONE)));
      case SplitRequest.PutPlaceholder(var command) -> writePlaceholder(command, callback);
      case SplitRequest.ListPlaceholders _, SplitRequest.FillPlaceholder _ ->
          callback.accept(SplitReply.of(Status.FAILED));
      case PutResults(var results) ->
          operations.commitCommands(results, () -> callback.accept(SplitReply.of(Status.DONE)));
      case Activate _ -> {
        session++;
        operations.commitCommands(
            List.of(new Command.ActivateShard()), () -> confirmActivation(callback));
      }
    }
  }

  /** The parent drops its records after this reply, so a recovery must not undo the activation. */
  private void confirmActivation(Consumer<SplitReply> callback) {
    operations.awaitBackup(() -> callback.accept(SplitReply.of(Status.ACTIVE)));
  }

  /** Replies once all that earlier sessions proposed, which may be an activation, is applied. */
  private void openSession(Consumer<SplitReply> callback) {
    long opened = ++session;
    if (!tagsInProgress.isEmpty()) {
      callback.accept(SplitReply.of(Status.FAILED));
      return;
    }
    operations.commitCommands(
        List.of(),
        () -> {
          if (environment.isActive(directory.getOwnership())) {
            confirmActivation(callback);
          } else {
            callback.accept(
                new SplitReply(Status.DONE, opened, directory.getRecordCount(), Map.of()));
          }
        });
  }

  /** Stores {@code record}, or deletes {@code tag} if it is null. */
  private void writeRecord(
      RecordTag tag, Outcome.@Nullable Found record, Consumer<SplitReply> callback) {
    long version = record == null ? Precondition.ABSENT : record.version();
    if (!tagsInProgress.add(tag)) {
      callback.accept(SplitReply.of(Status.FAILED));
      return;
    }
    Runnable sendReply =
        () -> {
          tagsInProgress.remove(tag);
          callback.accept(SplitReply.of(hasVersion(tag, version) ? Status.DONE : Status.FAILED));
        };
    Consumer<Outcome> onOutcome =
        _ -> {
          if (hasVersion(tag, version)) {
            sendReply.run();
          } else {
            // The commands of a failed write must be applied before the next write of its tag.
            operations.commitCommands(List.of(), sendReply);
          }
        };
    if (record == null) {
      operations.submitOperation(new Operation.Delete(tag, Precondition.NONE, null), onOutcome);
    } else if (hasVersion(tag, version)) {
      sendReply.run();
    } else {
      operations.importRecord(createStore(tag, Precondition.NONE, record), version, onOutcome);
    }
  }

  private static Operation.Store createStore(
      RecordTag tag, Precondition precondition, Outcome.Found record) {
    return new Operation.Store(
        tag, precondition, null, record.id(), record.body(), record.mediaType());
  }

  private void writePlaceholder(Command.ImportPlaceholder command, Consumer<SplitReply> callback) {
    if (!tagsInProgress.add(command.tag())) {
      callback.accept(SplitReply.of(Status.FAILED));
      return;
    }
    operations.commitCommands(
        hasVersion(command.tag(), command.version()) ? List.of() : List.of(command),
        () -> {
          tagsInProgress.remove(command.tag());
          callback.accept(SplitReply.of(Status.DONE));
        });
  }

  private boolean hasVersion(RecordTag tag, long version) {
    return directory.getRecords().findVersion(tag) == version;
  }
}
