package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.ProviderHealth;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.records.FetchTable;
import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.pages.PageStore;
import com.vadelma.vault.shard.store.pages.PageWriter;
import com.vadelma.vault.shard.store.pages.WriteCapacity;
import java.util.List;

/**
 * Decides when a round leaves.
 *
 * <p>Rounds that are not full leave at most once per round delay on average, which bounds the cost
 * of their floor, but the first after a pause leaves at once. Rounds overlap up to a window of
 * slots. Requests that need no page get a round of probes.
 */
public final class RoundScheduler {
  private static final int LOAD_SMOOTHING = 8;
  private static final int PROBES_PER_ROUND_DELAY = 2;

  private final LeaderContext context;
  private final RoundPlanner planner;
  private final ProviderHealth providers;
  private final PageWriter writer;
  private final FetchTable fetches;
  private final RoundReads reads;
  private final RoundWrites writes;
  private long nextDataRoundNanos;
  private long nextProbeNanos;
  private long timerNanos;
  private long roundCount;
  private double meanRecordsPerRound;

  public RoundScheduler(
      LeaderContext context,
      RoundPlanner planner,
      PageStore store,
      RecordService records,
      DeferredShares deferredShares) {
    this.context = context;
    this.planner = planner;
    providers = store.getProviders();
    writer = store.getWriter();
    fetches = records.getFetches();
    reads = new RoundReads(context, planner, store, records, deferredShares);
    writes = new RoundWrites(context, planner, writer, records);
    nextDataRoundNanos = context.nanoTime();
    nextProbeNanos = nextDataRoundNanos;
    timerNanos = nextDataRoundNanos;
  }

  /** Sends every round that is due, and sets a timer for the next. */
  public void sendDueRounds() {
    long now = context.nanoTime();
    long delayNanos = context.roundDelay.getNanos();
    boolean writable = providers.isWritable();
    while (providers.getUnreachableProviders().isEmpty() && hasDataWork(writable)) {
      boolean full = isFull();
      if (!full && nextDataRoundNanos - now > 0) {
        setTimer(now, nextDataRoundNanos);
        return;
      }
      if (!sendDataRound(writable)) {
        break;
      }
      context.barrier.onRoundSent(writable && !RoundPlanner.isQuiet(meanRecordsPerRound));
      nextDataRoundNanos =
          full ? now + delayNanos : advanceDeadline(nextDataRoundNanos, now, delayNanos);
      nextProbeNanos = now + delayNanos / PROBES_PER_ROUND_DELAY;
    }
    if (context.barrier.needsRound()) {
      sendProbeRound(now);
    }
  }

  private void sendProbeRound(long now) {
    if (nextProbeNanos - now > 0) {
      setTimer(now, nextProbeNanos);
      return;
    }
    providers.probeProviders();
    context.barrier.onRoundSent(false);
    nextProbeNanos =
        advanceDeadline(
            nextProbeNanos, now, context.roundDelay.getNanos() / PROBES_PER_ROUND_DELAY);
  }

  /**
   * Returns the deadline after {@code deadline}. Events are then {@code interval} apart on average,
   * and two may follow a pause at once.
   */
  private static long advanceDeadline(long deadline, long now, long interval) {
    return now + Math.max(0, deadline + interval - now);
  }

  private void setTimer(long now, long deadline) {
    if (timerNanos - now <= 0 || deadline - timerNanos < 0) {
      timerNanos = deadline;
      context.schedule(deadline - now, () -> {});
    }
  }

  private boolean hasDataWork(boolean writable) {
    return reads.hasWork() || (writable && (writes.hasWork() || reads.hasSweepWork()));
  }

  private boolean isFull() {
    return writes.isFull()
        || reads.isFull()
        || (RoundPlanner.isQuiet(meanRecordsPerRound)
            && RoundPlanner.isBulkTransfer(measureLoad())
            && writer.getSlotsInFlight() < RoundSizes.MAX_ROUND_PAGES);
  }

  private RoundShape.Load measureLoad() {
    return new RoundShape.Load(
        meanRecordsPerRound,
        fetches.size(),
        Math.max(writes.getMaxRemainingFragments(), fetches.getMaxRemainingFragments()));
  }

  /** Returns false if the round must wait for the window, an extent or pads. */
  private boolean sendDataRound(boolean writable) {
    RoundShape shape = planner.planShape(measureLoad());
    OpenExtent target = null;
    if (writable) {
      // Aligning the end of the round may add up to one group to its floor.
      int minSlots = shape.floorPages() + RoundSizes.GROUP_PAGES;
      target = writer.findTargetExtent(minSlots);
      if (target == null) {
        return false;
      }
      WriteCapacity capacity = writer.measureCapacity(target);
      if (capacity.availablePads() < minSlots) {
        return sendPadRound(target, planner.planPadRound(capacity));
      }
    }
    beginRound();
    int recordCount =
        reads.sendReads(shape, writable, writes.hasStores(), writes.getLastWrittenPages())
            + (target == null ? 0 : writes.sendWrites(shape, target));
    meanRecordsPerRound += (recordCount - meanRecordsPerRound) / LOAD_SMOOTHING;
    return true;
  }

  private boolean sendPadRound(OpenExtent target, int slotCount) {
    if (slotCount > 0) {
      beginRound();
      writer.writeRound(target, List.of(), slotCount);
    }
    return slotCount > 0;
  }

  private void beginRound() {
    context.addCount(ShardMetrics.Counter.DATA_ROUNDS, 1);
    context.observer.onRoundStarted(context.shard, roundCount++);
  }
}
