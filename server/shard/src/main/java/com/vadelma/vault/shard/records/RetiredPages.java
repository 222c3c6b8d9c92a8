package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.pages.PageReader;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the live entries of each page that has been read to the shuffle pool, and retries failed
 * reads.
 *
 * <p>Each live entry of a retired page is therefore in the pool, or its page is being read or
 * queued here to be read again. Pages are read again only after a change of leader or a fault, and
 * then without regard to whether a client wanted them.
 */
public final class RetiredPages implements PageReader.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(RetiredPages.class);
  private static final int QUARANTINE_RETRY_PAGES = 256;

  /**
   * The unanswered reads after which a page is quarantined. No read is retried while a whole
   * provider is unreachable, so an outage does not count towards it.
   */
  private static final int MAX_UNANSWERED_READS = 8;

  private final LeaderContext context;

  private final Proposer proposer;
  private final ShufflePool pool;
  private final FetchTable fetches;
  private final ThreadLocal<RecordLocator> locators;
  private final PoolInheritance inheritance;

  /** The records that were requested from each page, until it is opened or released. */
  private final Long2ObjectMap<Set<RecordTag>> requestedTags = new Long2ObjectOpenHashMap<>();

  private final LongLinkedOpenHashSet rereadQueue = new LongLinkedOpenHashSet();
  private final LongLinkedOpenHashSet unansweredPages = new LongLinkedOpenHashSet();
  private final LongLinkedOpenHashSet quarantinedPages = new LongLinkedOpenHashSet();

  /** The quarantined pages with a share that is missing or forged, and not merely unanswered. */
  private final LongSet damagedPages = new LongOpenHashSet();

  private final LongSet rereadsInProgress = new LongOpenHashSet();
  private final LongSet sweepReadsInProgress = new LongOpenHashSet();
  private final Long2IntOpenHashMap unansweredReadCounts = new Long2IntOpenHashMap();

  RetiredPages(
      LeaderContext context,
      Supplier<RecordLocator> locatorFactory,
      Proposer proposer,
      ShufflePool pool,
      FetchTable fetches,
      PoolInheritance inheritance) {
    this.context = context;

    locators = ThreadLocal.withInitial(locatorFactory);
    this.proposer = proposer;
    this.pool = pool;
    this.fetches = fetches;
    this.inheritance = inheritance;
  }

  /** Queues the pages whose entries the previous leader held in its pool. */
  public void beginRefill() {
    inheritance.beginInheritance();
    // Sorts them, so that the order of the retries does not separate live pages from dead ones.
    LongStream.concat(
            LongStream.of(context.pages.getQuarantinedPages()),
            LongStream.of(context.pages.getMarks().getDeadQuarantinedPages()))
        .sorted()
        .forEach(quarantinedPages::add);
  }

  public void onSweepRequestSent(LongCollection slots) {
    inheritance.onReadsStarted(slots);
    sweepReadsInProgress.addAll(slots);
  }

  /**
   * Gives the entries of {@code tags} a whole delay, even if a share arrives after their timeout.
   */
  public void onPageRequested(long slot, List<RecordTag> tags) {
    if (inheritance.isUnsettled(slot)) {
      requestedTags.computeIfAbsent(slot, _ -> new ObjectArraySet<>(1)).addAll(tags);
    }
  }

  /** Returns the pages being read for the sweep or a retry. */
  public int countBackgroundReads() {
    return sweepReadsInProgress.size() + rereadsInProgress.size();
  }

  public boolean hasRereads() {
    return !rereadQueue.isEmpty();
  }

  boolean isQuarantined(long slot) {
    return quarantinedPages.contains(slot);
  }

  /** Adds up to {@code maxPages} retries to {@code batch}. */
  public void takeRereads(LongCollection batch, int maxPages) {

    while (batch.size() < maxPages && !rereadQueue.isEmpty()) {
      beginReread(rereadQueue.removeFirstLong(), batch);
    }
  }

  private void beginReread(long slot, LongCollection batch) {
    if (context.pages.isStoredPage(slot)) {
      rereadsInProgress.add(slot);
      batch.add(slot);
    } else {
      unansweredReadCounts.remove(slot);
      damagedPages.remove(slot);
      quarantinedPages.remove(slot);
      requestedTags.remove(slot);
      endRead(slot);
      inheritance.onPageSettled(slot);
    }
  }

  /** Queues the pages whose nodes did not answer, and the next part of the quarantine. */
  public void scheduleRetries() {
    rereadQueue.addAll(unansweredPages);
    unansweredPages.clear();
    queueQuarantinedPages(QUARANTINE_RETRY_PAGES - rereadQueue.size() - rereadsInProgress.size());
  }

  /**
   * Queues up to {@code maxPages} quarantined pages, round-robin. Dead pages are included: if only
   * live ones were retried, providers would learn which reads were cover.
   */
  private void queueQuarantinedPages(int maxPages) {
    for (int count = Math.min(maxPages, quarantinedPages.size()); count > 0; count--) {
      long slot = quarantinedPages.firstLong();
      quarantinedPages.addAndMoveToLast(slot);
      if (!rereadsInProgress.contains(slot)) {
        rereadQueue.add(slot);
      }
    }
  }

  /** Refuses the fetches that wait for a quarantined page or a distant part of the refill. */
  public void refuseBlockedFetches() {
    if (!quarantinedPages.isEmpty()) {
      fetches.refuseFetchesOf(this::isQuarantined, RefusalCause.PAGE_UNREADABLE);
    }
    inheritance.checkWaitingFetches();
  }

  @Override
  public Runnable prepareDelivery(long slot, byte[] plaintext) {
    var entries = new ArrayList<PoolCopy.Entry>();
    if (plaintext.length > 0) {
      RecordLocator locator = locators.get();
      for (PageEntry entry : PageCodec.decodeEntries(plaintext)) {
        entries.add(new PoolCopy.Entry(locator.computeTag(entry.id()), entry, slot));
      }
    }
    return () -> addOpenedPage(slot, entries);
  }

  private void addOpenedPage(long slot, List<PoolCopy.Entry> entries) {
    boolean isInherited = inheritance.isInherited(slot);
    double maxDelay = inheritance.computeMaxDelay(slot);
    PoolCredit.Source source =
        isInherited || sweepReadsInProgress.contains(slot) || rereadsInProgress.contains(slot)
            ? PoolCredit.Source.SWEEP
            : PoolCredit.Source.MISS;
    endRead(slot);
    unansweredReadCounts.remove(slot);
    unansweredPages.remove(slot);
    rereadQueue.remove(slot);
    Set<RecordTag> requested = Objects.requireNonNullElse(requestedTags.remove(slot), Set.of());
    if (quarantinedPages.remove(slot)) {
      damagedPages.remove(slot);
      proposer.enqueueCommand(new Command.RetirePage(slot));
      // Each success starts another retry, so the quarantine drains at the speed of the link.
      queueQuarantinedPages(1);
    } else {
      inheritance.onPageSettled(slot);
    }
    for (PoolCopy.Entry opened : entries) {
      RecordTag tag = opened.tag();
      PageEntry entry = opened.body();
      // A new leader cannot tell which of the entries that it inherits were requested.
      boolean isRequested = isInherited || requested.contains(tag) || fetches.isAwaited(tag);
      if (pool.addEntry(
          tag, entry, slot, source, isRequested ? maxDelay : ShufflePool.UNREQUESTED_DELAY)) {
        fetches.onEntryRead(tag, entry, isRequested);
      }
    }
  }

  @Override
  public void onPageFailed(long slot, boolean damaged) {
    context.observer.onPageReadFailed(context.shard, slot);
    endRead(slot);
    if (damaged) {
      unansweredReadCounts.remove(slot);
      if (context.pages.isStoredPage(slot)) {
        reportDamagedPage(slot);
        quarantinePage(slot);
      }
    } else if (!unansweredPages.contains(slot)) {
      countUnansweredRead(slot);
    }
  }

  @Override
  public void onPageUnreachable(long slot) {
    if (context.pages.isStoredPage(slot)) {
      quarantinePage(slot);
    }
  }

  private void reportDamagedPage(long slot) {
    if (damagedPages.add(slot) && Integer.bitCount(damagedPages.size()) == 1) {
      LOG.error(
          "Shard {}: {} pages have missing or forged shares and are quarantined."
              + " Restore the provider's nodes or disks; see `vadelma status`.",
          context.shard,
          damagedPages.size());
    }
  }

  private void countUnansweredRead(long slot) {
    if (unansweredReadCounts.addTo(slot, 1) + 1 >= MAX_UNANSWERED_READS) {
      quarantinePage(slot);
    } else if (!isQuarantined(slot)) {
      unansweredPages.add(slot);
    }
  }

  private void quarantinePage(long slot) {
    if (!quarantinedPages.add(slot)) {
      return;
    }
    int unansweredCount = quarantinedPages.size() - damagedPages.size();
    if (!damagedPages.contains(slot) && Integer.bitCount(unansweredCount) == 1) {
      LOG.warn(
          "Shard {}: {} pages are quarantined until their nodes answer; see `vadelma status`.",
          context.shard,
          unansweredCount);
    }
    proposer.enqueueCommand(new Command.QuarantinePage(slot), _ -> inheritance.onPageSettled(slot));
  }

  private void endRead(long slot) {
    rereadsInProgress.remove(slot);
    sweepReadsInProgress.remove(slot);
  }
}
