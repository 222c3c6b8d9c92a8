package com.vadelma.vault.shard;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.ShardMetrics.Counter;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Chooses the pages that one round reads: those that clients need, their decoys, then the sweep's,
 * then random unread pages as cover.
 *
 * <p>On a quiet shard, where cover would be sent anyway, it reads aligned groups of 8 pages. Their
 * closing shares have one age, so ranking labels by age pairs nothing across providers. It also
 * reads the fragments of a large record with their groups, because they would otherwise stand out
 * as a run of labels of similar age.
 */
final class ReadSelector implements FetchTable.PageRequester {
  /** Smaller records close at most one fragment at each provider, which hides them enough. */
  private static final int MIN_GROUPED_FRAGMENTS = 5;

  /** Live decoys fill a round to this many reads, not counting the sweep's, whose age shows. */
  private static final int MIN_ANONYMOUS_READS = 12;

  private static final int ALL_PROVIDERS = (1 << Slots.SHARE_COUNT) - 1;
  private static final int RANDOM_ATTEMPTS = 32;

  private final LeaderContext context;
  private final PageRetirement retirement;
  private final Sweeper sweeper;
  private final boolean quiet;
  private final DecoySelector decoys;
  private int requestLimit;
  private final LongLinkedOpenHashSet batch = new LongLinkedOpenHashSet();
  private final LongSet sweptPages = new LongOpenHashSet();
  private final Long2ObjectMap<List<RecordTag>> requestedTags = new Long2ObjectOpenHashMap<>();

  /** For each page that may be staggered, the bit mask of the providers that cannot wait. */
  private final Long2IntMap urgentProviders = new Long2IntOpenHashMap();

  ReadSelector(LeaderContext context, PageRetirement retirement, Sweeper sweeper, boolean quiet) {
    this.context = context;
    this.retirement = retirement;
    this.sweeper = sweeper;
    this.quiet = quiet;
    decoys = new DecoySelector(context, retirement, this::addDecoy);
  }

  LongSet getBatch() {
    return batch;
  }

  /** Adds the pages of waiting fetches, about {@code maxPages}, and returns the records served. */
  int addRequestedPages(FetchTable fetches, int maxPages, int fragmentQuota) {
    requestLimit = batch.size() + maxPages;
    return fetches.requestPages(fragmentQuota, this);
  }

  @Override
  public boolean hasRoom() {
    return batch.size() < requestLimit;
  }

  @Override
  public void requestPage(long slot, RecordTag tag, int fragmentCount) {
    requestedTags.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(tag);

    boolean withGroup = quiet || fragmentCount >= MIN_GROUPED_FRAGMENTS;
    if (!withGroup && retirement.isUnread(slot)) {
      decoys.addMiss(slot, tag);
    }
    addPage(slot, false, withGroup);
  }

  void addDecoys(int floor) {
    decoys.selectDecoys(
        MIN_ANONYMOUS_READS - (batch.size() - sweptPages.size()), floor - batch.size());
  }

  private void addDecoy(long slot, int closingProvider) {
    addPage(slot, false, false);
    urgentProviders.put(slot, 1 << closingProvider);
  }

  /**
   * Adds a random group to a quiet round that has a store and no miss. A provider would recognize
   * the sweep's group by its age.
   */
  void addStoreCover() {
    if (quiet
        && context.isEnabled(Mechanism.STORE_COVER)
        && context.isEnabled(Mechanism.ROUND_FLOOR)) {
      addCoverPages(1);
    }
  }

  /** Adds the sweep's pages while its backlog exceeds {@code minBacklog}. */
  void addSweepPages(int batchSize, long minBacklog, boolean includeUrgent) {
    while (batch.size() < batchSize) {
      long slot = sweeper.findNextPage(minBacklog, includeUrgent);
      if (slot == Slots.NONE) {
        return;
      }
      addPage(slot, true, quiet);
    }
  }

  void addCoverPages(int batchSize) {
    while (batch.size() < batchSize) {
      long slot = findRandomUnreadPage();
      if (slot == Slots.NONE) {
        return;
      }
      addPage(slot, false, quiet);
    }
  }

