package com.vadelma.vault.shard.records;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.core.LeaderContext;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Restores the last leader's shuffle pool. It adopts the oldest part of the window, as far as this
 * replica's {@link PoolCopy} covers it, and refills the rest from the providers. From then on it
 * records how much of the window the copy covers, for the next leader.
 */
public final class PoolInheritance {
  /** Each boundary between two chunks shows a provider a little of the order of retirement. */
  private static final int MIN_CHUNK_PAGES = 1024;

  private final LeaderContext context;
  private final RecordService.Factory factory;
  private final FetchTable fetches;
  private final PoolCopy copy;
  private final PoolAdoption adoption;
  private final RetirementQueue retirements = new RetirementQueue();
  private PoolRefill refill;
  private int uncountedPageCount;
  private long refillProgressAtLastTick;

  PoolInheritance(
      LeaderContext context,
      RecordService.Factory factory,
      FetchTable fetches,
      PoolCopy copy,
      PoolAdoption adoption) {
    this.context = context;
    this.factory = factory;
    this.fetches = fetches;
    this.copy = copy;
    this.adoption = adoption;
    refill = createRefill(InheritedWindow.EMPTY);
    fetches.setDistantPageTest(this::isDistant);
  }

  void beginInheritance() {
    var window =
        new InheritedWindow(
            context.pages.freezeRetiredPages(), computeChunkPages(), copy.getCoveredSlot());
    copy.setCoveredSlot(window.findNewestSlot(window.getRefillPageCount()));
    retirements.startAfter(window.findNewestSlot(0));
    refill = createRefill(window);
    uncountedPageCount = context.pages.getMarks().getUncountedPageCount();
    adoption.beginAdoption(window, uncountedPageCount);
  }

  /** On a small shard, the first chunk ends where under 1% of the live entries are older. */
  private int computeChunkPages() {
    return Math.min(
        factory.getRefillChunkPages(),
        Math.max(MIN_CHUNK_PAGES, context.computeMaxPoolDelay() / 4 * 3));
  }

  private PoolRefill createRefill(InheritedWindow window) {
    // A quarantined page is only retried. A live one has left the window, but a dead one has not.
    var deadQuarantinedPages =
        new LongOpenHashSet(context.pages.getMarks().getDeadQuarantinedPages());
    return new PoolRefill(
        window,
        window.orderChunks(context.computeMaxPoolDelay()),
        slot -> context.pages.isStoredPage(slot) && !deadQuarantinedPages.contains(slot),
        slots -> factory.shuffleRefill(slots, context.random),
        context.nanoTime());
  }

  public boolean isRefilling() {
    return !refill.isFinished();
  }

  /** Returns whether both the refill and the adoption have ended. */
  public boolean isPoolRestored() {
    return refill.isFinished() && adoption.isFinished();
  }

  /** Returns whether a page that this leader has retired is still being read. */
  public boolean hasUnsettledPages() {
    return retirements.hasUnsettledPages();
  }

  public void adoptDueSlice() {
    adoption.adoptDueSlice();
  }

  /** Returns the refill's next batch if it is due. */
  public PoolRefill.@Nullable Batch takeRefillBatch() {
    PoolRefill.Batch batch = refill.takeDueBatch(context.nanoTime());
    if (refill.isBatchDue()) {
      // Leaves the next batch to another event, so that the queued requests of clients run first.
      context.execute(() -> {});
    }
    return batch;
  }

  /** Returns whether the refill is reading {@code slot}, or a failed read of it is retried. */
  boolean isInherited(long slot) {
    return refill.isPending(slot);
  }

  /** Returns what is left of the longest delay for the entries of a page that has been read. */
  double computeMaxDelay(long slot) {
    return InheritedWindow.computeRemainingDelay(
        refill.getAge(slot), uncountedPageCount, context.computeMaxPoolDelay());
  }

  /** Call it for the pages that this leader retires. */
  public void onReadsStarted(LongCollection slots) {
    retirements.onReadsStarted(slots);
  }

  /** Returns whether this leader has retired the page, and has not yet opened it. */
  boolean isUnsettled(long slot) {
    return retirements.isUnsettled(slot);
  }

  /** Records that no entry of the page is missing from the pool, unless it is quarantined. */
  void onPageSettled(long slot) {
    retirements.onPageSettled(slot);
    refill.onReadEnded(slot);
  }

  /** Call it for each of this leader's log entries, after the callbacks of its commands. */
  public void onCommandsApplied(List<Command> commands, List<Result> results) {
    long settledSlot = retirements.applyCommands(commands, results);
    if (settledSlot != Slots.NONE && refill.isSettled()) {
      copy.setCoveredSlot(settledSlot);
    }
  }

  /**
   * Refuses the fetches that wait for a distant part of the refill. The others that wait for it do
   * not time out while it advances.
   */
  void checkWaitingFetches() {
    if (refill.getPassedPageCount() > refillProgressAtLastTick) {
      refillProgressAtLastTick = refill.getPassedPageCount();
      fetches.refuseFetchesOf(this::isDistant, RefusalCause.OVERLOADED);
      fetches.recordProgressOf(this::awaitsRefill);
    }
  }

  /** {@code slot} must have a live entry that is not in memory. */
  private boolean awaitsRefill(long slot) {
    return isRefilling() && !context.pages.isUnreadPage(slot) && !retirements.isUnsettled(slot);
  }

  private boolean isDistant(long slot) {
    return awaitsRefill(slot) && refill.isDistant(slot, context.nanoTime());
  }
}
