package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.crypto.XorShares;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.HedgedRead.ShareRead;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rebuilds pages from the shares of all four providers and authenticates them. */
final class PageReader {

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final List<HedgeDelay> hedgeDelays =
      Stream.generate(HedgeDelay::new).limit(Membership.PROVIDER_COUNT).toList();

  /** The pages for which only some providers have been asked. */
  private final Long2ObjectMap<PageRead> partialReads = new Long2ObjectOpenHashMap<>();

  private int pagesInFlight;

  /** Receives exactly one call for each page. */
  interface Listener {
    void onPageOpened(long slot, List<PageEntry> entries);

    /** {@code damaged} tells a missing or forged share from nodes that did not reply. */
    void onPageFailed(long slot, boolean damaged);
  }

  PageReader(LeaderContext context, StorageNodes nodes, ShardKeys keys, Inventory inventory) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
  }

  int getPagesInFlight() {
    return pagesInFlight;
  }

  /**
   * Reads the shares of {@code slots} at one provider. Call it once for each provider of a page, in
   * any rounds.
   */
  void readShares(int provider, LongCollection slots, Listener listener) {
    requestShares(provider, slots, listener, 0);
  }

  /** As {@link #readShares}, for batches so large that the usual delay would hedge them all. */
  void rereadShares(int provider, LongCollection slots, Listener listener) {
    requestShares(provider, slots, listener, HedgeDelay.MAX_NANOS);
  }

  private void requestShares(
      int provider, LongCollection slots, Listener listener, long minHedgeNanos) {
    if (slots.isEmpty()) {
      return;
    }
    var shares = new ArrayList<ShareRead>(slots.size());
    for (long slot : slots) {
      PageRead read = partialReads.computeIfAbsent(slot, _ -> new PageRead(slot, listener));
      shares.add(read.sources.get(provider));
      if (++read.requestCount == Slots.SHARE_COUNT) {
        partialReads.remove(slot);
      }
    }
    long startNanos = context.nanoTime();
    Runnable recordLatency =
        () -> {
          long latencyNanos = context.nanoTime() - startNanos;
          hedgeDelays.get(provider).recordLatency(latencyNanos);
          context.environment.metrics().recordProviderLatency(provider, false, latencyNanos);
        };

    new HedgedRead(context, nodes, shares, recordLatency)
        .start(Math.max(minHedgeNanos, hedgeDelays.get(provider).getNanos()));
  }

  /** The read of one page. It takes what it needs at the start: a dead page's extents may go. */
  private final class PageRead {
    private final long slot;
    private final Listener listener;
    private final PageCipher cipher;
    private final List<ShareRead> sources = new ArrayList<>(Slots.SHARE_COUNT);
    private final List<byte[]> shares = new ArrayList<>(Slots.SHARE_COUNT);
    private int requestCount;
    private int answerCount;
    private boolean damaged;

    PageRead(long slot, Listener listener) {
      this.slot = slot;
      this.listener = listener;
      pagesInFlight++;
      context.addCount(ShardMetrics.Counter.PAGES_READ, 1);
      cipher = keys.getPageCipher(context.pages.getExtentOf(slot));
      for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
        long shareSlot = context.pages.getShareSlot(slot, provider);
        Extent extent = context.pages.getExtentOf(shareSlot);
        sources.add(
            new ShareRead(
                keys.computeShareLabel(provider, extent, shareSlot),
                nodes.findNodes(extent.getReplicas(provider))) {
              @Override
              void onAnswer(byte @Nullable [] share, @Nullable StorageNode nodeLackingShare) {
                addShare(extent, share, nodeLackingShare);
              }
            });
      }
    }

    private void addShare(
        Extent extent, byte @Nullable [] share, @Nullable StorageNode nodeLackingShare) {
      if (nodeLackingShare != null
          && extent.getState() != Extent.State.RELEASED
          && !inventory.isIncomplete(extent.getNumber(), nodeLackingShare.getId())) {
        context.environment.metrics().recordBadShare(nodeLackingShare.member.name());
      }
      if (share == null) {
        damaged |= nodeLackingShare != null;
      } else {
        shares.add(share);
      }
      if (++answerCount < Slots.SHARE_COUNT) {
        return;
      }
      if (shares.size() < Slots.SHARE_COUNT) {
        finishRead(null);
        return;
      }
      List<PageEntry> entries = openPage(shares);
      if (entries != null) {
        finishRead(entries);
      } else {
        damaged = true;
        new ForgedShareSearch(context, nodes, this::openPage, this::finishRead).start(sources);
      }
    }

    private @Nullable List<PageEntry> openPage(List<byte[]> candidate) {
      byte[][] expanded = new byte[Slots.SHARE_COUNT][];
      Arrays.setAll(
          expanded, index -> keys.expandShare(candidate.get(index), context.settings.pageBytes()));
      return cipher.openPage(
          slot, XorShares.combineShares(expanded[0], expanded[1], expanded[2], expanded[3]));
    }

    private void finishRead(@Nullable List<PageEntry> entries) {
      pagesInFlight--;
      if (entries == null) {
        listener.onPageFailed(slot, damaged);
      } else {
        listener.onPageOpened(slot, entries);
      }
    }
  }
}
