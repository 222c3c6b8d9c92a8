package com.vadelma.vault.engine.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.shard.api.ShardMetrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Batches a leader's commands into log entries and hands each command its result. A log entry has a
 * fixed cost at every replica, so commands wait for the next round's unless they are expedited.
 */
public final class Proposer {
  /** Commands that arrive while this many log entries are uncommitted share the next log entry. */
  private static final int MAX_UNCOMMITTED_LOG_ENTRIES = 4;

  /**
   * A log entry ends once its commands may take this many bytes. No command takes over 1 MiB, so
   * the sum stays below {@link ReplicatedLog#MAX_ENTRY_BYTES}.
   */
  private static final int TARGET_LOG_ENTRY_BYTES = 144 << 10;

  /** An idle leader still advances the directory's clock this often. */
  private static final long IDLE_LOG_ENTRY_NANOS = SECONDS.toNanos(1);

  /**
   * The most that one log entry advances the directory's clock. A longer pause of the leader counts
   * as time without one, and so cannot expire the idempotency keys of the queued commands.
   */
  private static final long MAX_ELAPSED_NANOS = SECONDS.toNanos(10);

  private final LeaderContext context;
  private final Barrier barrier;
  private final ReplicatedLog log;
  private final long term;
  private final Runnable onFailure;
  private final ArrayDeque<QueuedCommand> queue = new ArrayDeque<>();
  private final ArrayDeque<Consumer<CommandResult>> resultCallbacks = new ArrayDeque<>();
  private final ArrayDeque<Proposal> uncommitted = new ArrayDeque<>();
  private final List<Runnable> commitWaiters = new ArrayList<>();
  private long nextSequence;
  private long clockNanos;
  private long heartbeatTicket;
  private boolean isExpedited = true;

  private record QueuedCommand(Command command, Consumer<CommandResult> callback) {}

  private record Proposal(long ticket, long sentNanos, List<Runnable> commitWaiters) {}

  /** {@code onFailure} runs when a log entry may be lost, and must stop the leader. */
  public Proposer(
      LeaderContext context, Barrier barrier, ReplicatedLog log, long term, Runnable onFailure) {
    this.context = context;
    this.barrier = barrier;
    this.log = log;
    this.term = term;
    this.onFailure = onFailure;
    clockNanos = context.nanoTime();
  }

  /** {@code callback} runs when {@code command} has been applied, and before the next one is. */
  public void enqueueCommand(Command command, Consumer<CommandResult> callback) {
    queue.add(new QueuedCommand(command, callback));
    context.requestPoll();
  }

  /** Runs {@code action} once a later log entry has committed, which confirms this leader. */
  public void awaitCommit(Runnable action) {
    commitWaiters.add(action);
    context.requestPoll();
  }

  /** Makes a log entry leave after the present event, even without commands. */
  public void expediteLogEntry() {
    // The poller calls this, and would poll itself without end while no log entry can leave.
    if (!isExpedited) {
      isExpedited = true;
      context.requestPoll();
    }
  }

  public boolean hasQueuedWork() {
    return !queue.isEmpty() || !commitWaiters.isEmpty();
  }

  /** Asks the followers to confirm the term, if a waiter has joined the barrier since they were. */
  public void sendHeartbeat() {
    long ticket = barrier.getLastWaiterTicket();
    if (ticket > heartbeatTicket) {
      heartbeatTicket = ticket;
      log.confirmLeadership(term, () -> context.execute(() -> barrier.onTermConfirmed(ticket)));
    }
  }

  /** Proposes the log entries that are due. The first begins the epoch. */
  public void proposeLogEntries() {
    while (uncommitted.size() < MAX_UNCOMMITTED_LOG_ENTRIES
        && (isExpedited || context.nanoTime() - clockNanos > IDLE_LOG_ENTRY_NANOS)) {
      proposeLogEntry();
    }
  }

  private void proposeLogEntry() {
    var commands = new ArrayList<Command>(queue.size());
    for (int byteCount = 0; !queue.isEmpty() && byteCount < TARGET_LOG_ENTRY_BYTES; ) {
      QueuedCommand queued = queue.remove();
      byteCount += LogEntryCodec.computeMaxBytes(queued.command());
      commands.add(queued.command());
      resultCallbacks.add(queued.callback());
    }
    isExpedited = !queue.isEmpty();
    long now = context.nanoTime();
    clockNanos = now - Math.min(now - clockNanos, MAX_ELAPSED_NANOS);
    int elapsedMillis = (int) NANOSECONDS.toMillis(now - clockNanos);
    clockNanos += MILLISECONDS.toNanos(elapsedMillis);
    uncommitted.add(new Proposal(barrier.getLastTicket(), now, List.copyOf(commitWaiters)));
    commitWaiters.clear();
    var logEntry = new LogEntry(term, context.epoch, nextSequence++, elapsedMillis, commands);
    context.metrics.addCount(ShardMetrics.Counter.LOG_ENTRIES, 1);
    log.propose(term, LogEntryCodec.encodeLogEntry(logEntry), () -> context.execute(onFailure));
  }

  /** Delivers the result of this leader's oldest unapplied command. */
  public void onCommandApplied(CommandResult result) {
    resultCallbacks.remove().accept(result);
  }

  /** Follows the results of all commands of this leader's oldest uncommitted log entry. */
  public void onLogEntryApplied() {
    Proposal proposal = uncommitted.remove();
    barrier.onTermConfirmed(proposal.ticket());
    proposal.commitWaiters().forEach(Runnable::run);
  }

  /** Returns whether a log entry has been uncommitted for more than {@code nanos}. */
  public boolean isStalledFor(long nanos) {
    return !uncommitted.isEmpty() && context.nanoTime() - uncommitted.element().sentNanos() > nanos;
  }
}