  /**
   * Reads the batch, exchanging the shares that can wait for as many of earlier rounds.
   *
   * @param isSpaceLow whether a provider is using its reserve; nothing is then deferred, because a
   *     deferred share delays the release of its extents
   */
  void sendBatch(DeferredShares deferredShares, PageReader reader, boolean isSpaceLow) {
    // A quiet round would show a single share beside its group.
    boolean flushes =
        isSpaceLow
            || deferredShares.needsFlush()
            || (quiet && deferredShares.streamPages().anyMatch(requestedTags::containsKey));
    int shareCount = batch.size();
    if (quiet
        || flushes
        || !context.isEnabled(Mechanism.STAGGERED_READS)
        || !context.isEnabled(Mechanism.READ_ONCE)) {
      urgentProviders.clear();
    } else {
      addCoverPages(
          shareCount + Math.min(RoundScheduler.GROUP_PAGES, deferredShares.countMissingShares()));
    }
    reportBatch();
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      int providerMask = 1 << provider;
      LongPredicate isUrgent =
          slot ->
              flushes
                  || requestedTags.containsKey(slot)
                  || (batch.contains(slot)
                      && (urgentProviders.getOrDefault(slot, ALL_PROVIDERS) & providerMask) != 0);
      reader.readShares(
          provider,
          deferredShares.exchangeShares(provider, batch, isUrgent, shareCount),
          retirement);
    }
  }

  /** Counts the batch and shows it to the observer. */
  void reportBatch() {
    int coverCount = 0;
    for (long slot : batch) {
      List<RecordTag> tags = requestedTags.getOrDefault(slot, List.of());
      coverCount += tags.isEmpty() && !sweptPages.contains(slot) ? 1 : 0;
      context
          .environment
          .observer()
          .onPageRead(context.environment.shard(), slot, tags, sweptPages.contains(slot));
    }
    context.addCount(Counter.SWEEP_READS, sweptPages.size());
    context.addCount(Counter.COVER_READS, coverCount);
  }

  private void addPage(long slot, boolean swept, boolean withGroup) {
    if (!retirement.isUnread(slot)) {
      return;
    }
    boolean grouped =
        withGroup
            && context.isEnabled(Mechanism.PAGE_GROUPS)
            && context.isEnabled(Mechanism.ROUND_FLOOR);
    int groupSize = grouped ? RoundScheduler.GROUP_PAGES : 1;
    long first = slot - slot % groupSize;
    for (long member = first; member < first + groupSize; member++) {
      if (retirement.isUnread(member)) {
        batch.add(member);
        if (!grouped) {
          urgentProviders.put(member, 0);
        }
        if (swept) {
          sweptPages.add(member);
        }
        if (swept || context.isEnabled(Mechanism.READ_ONCE)) {
          retirement.retirePage(member);
        }
      }
    }
  }

  private long findRandomUnreadPage() {
    long slot = drawUnreadPage();
    return slot != Slots.NONE ? slot : sampleSparsePages();
  }

  /** Returns {@link Slots#NONE} if no attempt hits an unread page. */
  private long drawUnreadPage() {
    Extent oldest = context.pages.findExtentFrom(0);
    if (oldest == null) {
      return Slots.NONE;
    }
    for (int attempt = 0; attempt < RANDOM_ATTEMPTS; attempt++) {
      Extent extent =
          context.pages.findExtent(
              context.random.nextLong(oldest.getNumber(), context.pages.getNextExtentNumber()));
      long slot =
          extent == null
              ? Slots.NONE
              : Slots.of(extent.getNumber(), context.random.nextInt(extent.getCapacity()));
      if (isCandidate(slot)) {
        return slot;
      }
    }
    return Slots.NONE;
  }

  /** Draws from the unread pages when they are too few to hit by chance. */
  private long sampleSparsePages() {
    int totalCount = 0;
    Extent chosen = null;
    for (Extent extent : context.pages.getExtents()) {
      totalCount += extent.getUnreadPageCount();
      if (extent.getUnreadPageCount() > 0
          && context.random.nextInt(totalCount) < extent.getUnreadPageCount()) {
        chosen = extent;
      }
    }
    long slot = chosen == null ? Slots.NONE : sampleExtent(chosen);
    // The chosen extent's unread pages may all be retiring.
    for (Extent extent : context.pages.getExtents()) {
      slot = slot == Slots.NONE && extent.getUnreadPageCount() > 0 ? sampleExtent(extent) : slot;
    }
    return slot;
  }

  private long sampleExtent(Extent extent) {
    long chosen = Slots.NONE;
    int count = 0;
    for (int offset = 0; offset < extent.getCapacity(); offset++) {
      long slot = Slots.of(extent.getNumber(), offset);
      if (extent.isUnreadPage(offset)
          && isCandidate(slot)
          && context.random.nextInt(++count) == 0) {
        chosen = slot;
      }
    }
    return chosen;
  }

  private boolean isCandidate(long slot) {
    return retirement.isUnread(slot) && !batch.contains(slot);
  }
}
