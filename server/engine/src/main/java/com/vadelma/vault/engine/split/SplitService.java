package com.vadelma.vault.engine.split;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Ownership;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.api.SplitStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's part in splitting: it decides which records its shard owns, runs the shard's
 * handovers one at a time, and answers its parent. Used on the shard thread only.
 */
public final class SplitService {
  private static final Logger LOG = LoggerFactory.getLogger(SplitService.class);
  private static final long HANDOVER_TICK_NANOS = MILLISECONDS.toNanos(5);

  /** A child refuses sessions while it writes its first arrays, which can take minutes. */
  private static final long ATTEMPT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A child that outgrows its reservation shows the sum of the moving records' sizes. */
  private static final double RESERVATION_MARGIN = 1.0625;

  private final LeaderContext context;
  private final Ownership ownership;
  private final SplitEnvironment environment;
  private final HandoverOperations operations;
  private final BooleanSupplier isServing;
  private final HandoverReceiver receiver;
  private final PlaceholderService placeholders;

  /** Those of the finished handovers whose records this shard may still hold. */
  private final List<RecordDropper> finishedDroppers = new ArrayList<>();

  private OptionalInt expectedBlockCount = OptionalInt.empty();
  private @Nullable Handover current;
  private @Nullable HandoverAttempt attempt;
  private @Nullable RecordDropper dropper;
  private long nextAttemptNanos;
  private boolean hasStarted;
  private boolean isCommitting;

