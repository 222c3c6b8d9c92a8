package com.vadelma.vault.shard;

import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.ExtentAllocator.OpenExtent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a round leaves and what shape it has.
 *
 * <p>A round that moves data reads and writes at least 8 pages, with real traffic in place of
 * cover. Rounds that are not full leave at most once per round delay on average, which bounds the
 * cost of that floor, but the first after a pause leaves at once. Rounds overlap up to a window of
 * slots.
 */
final class RoundScheduler {
  /**
   * The floor of a round, and the size of a page group. One record supplies one page in so many.
   */
  static final int GROUP_PAGES = 8;

  private static final int MAX_FRAGMENTS_PER_ROUND = 4;

  /** The floor while a large record moves. Its cover per fragment is the same, in fewer rounds. */
  static final int BULK_FLOOR_PAGES = GROUP_PAGES * MAX_FRAGMENTS_PER_ROUND;

  /** While rounds are far apart, one is padded up to this size to spare a store another round. */
  private static final int MAX_PADDED_ROUND_PAGES = 3 * GROUP_PAGES;

  private static final int QUIET_BULK_FRAGMENTS = 32;
  private static final int BUSY_BULK_FRAGMENTS = 256;
  private static final int FULL_ROUND_PAGES = 64;
  private static final int MAX_ROUND_PAGES = 128;

  /** The sweep only replaces cover until its backlog exceeds this fraction of the pad pool. */
  private static final int SWEEP_SLACK_DIVISOR = 4;

  /** A shard is quiet while its rounds serve fewer records than this on average. */
  private static final double QUIET_RECORDS_PER_ROUND = 1.5;

  /** The room in the relocation pool that only the sweep may use. */
  private static final int SWEEP_RESERVE_PAGES = 1024;

  private static final int LOAD_SMOOTHING = 8;
  private static final int PROBES_PER_ROUND_DELAY = 2;

  private final LeaderContext context;
  private final LeaderParts parts;
  private final WriteWindow window;
  private final int floorPages;
  private final int sweepSlackPages;
  private long nextDataRoundNanos;
  private long nextProbeNanos;
  private long timerNanos;
  private long roundCount;
  private int lastWrittenPages;
  private double meanRecordsPerRound;

  RoundScheduler(LeaderContext context, LeaderParts parts) {
    this.context = context;
    this.parts = parts;
    window = new WriteWindow(context.nanoTime());
    floorPages = context.isEnabled(Mechanism.ROUND_FLOOR) ? GROUP_PAGES : 0;
    sweepSlackPages = context.settings.minPadPoolSize() / SWEEP_SLACK_DIVISOR;
    nextDataRoundNanos = context.nanoTime();
    nextProbeNanos = nextDataRoundNanos;
    timerNanos = nextDataRoundNanos;
  }

  /** Sends every round that is due, and sets a timer for the next. */
  void sendDueRounds() {
    long now = context.nanoTime();
    long delayNanos = context.roundDelay.getNanos();
    boolean writable = parts.nodes.isWritable();
    long allowedPages = parts.sweeper.getAllowedPages();
    if (parts.nodes.isSpaceLow()) {
      // The pages written until the leader's next tick could exceed a small node's reserve.
      parts.sweeper.releaseExtents();
    }
    parts.padPool.updateTargetSize(allowedPages);
    parts.allocator.openExtents(allowedPages);
    parts.committer.proposePagesOfLateRounds(parts.backup);
    while (parts.nodes.getUnreachableProviders().isEmpty() && hasDataWork(writable)) {
      boolean full = isFull();
      if (!full && nextDataRoundNanos - now > 0) {
        setTimer(now, nextDataRoundNanos);
        return;
      }
      if (!sendDataRound(writable)) {
        break;
      }
      context.barrier.onRoundSent(writable && !isQuiet());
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
    parts.nodes.probeProviders();
    context.barrier.onRoundSent(false);
    nextProbeNanos =
        advanceDeadline(
            nextProbeNanos, now, context.roundDelay.getNanos() / PROBES_PER_ROUND_DELAY);
  }

  /** Spaces events {@code interval} apart on average, and lets two follow a pause at once. */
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
    if (hasReadWork() || parts.deferredShares.needsFlush()) {
      return true;
    }
    return writable
        && (hasStoreWork()
            || needsPads()
            || parts.pool.isFlushing()
            || parts.pool.getExcessPages() >= FULL_ROUND_PAGES
            || (getReadRoom() > 0 && hasSweepWork()));
  }

