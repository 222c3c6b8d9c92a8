package com.vadelma.vault.shard.core;

import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.LogEntryCodec;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.ShardMetrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Batches a leader's commands into log entries and hands each command its result. Log entries leave
 * twice per round delay on average, since each has a fixed cost at every replica.
 */
public final class Proposer {
  /** Commands that arrive while this many log entries are uncommitted share the next log entry. */
  private static final int MAX_UNCOMMITTED_LOG_ENTRIES = 4;

  /**
   * A log entry ends once its commands may take this many bytes, but only after the placements of
   * its last page. The limits on waiting stores and the page size keep those under 1 MiB, so the
   * sum stays below {@link ReplicatedLog#MAX_ENTRY_BYTES}. At the default page size, a log entry of
   * this size fits in the smallest reserve of fallback pads.
   */
  private static final int TARGET_LOG_ENTRY_BYTES = 144 << 10;

  /** An idle leader still advances the directory's clock this often. */
  private static final long IDLE_LOG_ENTRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The most that one log entry advances the directory's clock. A longer pause of the leader counts
   * as time without one, and so cannot expire the idempotency keys of the queued commands.
   */
  private static final long MAX_ELAPSED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LeaderContext context;
  private final ReplicatedLog log;
  private final long term;
  private final Runnable onFailure;
  private final ArrayDeque<QueuedCommand> queue = new ArrayDeque<>();
  private final ArrayDeque<Proposal> uncommitted = new ArrayDeque<>();
  private final Pacer pacer;
  private long nextSequence;
  private long proposedTicket;
  private long clockNanos;
  private boolean hasAwaitedCommand;
  private boolean hasUrgentCommand;
  private boolean hasOverflowed;

  private record QueuedCommand(Command command, Consumer<Result> callback) {}

  private record Proposal(List<Consumer<Result>> callbacks, long ticket, long sentNanos) {}

  /**
   * Creates a proposer. {@code onFailure} runs when a log entry may be lost, and must stop the
   * leader.
   */
  public Proposer(LeaderContext context, ReplicatedLog log, long term, Runnable onFailure) {
    this.context = context;
    this.log = log;
    this.term = term;
    this.onFailure = onFailure;
    clockNanos = context.nanoTime();
    pacer = new Pacer(context);
  }

  public void enqueueCommand(Command command) {
    enqueueCommand(command, _ -> {});
  }

  /** Causes a log entry with {@code command}. {@code callback} receives the applied result. */
  public void enqueueCommand(Command command, Consumer<Result> callback) {
    hasAwaitedCommand = true;
    enqueueForNextLogEntry(command, callback);
  }

  /** Lets the next log entry leave up to one interval early, because a client waits for it. */
  public void expediteLogEntry() {
    hasUrgentCommand = true;
  }

  /** Enqueues a command that no request waits for, so it causes no log entry of its own. */
  public void enqueueForNextLogEntry(Command command, Consumer<Result> callback) {
    queue.add(new QueuedCommand(command, callback));
  }

  /** Proposes a log entry if commands or the barrier wait for one. The first begins the epoch. */
  public void proposeLogEntries() {
    while (uncommitted.size() < MAX_UNCOMMITTED_LOG_ENTRIES && needsLogEntry()) {
      var commands = new ArrayList<Command>();
      var callbacks = new ArrayList<Consumer<Result>>();
      int commandBytes = 0;
      // Exceeds the target size to keep placements in the log entry of their page. Once that is
      // applied the page can be read and retired, and the directory would reject a later placement.
      while (!queue.isEmpty()
          && (commandBytes < TARGET_LOG_ENTRY_BYTES
              || queue.element().command() instanceof Command.Placement)) {
        QueuedCommand queued = queue.remove();
        commandBytes += LogEntryCodec.computeMaxBytes(queued.command());
        commands.add(queued.command());
        callbacks.add(queued.callback());
      }
      hasOverflowed = !queue.isEmpty();
      hasUrgentCommand = false;
      pacer.recordEarlyEvent(context.roundDelay.getHalfNanos());
      hasAwaitedCommand = false;
      long now = context.nanoTime();
      clockNanos = now - Math.min(now - clockNanos, MAX_ELAPSED_NANOS);
      int elapsedMillis = (int) TimeUnit.NANOSECONDS.toMillis(now - clockNanos);
      clockNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
      proposedTicket = context.barrier.getLastTicket();
      uncommitted.add(new Proposal(callbacks, proposedTicket, now));
      var logEntry = new LogEntry(term, context.epoch, nextSequence++, elapsedMillis, commands);
      context.addCount(ShardMetrics.Counter.LOG_ENTRIES, 1);
      log.propose(term, LogEntryCodec.encodeLogEntry(logEntry), () -> context.execute(onFailure));
    }
  }

  private boolean needsLogEntry() {
    if (nextSequence == 0
        || hasOverflowed
        || context.nanoTime() - clockNanos > IDLE_LOG_ENTRY_NANOS) {
      return true;
    }
    return (hasAwaitedCommand || proposedTicket < context.barrier.getCommitDueTicket())
        && pacer.pollDueWithin(hasUrgentCommand ? context.roundDelay.getHalfNanos() : 0);
  }

  /** Delivers the results of this leader's oldest uncommitted log entry. */
  public void onLogEntryApplied(List<Result> results) {
    Proposal proposal = uncommitted.remove();
    Invariants.checkEqual(
        "the result count of a log entry", results.size(), proposal.callbacks().size());
    context.barrier.onLogEntryCommitted(proposal.ticket());
    for (int index = 0; index < results.size(); index++) {
      proposal.callbacks().get(index).accept(results.get(index));
    }
  }

  /** Returns whether a log entry has been uncommitted for more than {@code nanos}. */
  public boolean isStalledFor(long nanos) {
    return !uncommitted.isEmpty() && context.nanoTime() - uncommitted.element().sentNanos() > nanos;
  }
}
