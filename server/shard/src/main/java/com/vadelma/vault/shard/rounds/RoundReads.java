package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.records.FetchTable;
import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.records.RetiredPages;
import com.vadelma.vault.shard.store.pages.PageReader;
import com.vadelma.vault.shard.store.pages.PageStore;
import com.vadelma.vault.shard.store.pages.Sweeper;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;

/** Carries out the {@link ReadPlan} of each round, and sends its repeated reads. */
final class RoundReads {
  private final LeaderContext context;
  private final RoundPlanner planner;
  private final PageStore store;
  private final Sweeper sweeper;
  private final PageReader reader;
  private final RecordService records;
  private final FetchTable fetches;
  private final RetiredPages retiredPages;
  private final DeferredShares deferredShares;

  RoundReads(
      LeaderContext context,
      RoundPlanner planner,
      PageStore store,
      RecordService records,
      DeferredShares deferredShares) {
    this.context = context;
    this.planner = planner;
    this.store = store;
    this.records = records;
    this.deferredShares = deferredShares;
    sweeper = store.getSweeper();
    reader = store.getReader();
    fetches = records.getFetches();
    retiredPages = records.getRetiredPages();
  }

  boolean hasWork() {
    return hasWaitingReads() || deferredShares.needsFlush();
  }

  /** Returns whether the sweep needs a round although no client does. */
  boolean hasSweepWork() {
    long minBacklog =
        sweeper.hasWriteCredit()
            ? planner.computeIdleBacklogLimit(sweeper.isSpaceLow())
            : Long.MAX_VALUE;
    return countFreePoolPages() > 0 && sweeper.findNextPage(minBacklog, true) != Slots.NONE;
  }

  boolean isFull() {
    return hasWaitingReads()
        && (fetches.size() >= RoundSizes.FULL_ROUND_PAGES || retiredPages.hasRereads());
  }

  private boolean hasWaitingReads() {
    return (hasRereads() || fetches.size() > 0) && countFreePoolPages() > 0;
  }

  private boolean hasRereads() {
    return retiredPages.hasRereads() || retiredPages.isRefillDue();
  }

  /** Returns how many more pages may be read: their entries must fit in the relocation pool. */
  private int countFreePoolPages() {
    return records.getPool().getFreePages() - reader.getPagesInFlight();
  }

  /** Reads one round, and returns the number of fetches that it served. */
  int sendReads(RoundShape shape, boolean writable, boolean hasStores, int lastWrittenPages) {
    sendRereads();
    var selector =
        new ReadSelector(context, shape, store.getUnreadPages(), sweeper, records.getWriteCauses());
    int slotsInFlight = store.getWriter().getSlotsInFlight();
    if (writable && !shape.isQuiet()) {
      long slackPages = planner.computeSweepSlack(slotsInFlight, sweeper.getDeferrablePages());
      long backlogLimit = sweeper.updateBacklogLimit(slackPages);
      selector.addSweepPages(
          planner.planLeadingSweep(
              countFreePoolPages(), lastWrittenPages, slackPages, backlogLimit));
    }
    var inputs =
        new ReadPlan.Inputs(
            writable,
            countFreePoolPages(),
            selector.size(),
            fetches.size(),
            hasStores,
            // Adds the slots in flight. A client's next request follows a miss before its round
            // commits, and a store after, so a backlog of committed slots alone would show which it
            // was.
            sweeper.getBacklog() + slotsInFlight,
            sweeper.computeUrgentPagesPerRound(),
            sweeper.isSpaceLow(),
            store.getProviders().isSpaceLow() || deferredShares.needsFlush());
    ReadPlan plan = planner.planReads(shape, inputs);
    int recordCount = selector.addPlannedPages(plan, fetches);
    selector.sendBatch(plan.staggering(), deferredShares, reader, retiredPages);
    return recordCount;
  }

  /**
   * Sends the refill's reads and the retries apart from the round's batch. They do not count
   * towards the floor, because a provider recognizes labels that were read before.
   */
  private void sendRereads() {
    if (countFreePoolPages() > 0 && hasRereads()) {
      var slots = new LongLinkedOpenHashSet();
      retiredPages.takeRereads(slots, Math.min(RoundSizes.MAX_ROUND_PAGES, countFreePoolPages()));
      slots.forEach(slot -> context.observer.onPageRead(context.shard, slot, List.of(), false));
      context.addCount(Counter.COVER_READS, slots.size());
      reader.rereadPages(slots, retiredPages);
    }
  }
}