  private boolean hasSweepWork() {
    long minBacklog = parts.sweeper.hasWriteCredit() ? getIdleBacklogLimit() : Long.MAX_VALUE;
    return parts.sweeper.findNextPage(minBacklog, true) != Slots.NONE;
  }

  /** An idle shard that kept a backlog while space is low would refuse stores indefinitely. */
  private long getIdleBacklogLimit() {
    return parts.sweeper.isSpaceLow() ? 0 : (long) SWEEP_SLACK_DIVISOR * sweepSlackPages;
  }

  /** A stalled or failed round is repeated for as long as it would be if it had held a store. */
  private boolean hasStoreWork() {
    return parts.stores.size() > 0
        || (parts.committer.isRepeatDue() && parts.tracker.hasRecentArrival());
  }

  private boolean hasReadWork() {
    return (parts.retirement.hasRereads()
            || parts.retirement.isRefillDue()
            || parts.fetches.size() > 0)
        && getReadRoom() > 0;
  }

  /** Returns how many more pages may be read: their entries must fit in the relocation pool. */
  private int getPoolRoom() {
    return parts.pool.getFreePages() - parts.reader.getPagesInFlight();
  }

  private int getReadRoom() {
    return Math.min(MAX_ROUND_PAGES, getPoolRoom());
  }

  private boolean needsPads() {
    return parts.padPool.size() + parts.committer.getSlotsInFlight()
        < parts.padPool.getMinSize() * 3 / 4;
  }

  private boolean isFull() {
    return parts.stores.estimatePages() + parts.pool.getExcessPages() >= FULL_ROUND_PAGES
        || (hasReadWork()
            && (parts.fetches.size() >= FULL_ROUND_PAGES || parts.retirement.hasRereads()))
        || (isQuiet() && isBulkTransfer() && parts.committer.getSlotsInFlight() < MAX_ROUND_PAGES);
  }

  private boolean isQuiet() {
    return meanRecordsPerRound < QUIET_RECORDS_PER_ROUND;
  }

  private boolean isBulkTransfer() {
    int remainingFragments =
        Math.max(parts.stores.getMaxRemainingFragments(), parts.fetches.getMaxRemainingFragments());
    return remainingFragments > (isQuiet() ? QUIET_BULK_FRAGMENTS : BUSY_BULK_FRAGMENTS);
  }

  /** Returns false if the round must wait for the window, an extent or pads. */
  private boolean sendDataRound(boolean writable) {
    int floor = floorPages > 0 && isBulkTransfer() ? BULK_FLOOR_PAGES : floorPages;
    OpenExtent target = null;
    if (writable) {
      target = parts.allocator.findExtent(Math.max(1, floor) + GROUP_PAGES);
      if (target == null
          || parts.deleter.blocksWrites()
          || !window.admitsSlots(
              FULL_ROUND_PAGES, parts.committer.getSlotsInFlight(), context.nanoTime())) {
        return false;
      }
      if (parts.padPool.getAvailablePages() < floor + GROUP_PAGES) {
        return sendPadRound(target);
      }
    }
    beginRound();
    // A second group would double the round, so a round with several misses reads single pages.
    boolean quiet = isQuiet() && parts.fetches.size() <= 1;
    int recordCount =
        sendReads(floor, quiet, target) + (target == null ? 0 : sendWrites(floor, quiet, target));
    meanRecordsPerRound += (recordCount - meanRecordsPerRound) / LOAD_SMOOTHING;
    return true;
  }

