package com.vadelma.vault.engine.rounds;

import com.vadelma.vault.engine.core.Barrier;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.log.WriteAheadLog;
import com.vadelma.vault.storage.ShardStorage;
import java.util.concurrent.TimeUnit;

/**
 * Decides when everything leaves, with two ticks per round delay while the shard is in use.
 *
 * <pre>
 * batch tick: log batch               | probes | heartbeat
 * round tick: round and its log entry | probes | heartbeat
 * </pre>
 *
 * A batch is usually durable by the round tick, so that both share one log entry. Rounds and probes
 * leave whether or not a request needs them, or they would show misses and hits.
 */
public final class RoundClock {
  /** The shard is in use for this long after a request has arrived. */
  private static final long USE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LeaderContext context;
  private final Barrier barrier;
  private final Proposer proposer;
  private final ShardStorage storage;
  private final WriteAheadLog log;
  private final Rounds rounds;
  private long arrivalCount;
  private boolean hasPendingRequests;
  private long lastRequestNanos;
  private long tickNanos;
  private long lastBatchNanos;
  private long previousWaiterTicket;
  private boolean isRunning;

  public RoundClock(
      LeaderContext context,
      Barrier barrier,
      Proposer proposer,
      ShardStorage storage,
      WriteAheadLog log,
      Rounds rounds) {
    this.context = context;
    this.barrier = barrier;
    this.proposer = proposer;
    this.storage = storage;
    this.log = log;
    this.rounds = rounds;
    lastRequestNanos = context.nanoTime() - USE_NANOS;
    lastBatchNanos = lastRequestNanos;
  }

  /**
   * Records the clients' requests. The use ends a fixed time after an arrival and not after an
   * answer, or the last round would show how many rounds the last request needed.
   *
   * @param arrivalCount the requests that have been admitted so far
   */
  public void recordRequests(long arrivalCount, boolean hasPendingRequests) {
    if (arrivalCount != this.arrivalCount) {
      this.arrivalCount = arrivalCount;
      lastRequestNanos = context.nanoTime();
    }
    this.hasPendingRequests = hasPendingRequests;
  }

  public boolean isInUse() {
    return hasPendingRequests || context.nanoTime() - lastRequestNanos < USE_NANOS;
  }

  private boolean needsTicks() {
    return isInUse() || rounds.computeWriteOnlySteps() > 0;
  }

  /** Sends what need not wait for a tick, and starts the ticks if they are needed. */
  public void poll() {
    long now = context.nanoTime();
    if (log.hasWaitingWrites() && now - lastBatchNanos >= 2 * context.roundDelayNanos) {
      sendBatches();
      log.markBatchesLate();
      storage.probeProviders();
    }
    if (!isRunning && needsTicks()) {
      isRunning = true;
      tickNanos = now;
      runRoundTick();
    } else if (!isRunning && proposer.hasQueuedWork()) {
      proposer.expediteLogEntry();
    }
  }

  private void sendBatches() {
    if (log.hasWaitingWrites()) {
      lastBatchNanos = context.nanoTime();
      log.sendBatches();
    }
  }

  private void runRoundTick() {
    isRunning = needsTicks();
    if (!isRunning) {
      return;
    }
    log.proposeBatches();
    log.markBatchesLate();
    if (storage.getUnreachableProviders().isEmpty()) {
      rounds.proposeRound(isInUse());
    }
    // A log entry also confirms the term, in case the heartbeats were lost.
    if (proposer.hasQueuedWork() || !barrier.isConfirmed(previousWaiterTicket)) {
      proposer.expediteLogEntry();
    }
    previousWaiterTicket = barrier.getLastWaiterTicket();
    finishTick(this::runBatchTick);
  }

  private void runBatchTick() {
    sendBatches();
    finishTick(this::runRoundTick);
  }

  private void finishTick(Runnable nextTick) {
    if (isInUse()) {
      storage.probeProviders();
      proposer.sendHeartbeat();
    }
    // A late tick shortens the next interval by at most half, so that ticks never come in bursts.
    long intervalNanos = context.roundDelayNanos / 2;
    long now = context.nanoTime();
    tickNanos = now + Math.max(tickNanos + intervalNanos - now, intervalNanos / 2);
    context.schedule(tickNanos - now, nextTick);
  }
}
