package com.vadelma.vault.engine.split;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.split.SplitReply.Status;
import com.vadelma.vault.engine.split.SplitRequest.Activate;
import com.vadelma.vault.engine.split.SplitRequest.FillPlaceholder;
import com.vadelma.vault.engine.split.SplitRequest.ListPlaceholders;
import com.vadelma.vault.engine.split.SplitRequest.ListVersions;
import com.vadelma.vault.engine.split.SplitRequest.OpenSession;
import com.vadelma.vault.engine.split.SplitRequest.PutCover;
import com.vadelma.vault.engine.split.SplitRequest.PutPlaceholder;
import com.vadelma.vault.engine.split.SplitRequest.PutRecord;
import com.vadelma.vault.engine.split.SplitRequest.PutResults;
import com.vadelma.vault.engine.split.SplitRequest.RemoveRecord;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The child's side of a handover: applies the parent's requests until it is activated.
 *
 * <p>A session exists only in one leader's memory. While it lasts, nothing but its own requests
 * changes the child's records, so the parent knows what the child holds. A change of leader or a
 * recovery ends it, and the parent compares the two directories again.
 */
final class HandoverReceiver {
  // No version is in an empty list. Both have the same length in a log entry, which the backup
  // shows.
  private static final Precondition NEVER_SATISFIED = new Precondition(new long[0], null);
  private static final Precondition ALWAYS_SATISFIED = new Precondition(null, new long[0]);

  private static final long NO_SESSION = 0;

  private final LeaderContext context;
  private final ShardDirectory directory;
  private final SplitEnvironment environment;
  private final HandoverOperations operations;
  private final Set<RecordTag> tagsInProgress = new HashSet<>();
  private long session = NO_SESSION;
  private long generation;

  HandoverReceiver(
      LeaderContext context, SplitEnvironment environment, HandoverOperations operations) {
    this.context = context;
    this.environment = environment;
    this.operations = operations;
    directory = context.directory;
  }

  void handleRequest(SplitRequest request, Consumer<SplitReply> callback) {
    boolean needsSession = !(request.body() instanceof OpenSession);
    if (environment.isActive(directory.getOwnership())) {
      confirmActivation(callback);
    } else if (needsSession && (session == NO_SESSION || request.session() != session)) {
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
          callback.accept(new SplitReply(Status.DONE, 0, 0, listVersions(slice)));
      // A record that is sent again is logged like cover, and keeps its blocks.
      case PutRecord put -> storeRecord(put, hasRecord(put), callback);
      case RemoveRecord(RecordTag tag) -> deleteRecord(tag, callback);
      case PutCover(PutRecord put) -> storeRecord(put, true, callback);
      case PutPlaceholder(var command) -> storePlaceholder(command, callback);
      case ListPlaceholders _, FillPlaceholder _ -> callback.accept(SplitReply.of(Status.FAILED));
      case PutResults(var results) ->
          operations.commitCommands(
              results.stream().map(Command.ImportResult::new).toList(),
              () -> callback.accept(SplitReply.of(Status.DONE)));
      case Activate _ -> {
        session = NO_SESSION;
        operations.commitCommands(
            List.of(new Command.ActivateShard()), () -> confirmActivation(callback));
      }
    }
  }

  /** The parent drops its records after this reply, so a recovery must not undo the activation. */
  private void confirmActivation(Consumer<SplitReply> callback) {
    operations.awaitProvenBackup(() -> callback.accept(SplitReply.of(Status.ACTIVE)));
  }

  /** Replies once all that earlier sessions proposed, which may be an activation, is applied. */
  private void openSession(Consumer<SplitReply> callback) {
    // Is random, so that no two leaders issue the same session.
    long opened = context.random.nextLong() | 1;
    session = opened;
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

  /** A placeholder differs from any state of the parent, which thus tries its record again. */
  private Map<RecordTag, Long> listVersions(TableSlice slice) {
    var versions = new LinkedHashMap<>(directory.listVersions(slice));
    versions.replaceAll((tag, version) -> isPlaceholder(tag) ? Precondition.ABSENT : version);
    return versions;
  }

  private void storeRecord(PutRecord put, boolean isCover, Consumer<SplitReply> callback) {
    if (tryBeginWrite(put.tag(), callback)) {
      operations.importRecord(
          put.createStore(isCover ? NEVER_SATISFIED : ALWAYS_SATISFIED),
          put.record().version(),
          outcome -> finishWrite(put.tag(), outcome, callback));
    }
  }

  private void deleteRecord(RecordTag tag, Consumer<SplitReply> callback) {
    if (tryBeginWrite(tag, callback)) {
      operations.submitOperation(
          new Operation.Delete(tag, Precondition.NONE, null),
          outcome -> finishWrite(tag, outcome, callback));
    }
  }

  /** Cover fails like a record's write, so that the parent retries both alike. */
  private void finishWrite(RecordTag tag, Outcome outcome, Consumer<SplitReply> callback) {
    if (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown) {
      // The commands of a failed write must be applied before the next write of its tag.
      operations.commitCommands(List.of(), () -> endWrite(tag, false, callback));
    } else {
      endWrite(tag, true, callback);
    }
  }

  /** Keeps a readable copy of the same version. */
  private void storePlaceholder(Command.ImportPlaceholder command, Consumer<SplitReply> callback) {
    RecordTag tag = command.tag();
    if (tryBeginWrite(tag, callback)) {
      operations.commitCommands(
          directory.findVersion(tag) == command.version() ? List.of() : List.of(command),
          () -> endWrite(tag, directory.findVersion(tag) == command.version(), callback));
    }
  }

  private boolean tryBeginWrite(RecordTag tag, Consumer<SplitReply> callback) {
    boolean hasBegun = tagsInProgress.add(tag);
    if (!hasBegun) {
      callback.accept(SplitReply.of(Status.FAILED));
    }
    return hasBegun;
  }

  private void endWrite(RecordTag tag, boolean isDone, Consumer<SplitReply> callback) {
    tagsInProgress.remove(tag);
    callback.accept(SplitReply.of(isDone ? Status.DONE : Status.FAILED));
  }

  private boolean hasRecord(PutRecord put) {
    return directory.findVersion(put.tag()) == put.record().version() && !isPlaceholder(put.tag());
  }

  private boolean isPlaceholder(RecordTag tag) {
    return PlaceholderService.isPlaceholder(directory, tag);
  }
}
