package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardObserver.BackgroundRequest;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Pacer;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.records.PoolCredit.Source;
import com.vadelma.vault.shard.records.PoolInheritance;
import com.vadelma.vault.shard.records.PoolRefill;
import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.records.RetiredPages;
import com.vadelma.vault.shard.records.ShufflePool;
import com.vadelma.vault.shard.store.pages.PageStore;
import com.vadelma.vault.shard.store.pages.Sweeper;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * Sends the reads of the sweep, the refill and retries. They are no part of a read round and cannot
 * serve as its cover, because a provider recognizes them by their age or by an earlier read.
 */
final class BackgroundReads {
  /** The sweep tolerates a backlog of the least pad pool divided by this. */
  private static final int SWEEP_SLACK_DIVISOR = 4;

  private final LeaderContext context;
  private final PageStore store;
  private final Sweeper sweeper;
  private final RetiredPages retiredPages;
  private final PoolInheritance inheritance;
  private final ShufflePool pool;
  private final Pacer sweepPacer;
  private final int slackPages;
  private final int requestPages;

  BackgroundReads(LeaderContext context, PageStore store, RecordService records) {
    this.context = context;
    this.store = store;
    sweeper = store.getSweeper();
    retiredPages = records.getRetiredPages();
    inheritance = records.getInheritance();
    pool = records.getPool();
    sweepPacer = new Pacer(context);
    slackPages = context.settings.minPadPoolSize() / SWEEP_SLACK_DIVISOR;
    requestPages =
        Math.clamp(slackPages, RequestSizes.GROUP_PAGES, RequestSizes.FULL_REQUEST_PAGES);
    pool.getCredit().setPagesInFlight(Source.SWEEP, retiredPages::countBackgroundReads);
  }

  /**
   * The refill's pages in flight take no credit, since most of their entries will wait in the pool.
   * It pauses while the entries that are due at once would use up the credit of clients.
   */
  void sendRereads() {
    boolean awaitsFlushes = countFreePages() < 0 && store.getProviders().isWritable();
    if (!awaitsFlushes && !store.getFlushWriter().isLoadingPads()) {
      inheritance.adoptDueSlice();
    }
    PoolRefill.Batch batch = awaitsFlushes ? null : inheritance.takeRefillBatch();
    if (batch != null) {
      sendRefillBatch(batch);
    }
    if (retiredPages.hasRereads() && countFreePages() > 0) {
      var slots = new LongLinkedOpenHashSet();
      retiredPages.takeRereads(slots, Math.min(RequestSizes.MAX_REQUEST_PAGES, countFreePages()));
      reportReads(BackgroundRequest.REREAD, slots, Counter.COVER_READS);
      store.getReader().rereadPages(slots, retiredPages);
    }
  }

  private void sendRefillBatch(PoolRefill.Batch batch) {
    reportReads(
        BackgroundRequest.REREAD,
        LongArrayList.toList(batch.getNewPages().longStream().filter(context.pages::isStoredPage)),
        Counter.COVER_READS);
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      store
          .getReader()
          .readInheritedShares(
              provider,
              batch.getSlots(provider),
              retiredPages,
              () -> batch.onProviderAnswered(context.nanoTime()));
    }
  }

  /**
   * Sweeps without delay while the backlog grows, or disk use would be unbounded. An older backlog
   * and urgent extents are swept at a pace that leaves a busy shard's bandwidth to its clients. A
   * new leader first restores its pool, unless space is low: clients need its time, and each swept
   * page lengthens the window.
   */
  void sendSweepRequests(boolean isQuiet) {
    if ((!inheritance.isPoolRestored() && !sweeper.isSpaceLow())
        || countFreePages() < requestPages) {
      return;
    }
    long minBacklog = computeToleratedBacklog();
    boolean isGrowing =
        minBacklog != Long.MAX_VALUE
            && sweeper.getBacklog() > sweeper.updateBacklogLimit(minBacklog);
    if (!sweeper.prepareRequest(minBacklog, requestPages) || !(isGrowing || isPacedRequestDue())) {
      return;
    }
    long pagesPerRound =
        Math.clamp(
            sweeper.computeUrgentPagesPerRound(),
            isQuiet ? RequestSizes.FULL_REQUEST_PAGES : RequestSizes.GROUP_PAGES,
            RequestSizes.MAX_REQUEST_PAGES);
    sweepPacer.restartInterval(context.roundDelay.getNanos() * requestPages / pagesPerRound);
    sendSweepRequest();
    // Leaves the next request to another task, since reconstructions make each take milliseconds.
    context.execute(() -> {});
  }

  /** The limit on pages in flight keeps the pace within what the link carries. */
  private boolean isPacedRequestDue() {
    return retiredPages.countBackgroundReads() < RequestSizes.MAX_REQUEST_PAGES
        && sweepPacer.pollDue();
  }

  /** It is 0 while stores are refused, or an idle shard would refuse them indefinitely. */
  private long computeToleratedBacklog() {
    if (!sweeper.hasWriteCredit()) {
      return Long.MAX_VALUE;
    }
    return sweeper.isSpaceLow()
        ? 0
        : slackPages + (store.getFlushWriter().isCongested() ? sweeper.getDeferrablePages() : 0);
  }

  private void sendSweepRequest() {
    LongList slots = sweeper.takePages(requestPages);
    reportReads(BackgroundRequest.SWEEP, slots, Counter.SWEEP_READS);
    retiredPages.onSweepRequestSent(slots);
    pool.onPagesRetired(slots.size());
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      store
          .getReader()
          .readShares(provider, sweeper.takeSharesToRead(provider, slots), retiredPages);
    }
  }

  private void reportReads(BackgroundRequest kind, LongCollection slots, Counter counter) {
    context.observer.onBackgroundRequestStarted(context.shard, kind);
    slots.forEach(
        slot ->
            context.observer.onPageRead(
                context.shard, slot, List.of(), kind == BackgroundRequest.SWEEP));
    context.addCount(counter, slots.size());
  }

  private int countFreePages() {
    return pool.getCredit().countFreePages(Source.SWEEP);
  }
}
