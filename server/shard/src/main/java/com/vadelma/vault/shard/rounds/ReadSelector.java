package com.vadelma.vault.shard.rounds;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.records.FetchTable;
import com.vadelma.vault.shard.records.WriteCauses;
import com.vadelma.vault.shard.store.pages.PageReader;
import com.vadelma.vault.shard.store.pages.UnreadPages;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Chooses the pages of one round's {@link ReadPlan}: those that clients need, their decoys, and
 * random unread pages as cover.
 */
final class ReadSelector implements FetchTable.PageRequester {

  private final LeaderContext context;
  private final RoundShape shape;
  private final UnreadPages unreadPages;

  private final DecoySelector decoys;
  private final LongLinkedOpenHashSet batch = new LongLinkedOpenHashSet();

  private final Long2ObjectMap<List<RecordTag>> requestedTags = new Long2ObjectOpenHashMap<>();

  /** For each decoy, the bit mask of its closing provider, whose share cannot wait. */
  private final Long2IntMap urgentProviders = new Long2IntOpenHashMap();

  private int requestLimit;

  ReadSelector(
      LeaderContext context, RoundShape shape, UnreadPages unreadPages, WriteCauses writeCauses) {

    this.context = context;
    this.shape = shape;
    this.unreadPages = unreadPages;

    decoys = new DecoySelector(context, unreadPages, writeCauses, this::addDecoy);
  }

  LongCollection getSlots() {
    return batch;
  }

  Long2ObjectMap<List<RecordTag>> getRequestedTags() {
    return requestedTags;
  }

  void addPlannedPages(ReadPlan plan, FetchTable fetches) {
    requestLimit = plan.maxRequestedPages();
    fetches.requestPages(plan.fragmentQuota(), this);
    decoys.selectDecoys(plan.minAnonymousPages() - batch.size());
    if (shape.hasDecoys()) {
      addCoverPairs();
    }
    addCoverPages(shape.floorPages());
  }

  /** Gives cover its own decoys, or two labels of one age would confirm the age of a miss. */
  private void addCoverPairs() {
    while (batch.size() + 2 <= shape.floorPages()) {
      long slot = unreadPages.drawPage(batch);
      if (slot == Slots.NONE) {
        return;
      }
      decoys.addCoverPair(slot);
    }
  }

  @Override
  public boolean canRequestPage() {
    return batch.size() < requestLimit;
  }

  @Override
  public void requestPage(long slot, RecordTag tag) {
    requestedTags.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(tag);

    if (shape.hasDecoys() && unreadPages.isUnread(slot)) {
      decoys.addMiss(slot, tag);
    }
    addPage(slot);
  }

  private void addDecoy(long slot, int closingProvider) {
    addPage(slot);
    urgentProviders.put(slot, 1 << closingProvider);
  }

  /** Adds random pages until the batch has {@code batchPages} or none is left. */
  private void addCoverPages(int batchPages) {
    while (batch.size() < batchPages) {
      long slot = unreadPages.drawPage(batch);
      if (slot == Slots.NONE) {
        return;
      }
      addPage(slot);
    }
  }

  private void addPage(long slot) {
    if (unreadPages.isUnread(slot)) {
      batch.add(slot);
      unreadPages.retireReadPage(slot);
    }
  }

  /** Reads the batch, exchanging the shares that can wait for as many of earlier rounds. */
  void sendBatch(
      boolean defersShares,
      DeferredShares deferredShares,
      PageReader reader,
      PageReader.Listener listener) {

    int shareCount = batch.size();
    if (defersShares) {
      addCoverPages(
          shareCount + Math.min(RequestSizes.GROUP_PAGES, deferredShares.countMissingShares()));
    }
    reportBatch();
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      int providerMask = 1 << provider;
      LongPredicate isUrgent =
          slot ->
              !defersShares
                  || requestedTags.containsKey(slot)
                  || (urgentProviders.get(slot) & providerMask) != 0;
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
