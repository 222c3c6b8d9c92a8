package com.vadelma.vault.shard.split;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.api.SplitStatus;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.HandoverOperations;
import com.vadelma.vault.shard.records.PendingOperation;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's part in splitting: it refuses the records that its shard does not own, runs the
 * shard's handovers one at a time, and answers its parent. Used on the shard thread only.
 */
public final class SplitService {
  private static final Logger LOG = LoggerFactory.getLogger(SplitService.class);

  private final LeaderContext context;
  private final Directory directory;
  private final Ownership ownership;
  private final SplitEnvironment environment;
  private final HandoverOperations operations;
  private final RecordImporter importer;
  private final PlaceholderService placeholders;
  private final Predicate<Operation> ownerTest = this::isOwner;
  private @Nullable Handover current;
  private @Nullable HandoverAttempt attempt;
  private @Nullable RecordDropper dropper;
  private boolean isCommitting;

  /** Null until the first tick, when all earlier epochs' log entries are applied. */
  private @Nullable RetainedRecords retainedRecords;

  public SplitService(
      LeaderContext context,
      Directory directory,
      SplitEnvironment environment,
      HandoverOperations operations) {
    this.context = context;
    this.directory = directory;
    this.environment = environment;
    this.operations = operations;
    ownership = directory.getOwnership();
    importer = new RecordImporter(context, directory, environment, operations);
    placeholders = new PlaceholderService(directory.getRecords(), operations);
  }

  /** Returns a replica's status. {@code leader} is null on a follower. */
  public static SplitStatus buildStatus(
      SplitEnvironment environment, Ownership ownership, @Nullable SplitService leader) {
    return new SplitStatus(
        environment.isActive(ownership),
        environment.handovers().get().stream()
            .map(
                handover ->
                    leader != null && handover.equals(leader.current)
                        ? leader.getProgress(handover)
                        : new SplitStatus.Progress(
                            handover.child(), ownership.getState(handover), 0, 0))
            .toList(),
        ownership.listChildren());
  }

  private SplitStatus.Progress getProgress(Handover handover) {
    int droppedPercent = dropper == null ? 0 : dropper.getScannedPercent();
    return new SplitStatus.Progress(
        handover.child(),
        ownership.getState(handover),
        attempt == null ? droppedPercent : attempt.getScannedPercent(),
        attempt == null ? 0 : attempt.getFailedRecordCount());
  }

  /** Returns whether this shard may hold a copy of a record that a child has deleted since. */
  public boolean mayHoldMovedRecords() {
    return current != null
        || (retainedRecords == null
            ? !ownership.listChildren().isEmpty()
            : !retainedRecords.isComplete());
  }

  /** Runs or refuses a client's operation. All earlier epochs' log entries must be applied. */
  public void dispatchOperation(PendingOperation pending) {
    operations.dispatchOperation(pending, ownerTest);
  }

  private boolean isOwner(Operation operation) {
    return environment.isActive(ownership)
        && !ownership.isRelinquished(operation.tag())
        && (attempt == null || !attempt.isBlocked(operation));
  }

  /** Answers a request of this shard's parent. */
  public void handleRequest(SplitRequest request, Consumer<SplitReply> callback) {
    boolean isActive = environment.isActive(ownership);
    switch (request.body()) {
      case SplitRequest.ListPlaceholders(var tags) when isActive ->
          placeholders.listPlaceholders(tags, callback);
      // No write may be applied during the cutover of this shard's own handover.
      case SplitRequest.FillPlaceholder(var put)
          when isActive && (current == null || !current.hashClass().containsTag(put.tag())) ->
          placeholders.fillPlaceholder(put.tag(), put.record(), callback);
      case SplitRequest.ListPlaceholders _, SplitRequest.FillPlaceholder _ ->
          callback.accept(SplitReply.of(SplitReply.Status.FAILED));
      default -> importer.handleRequest(request, callback);
    }
  }

  public void onCommandsApplied(List<Command> commands, List<Result> results) {
    if (attempt != null) {
      attempt.onCommandsApplied(commands, results);
    }
  }

  public void runTick() {
    context.setReceivingHandover(!environment.isActive(ownership));
    if (retainedRecords == null) {
      retainedRecords =
          new RetainedRecords(context, ownership.listFinishedHandovers(), this::createDropper);
    }
    retainedRecords.runTick();
    if (current == null) {
      current = findNextHandover();
    }
    if (current == null || isCommitting) {
      return;
    }
    switch (ownership.getState(current)) {
      case COPYING, FROZEN -> runAttempt(current);
      case DROPPING -> dropRecords(current);
      case FINISHED -> {
        LOG.info("Shard {}: the handover to shard {} is finished.", context.shard, current.child());
        if (dropper != null && dropper.hasRetainedRecord()) {
          retainedRecords.addHandover(current);
        }
        current = null;
        dropper = null;
      }
    }
  }

  /** Prefers the directory's handover, which a lagging shard map may lack. */
  private @Nullable Handover findNextHandover() {
    Handover unfinished = ownership.findUnfinishedHandover();
    if (unfinished != null || !environment.isActive(ownership)) {
      return unfinished;
    }
    return environment.handovers().get().stream()
        .filter(handover -> ownership.getState(handover) == Handover.State.COPYING)
        .findFirst()
        .orElse(null);
  }

  private void runAttempt(Handover handover) {
    if (attempt != null
        && attempt.isChildActive()
        && ownership.getState(handover) == Handover.State.FROZEN) {
      commitState(handover, Handover.State.DROPPING);
    } else if (attempt != null && attempt.isChildActive()) {
      // Only a deposed leader, or one recovered from a damaged backup, lacks the freeze.
      commitState(handover, Handover.State.FROZEN);
    } else if (attempt == null || attempt.hasEnded()) {
      attempt =
          new HandoverAttempt(context, directory, operations, handover, environment.transport());
      attempt.startAttempt();
    } else {
      attempt.runTick();
    }
  }

  private void dropRecords(Handover handover) {
    if (dropper == null) {
      attempt = null;
      // A fetch from before the freeze would otherwise answer a dropped record as absent.
      operations.abandonOperations(handover.hashClass());
      dropper = createDropper(handover);
    }
    dropper.runTick();
    if (dropper.isComplete()) {
      commitState(handover, Handover.State.FINISHED);
    }
  }

  private RecordDropper createDropper(Handover handover) {
    return new RecordDropper(
        context, directory.getRecords(), operations, handover, environment.transport());
  }

  private void commitState(Handover handover, Handover.State state) {
    isCommitting = true;
    operations.commitCommands(
        List.of(new Command.AdvanceHandover(handover, state)), () -> isCommitting = false);
  }
}