  /** While {@code isServing} holds, the directory must be created and known to be current. */
  public SplitService(
      LeaderContext context,
      SplitEnvironment environment,
      HandoverOperations operations,
      BooleanSupplier isServing) {
    this.context = context;
    this.environment = environment;
    this.operations = operations;
    this.isServing = isServing;
    ownership = context.directory.getOwnership();
    receiver = new HandoverReceiver(context, environment, operations);
    placeholders = new PlaceholderService(context.directory, operations);
    nextAttemptNanos = context.nanoTime();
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

  /** Returns false for a child that does not serve its class yet. */
  public boolean isActive() {
    return environment.isActive(ownership);
  }

  /** Returns whether a client's operation may run. All earlier epochs must be applied. */
  public boolean isOwner(Operation operation) {
    return isActive()
        && !ownership.isRelinquished(operation.tag())
        && (attempt == null || !attempt.isBlocked(operation));
  }

  /** Returns whether this shard may hold a copy of a record that a child has deleted since. */
  public boolean mayHoldMovedRecords() {
    return hasStarted
        ? current != null || !finishedDroppers.isEmpty()
        : !ownership.listChildren().isEmpty();
  }

  /** Returns the blocks to reserve at the shard's creation; empty while its parent has not said. */
  public OptionalInt findReservedBlockCount() {
    return isActive() ? OptionalInt.of(0) : expectedBlockCount;
  }

  /** Returns how many shards will share this one's records. A split makes their parts equal. */
  public int countParts() {
    return listCopyingHandovers().size() + 1;
  }

  /** Returns the fraction of this shard's blocks for which children have yet to write arrays. */
  public double computeUnreservedFraction() {
    int partCount = countParts();
    boolean isCurrentReserved =
        current != null
            && ownership.getState(current) == Handover.State.COPYING
            && attempt != null
            && attempt.hasOpened();
    return Math.max(0, partCount - (isCurrentReserved ? 2 : 1)) / (double) partCount;
  }

  private List<Handover> listCopyingHandovers() {
    return environment.handovers().get().stream()
        .filter(handover -> ownership.getState(handover) == Handover.State.COPYING)
        .toList();
  }

  /** Answers a request of this shard's parent. */
  public void handleRequest(SplitRequest request, Consumer<SplitReply> callback) {
    if (request.body() instanceof SplitRequest.OpenSession(int blockCount)) {
      expectedBlockCount = OptionalInt.of(Math.clamp(blockCount, 0, BlockTable.MAX_BLOCK_COUNT));
    }
    if (!isServing.getAsBoolean()) {
      // A leader that has not begun to serve has no session.
      callback.accept(SplitReply.of(SplitReply.Status.FAILED));
      return;
    }
    switch (request.body()) {
      case SplitRequest.ListPlaceholders(var tags) when isActive() ->
          placeholders.listPlaceholders(tags, callback);
      // No write may be applied during the cutover of this shard's own handover.
      case SplitRequest.FillPlaceholder(var put)
          when isActive() && (current == null || !current.hashClass().containsTag(put.tag())) ->
          placeholders.fillPlaceholder(put, callback);
      case SplitRequest.ListPlaceholders _, SplitRequest.FillPlaceholder _ ->
          callback.accept(SplitReply.of(SplitReply.Status.FAILED));
      default -> receiver.handleRequest(request, callback);
    }
  }

  /** Must follow each applied store and delete, in the order of the log. */
  public void onWriteApplied(Operation.Write write, Result result) {
    if (attempt != null) {
      attempt.onWriteApplied(write, result);
    }
  }

  /** Starts the next handover, and continues the deletions of finished ones. */
  public void runPeriodicCheck() {
    context.setReceivingHandover(!isActive());
    if (!isServing.getAsBoolean()) {
      return;
    }
    if (!hasStarted) {
      hasStarted = true;
      ownership.listFinishedHandovers().forEach(each -> finishedDroppers.add(createDropper(each)));
    }
    finishedDroppers.forEach(RecordDropper::runTick);
    finishedDroppers.removeIf(RecordDropper::isComplete);
    if (current == null) {
      current = findNextHandover();
      runHandoverTick();
    }
  }

  /** Prefers the directory's handover, which a lagging shard map may lack. */
  private @Nullable Handover findNextHandover() {
    Handover unfinished = ownership.findUnfinishedHandover();
    if (unfinished != null || !isActive()) {
      return unfinished;
    }
    return listCopyingHandovers().stream().findFirst().orElse(null);
  }

  private void runHandoverTick() {
    if (current != null && !isCommitting && isServing.getAsBoolean()) {
      switch (ownership.getState(current)) {
        case COPYING, FROZEN -> runAttempt(current);
        case DROPPING -> dropRecords(current);
        case FINISHED -> finishHandover(current);
      }
    }
    if (current != null) {
      context.schedule(HANDOVER_TICK_NANOS, this::runHandoverTick);
    }
  }

  private void runAttempt(Handover handover) {
    if (attempt != null && attempt.isChildActive()) {
      // Only a deposed leader, or one recovered from a damaged backup, lacks the freeze.
      boolean isFrozen = ownership.getState(handover) == Handover.State.FROZEN;
      commitState(handover, isFrozen ? Handover.State.DROPPING : Handover.State.FROZEN);
    } else if (attempt != null && !attempt.hasEnded()) {
      attempt.runTick();
    } else if (context.nanoTime() - nextAttemptNanos >= 0) {
      nextAttemptNanos = context.nanoTime() + ATTEMPT_INTERVAL_NANOS;
      attempt = new HandoverAttempt(context, operations, handover, environment.transport());
      attempt.startAttempt(estimateChildBlockCount());
    }
  }

  private int estimateChildBlockCount() {
    int partCount = Math.max(2, countParts());
    return (int) (RESERVATION_MARGIN * context.directory.getBlockCount() / partCount);
  }

  private void dropRecords(Handover handover) {
    if (dropper == null) {
      attempt = null;
      // A fetch from before the freeze would otherwise answer a dropped record as absent.
      operations.abandonOperations(handover.hashClass());
      dropper = createDropper(handover);
    }
    dropper.runTick();
    if (dropper.hasFinishedFirstPass()) {
      commitState(handover, Handover.State.FINISHED);
    }
  }

  private void finishHandover(Handover handover) {
    LOG.info("Shard {}: the handover to shard {} is finished.", context.shard, handover.child());
    if (dropper != null) {
      finishedDroppers.add(dropper);
    }
    current = null;
    dropper = null;
  }

  private RecordDropper createDropper(Handover handover) {
    return new RecordDropper(context, operations, handover, environment.transport());
  }

  private void commitState(Handover handover, Handover.State state) {
    isCommitting = true;
    operations.commitCommands(
        List.of(new Command.AdvanceHandover(handover, state)), () -> isCommitting = false);
  }
}