  private void beginRound() {
    context.addCount(ShardMetrics.Counter.DATA_ROUNDS, 1);
    context.environment.observer().onRoundStarted(context.environment.shard(), roundCount++);
  }

  private boolean sendPadRound(OpenExtent target) {
    int slotCount = countMissingPads(Math.min(MAX_ROUND_PAGES, target.getFreeSlots()));
    if (slotCount > 0) {
      beginRound();
      parts.writer.writeRound(target, List.of(), slotCount);
      window.recordSentSlots(slotCount);
    }
    return slotCount > 0;
  }

  /** Returns how many slots of pads to add, in whole groups. */
  private int countMissingPads(int maxSlots) {
    int targetSize =
        parts.nodes.isSpaceLow() ? parts.padPool.getMinSize() : parts.padPool.getTargetSize();
    int slotCount =
        Math.clamp(
            targetSize - (long) parts.padPool.size() - parts.committer.getSlotsInFlight(),
            0,
            maxSlots);
    return slotCount - slotCount % GROUP_PAGES;
  }

  private int computeFragmentQuota(int roundPages) {
    return context.isEnabled(Mechanism.FRAGMENT_SPREADING)
        ? Math.clamp(roundPages / GROUP_PAGES, 1, MAX_FRAGMENTS_PER_ROUND)
        : MAX_ROUND_PAGES;
  }

