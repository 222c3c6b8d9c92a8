package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.records.FetchTable;
import com.vadelma.vault.shard.records.WriteCauses;
import com.vadelma.vault.shard.store.pages.PageReader;
import com.vadelma.vault.shard.store.pages.UnreadPages;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Chooses the pages of one round's {@link ReadPlan}: those that clients need, their decoys, and
 * random unread pages as cover.
 *
 * <p>A quiet round reads aligned groups of pages. Their closing shares have one age, so ranking
 * labels by age pairs nothing across providers. The fragments of a large record are also read with
 * their groups, because they would otherwise stand out as a run of labels of similar age.
 */
final class ReadSelector implements FetchTable.PageRequester {
  /**
   * A record of at least this many fragments is read with its page groups. A smaller one closes at
   * most one fragment at each provider, so it forms no run of labels of one age.
   */
  private static final int MIN_GROUPED_FRAGMENTS = 5;

  private static final int ALL_PROVIDERS = (1 << Slots.SHARE_COUNT) - 1;

  private final LeaderContext context;
  private final RoundShape shape;
  private final UnreadPages unreadPages;

  private final DecoySelector decoys;
  private final LongLinkedOpenHashSet batch = new LongLinkedOpenHashSet();

  private final Long2ObjectMap<List<RecordTag>> requestedTags = new Long2ObjectOpenHashMap<>();

  /** For each page that may be staggered, the bit mask of the providers that cannot wait. */
  private final Long2IntMap urgentProviders = new Long2IntOpenHashMap();

  private int requestLimit;

  ReadSelector(
      LeaderContext context, RoundShape shape, UnreadPages unreadPages, WriteCauses writeCauses) {

    this.context = context;
    this.shape = shape;
    this.unreadPages = unreadPages;

    decoys = new DecoySelector(context, unreadPages, writeCauses, this::addDecoy);
  }

  int size() {
    return batch.size();
  }

  void addPlannedPages(ReadPlan plan, FetchTable fetches) {
    requestLimit = plan.maxRequestedPages();
    fetches.requestPages(plan.fragmentQuota(), this);
    decoys.selectDecoys(plan.minAnonymousPages() - batch.size(), shape.floorPages() - batch.size());
    addCoverPages(shape.floorPages());
  }

  @Override
  public boolean canRequestPage() {
    return batch.size() < requestLimit;
  }

  @Override
  public void requestPage(long slot, RecordTag tag, int fragmentCount) {
    requestedTags.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(tag);
    boolean withGroup = shape.isQuiet() || fragmentCount >= MIN_GROUPED_FRAGMENTS;
    if (!withGroup && unreadPages.isUnread(slot)) {
      decoys.addMiss(slot, tag);
    }
    addPage(slot, withGroup);
  }

  private void addDecoy(long slot, int closingProvider) {
    addPage(slot, false);
    urgentProviders.put(slot, 1 << closingProvider);
  }

  /** Adds random pages until the batch has {@code batchPages} or none is left. */
  private void addCoverPages(int batchPages) {
    while (batch.size() < batchPages) {
      long slot = unreadPages.drawPage(batch);
      if (slot == Slots.NONE) {
        return;
      }
      addPage(slot, shape.isQuiet());
    }
  }

  private void addPage(long slot, boolean withGroup) {
    if (!unreadPages.isUnread(slot)) {
      return;
    }
    int groupSize = withGroup ? shape.groupPages() : 1;
    long first = slot - slot % groupSize;
    for (long member = first; member < first + groupSize; member++) {
      if (unreadPages.isUnread(member)) {
        batch.add(member);
        if (groupSize == 1) {
          urgentProviders.put(member, 0);
        }
        unreadPages.retireReadPage(member);
      }
    }
  }

  /** Reads the batch, exchanging the shares that can wait for as many of earlier rounds. */
  void sendBatch(
      ReadPlan.Staggering staggering,
      DeferredShares deferredShares,
      PageReader reader,
      PageReader.Listener listener) {
    // Reads all deferred shares if a quiet round needs one of them. Alone, it would stand out
    // beside the group.
    boolean flushes =
        staggering == ReadPlan.Staggering.FLUSH
            || (shape.isQuiet()
                && deferredShares.streamPages().anyMatch(requestedTags::containsKey));
    int shareCount = batch.size();
    if (staggering == ReadPlan.Staggering.DEFER) {
      addCoverPages(
          shareCount + Math.min(RoundSizes.GROUP_PAGES, deferredShares.countMissingShares()));
    } else {
      urgentProviders.clear();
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
          provider, deferredShares.exchangeShares(provider, batch, isUrgent, shareCount), listener);
    }
  }

  /** Counts the batch and shows it to the observer. */
  private void reportBatch() {
    int coverCount = 0;
    for (long slot : batch) {
      List<RecordTag> tags = requestedTags.getOrDefault(slot, List.of());
      coverCount += tags.isEmpty() ? 1 : 0;
      context.observer.onPageRead(context.shard, slot, tags, false);
    }

    context.addCount(Counter.COVER_READS, coverCount);
  }
}