  /** A provider recognizes labels that were read before, so they do not count towards the floor. */
  private void sendRereads() {
    if (getReadRoom() > 0 && (parts.retirement.hasRereads() || parts.retirement.isRefillDue())) {
      var selector = new ReadSelector(context, parts.retirement, parts.sweeper, false);
      parts.retirement.takeRereads(selector.getBatch(), getReadRoom());
      selector.reportBatch();
      for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
        parts.reader.rereadShares(provider, selector.getBatch(), parts.retirement);
      }
    }
  }

  private int sendReads(int floor, boolean quiet, @Nullable OpenExtent target) {
    sendRereads();
    var selector = new ReadSelector(context, parts.retirement, parts.sweeper, quiet);
    int room = Math.max(0, getReadRoom());
    if (target != null && !quiet) {
      addSweepPages(selector, room);
    }
    room = Math.clamp(getPoolRoom() - selector.getBatch().size(), 0, room);
    int expectedPages = selector.getBatch().size() + Math.min(room, parts.fetches.size());
    int recordCount =
        selector.addRequestedPages(
            parts.fetches, room, computeFragmentQuota(Math.max(floor, expectedPages)));
    selector.addDecoys(floor);
    if (target != null) {
      if (hasStoreWork()) {
        selector.addStoreCover();
      }
      // A miss is answered before its round commits, and a store after; the sum hides which.
      long backlog = parts.sweeper.getBacklog() + parts.committer.getSlotsInFlight();
      boolean behind = quiet && room > 0 && (backlog > sweepSlackPages || floor == 0);
      selector.addSweepPages(
          behind ? Math.max(floor, selector.getBatch().size() + GROUP_PAGES) : floor, 0, true);
      addUrgentPages(selector);
      // A round writes at least its floor, so only a larger read reduces the backlog.
      if (quiet && room > 0) {
        selector.addSweepPages(Math.min(room, FULL_ROUND_PAGES), getIdleBacklogLimit(), false);
      }
    }
    selector.addCoverPages(floor);
    selector.sendBatch(parts.deferredShares, parts.reader, parts.nodes.isSpaceLow());
    return recordCount;
  }

  /** Every round can sweep one group. A short erasure deadline on a large shard needs more. */
  private void addUrgentPages(ReadSelector selector) {
    long pageCount = parts.sweeper.computeUrgentPagesPerRound();
    if (pageCount > GROUP_PAGES) {
      selector.addSweepPages(
          (int) Math.min(getReadRoom(), selector.getBatch().size() + pageCount - GROUP_PAGES),
          Long.MAX_VALUE,
          true);
    }
  }

  /** The sweep keeps pace with the writes, ahead of clients, or disk use would be unbounded. */
  private void addSweepPages(ReadSelector selector, int room) {
    boolean isCongested = parts.committer.getSlotsInFlight() >= FULL_ROUND_PAGES;
    long slackPages = sweepSlackPages + (isCongested ? parts.sweeper.getDeferrablePages() : 0);
    long backlogCeiling = parts.sweeper.updateBacklogCeiling(slackPages);
    if (getPoolRoom() > -SWEEP_RESERVE_PAGES) {
      selector.addSweepPages(lastWrittenPages + GROUP_PAGES, backlogCeiling, false);
    }
    if (room > 0) {
      selector.addSweepPages(selector.getBatch().size() + GROUP_PAGES, slackPages, true);
    }
  }

  /**
   * Returns how many pages a round may add so that a record of a few fragments needs fewer rounds.
   * Relocations that are written early cost nothing; see journal/round-latency.md for padding.
   */
  private int countAllowedExtraPages(int expectedPages, int maxPages) {
    int paddedPages =
        context.roundDelay.isLengthened() ? Math.min(maxPages, MAX_PADDED_ROUND_PAGES) : 0;
    return Math.max(parts.pool.getEarlyPages(), paddedPages - expectedPages);
  }

  private int sendWrites(int floor, boolean quiet, OpenExtent target) {
    int windowSlots = window.getLimitSlots() - parts.committer.getSlotsInFlight();
    int maxSlots = Math.min(target.getFreeSlots(), Math.min(MAX_ROUND_PAGES, windowSlots));
    // Pads get up to a quarter of a round, so that the pool grows even while rounds are full.
    int reservedPadSlots =
        countMissingPads(Math.min(maxSlots / 4, Math.max(0, maxSlots - floor - GROUP_PAGES)));
    int maxPages = Math.min(maxSlots - reservedPadSlots, parts.padPool.getAvailablePages());
    // Relocation gets up to three quarters of a round, so that stores cannot starve reads.
    int relocationPages = Math.min(parts.pool.getExcessPages(), maxPages * 3 / 4);
    int expectedPages = parts.stores.estimatePages() + relocationPages;
    int extraPages = quiet || floor == 0 ? 0 : countAllowedExtraPages(expectedPages, maxPages);
    int fragmentQuota = computeFragmentQuota(Math.max(floor, expectedPages + extraPages));
    var pages = new ArrayList<PageDraft>();
    var packer =
        new StorePacker(pages, context.pageCapacity, maxPages - relocationPages, relocationPages);
    int recordCount = parts.stores.fillPages(packer, fragmentQuota);
    int minPages =
        extraPages > 0 && context.isEnabled(Mechanism.FRAGMENT_SPREADING)
            ? Math.max(floor, GROUP_PAGES * parts.stores.getMaxSuppliedFragments())
            : floor;
    pages.forEach(parts.pool::fillPage);
    while (pages.size() < maxPages
        && (pages.size() < minPages
            || parts.pool.getExcessPages() > 0
            || (quiet
                && floor > 0
                && (target.getNextOffset() + pages.size()) % GROUP_PAGES != 0))) {
      var page = new PageDraft(context.pageCapacity);
      parts.pool.fillPage(page);
      pages.add(page);
    }
    Collections.shuffle(pages, context.random);
    int padSlotCount =
        countMissingPads(
            Math.min(
                maxSlots - pages.size(),
                needsPads() ? MAX_ROUND_PAGES : Math.max(GROUP_PAGES, pages.size())));
    lastWrittenPages = pages.size();
    parts.pool.onPagesWritten(pages.size());
    if (pages.size() + padSlotCount > 0) {
      parts.writer.writeRound(target, pages, padSlotCount);
      window.recordSentSlots(pages.size() + padSlotCount);
    }
    return recordCount;
  }
}
