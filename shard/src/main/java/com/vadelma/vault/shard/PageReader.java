package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.crypto.XorShares;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.HedgedRead.ShareRead;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds pages from the shares of all four providers and authenticates them.
 *
 * <p>Each share is verified, reported as failed and requested again by itself. If a retry waited
 * for the page's other shares, or repeated them, it would show which reads were staggered.
 */
final class PageReader {
  /**
   * Each holds up to three shares, 28 MB in all at the default page size. Beyond this the oldest is
   * dropped, and its retry asks all four providers.
   */
  private static final int MAX_FAILED_READS = 2048;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final List<HedgeDelay> hedgeDelays =
      Stream.generate(HedgeDelay::new).limit(Membership.PROVIDER_COUNT).toList();

  /** The reads with a share that is deferred or in flight. */
  private final Long2ObjectMap<PageRead> activeReads = new Long2ObjectOpenHashMap<>();

  /** The reads that lack only failed shares, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<PageRead> failedReads =
      new Long2ObjectLinkedOpenHashMap<>();

  interface Listener {
    void onPageOpened(long slot, List<PageEntry> entries);

    /**
     * Called for each share that fails, even while the page's other shares are pending.
     *
     * @param damaged tells a missing or forged share from nodes that did not reply
     */
    void onPageFailed(long slot, boolean damaged);
  }

  /** DEFERRED -> REQUESTED -> RECEIVED or FAILED, and FAILED -> REQUESTED on a retry. */
  private enum ShareState {
    DEFERRED,
    REQUESTED,
    RECEIVED,
    FAILED
  }

  PageReader(LeaderContext context, StorageNodes nodes, ShardKeys keys, Inventory inventory) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
  }

  int getPagesInFlight() {
    return activeReads.size();
  }

  /**
   * Reads the shares of {@code slots} at one provider. Call it once for each provider of a page, in
   * any rounds.
   */
  void readShares(int provider, LongCollection slots, Listener listener) {
    var shares = new ArrayList<ShareRead>(slots.size());
    for (long slot : slots) {
      PageRead read =
          activeReads.computeIfAbsent(slot, _ -> new PageRead(slot, listener, ShareState.DEFERRED));
      if (read.states[provider] == ShareState.DEFERRED) {
        shares.add(read.requestShare(provider));
      }
    }
    sendShareReads(provider, shares, 0);
  }

  /**
   * Reads the failed shares of {@code slots} at one provider; all shares of a page without a
   * retained read count as failed. Call it for each provider in one round. The batches are so large
   * that the usual delay would hedge them all.
   */
  void rereadShares(int provider, LongCollection slots, Listener listener) {
    var shares = new ArrayList<ShareRead>(slots.size());
    for (long slot : slots) {
      PageRead read = activeReads.computeIfAbsent(slot, _ -> resumeRead(slot, listener));
      if (read.states[provider] == ShareState.FAILED) {
        shares.add(read.requestShare(provider));
      }
    }
    sendShareReads(provider, shares, HedgeDelay.MAX_NANOS);
  }

  private PageRead resumeRead(long slot, Listener listener) {
    PageRead retained = failedReads.remove(slot);
    return retained != null ? retained : new PageRead(slot, listener, ShareState.FAILED);
  }

  private void sendShareReads(int provider, List<ShareRead> shares, long minHedgeNanos) {
    if (shares.isEmpty()) {
      return;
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

  private final class PageRead {
    private final long slot;
    private final Listener listener;

    /** Taken at the start: a dead page's extent may be released while its shares are in flight. */
    private final PageCipher cipher;

    private final ShareState[] states = new ShareState[Slots.SHARE_COUNT];
    private final byte[][] shares = new byte[Slots.SHARE_COUNT][];

    PageRead(long slot, Listener listener, ShareState initialState) {
      this.slot = slot;
      this.listener = listener;
      Arrays.fill(states, initialState);
      context.addCount(ShardMetrics.Counter.PAGES_READ, 1);
      cipher = keys.getPageCipher(context.pages.getExtentOf(slot));
    }

    ShareRead requestShare(int provider) {
      states[provider] = ShareState.REQUESTED;
      long shareSlot = context.pages.getShareSlot(slot, provider);
      Extent extent = context.pages.getExtentOf(shareSlot);
      ShareAuthenticator authenticator = keys.getAuthenticator(provider, extent);
      return new ShareRead(
          keys.computeShareLabel(provider, extent, shareSlot),
          nodes.findNodes(extent.getReplicas(provider))) {
        @Override
        boolean isAuthentic(byte[] share) {
          return authenticator.isAuthentic(shareSlot, share);
        }

        @Override
        void onCopyMissing(StorageNode node) {
          if (extent.getState() != Extent.State.RELEASED
              && !inventory.isIncomplete(extent.getNumber(), node.getId())) {
            context.environment.metrics().recordBadShare(node.member.name());
          }
        }

        @Override
        void onAnswer(byte @Nullable [] share, boolean damaged) {
          addShare(provider, share, damaged);
        }
      };
    }

    private void addShare(int provider, byte @Nullable [] share, boolean damaged) {
      if (share == null) {
        states[provider] = ShareState.FAILED;
        listener.onPageFailed(slot, damaged);
      } else {
        states[provider] = ShareState.RECEIVED;
        shares[provider] = keys.expandShare(share, context.settings.pageBytes());
      }
      if (hasShareIn(ShareState.DEFERRED) || hasShareIn(ShareState.REQUESTED)) {
        return;
      }
      activeReads.remove(slot);
      if (hasShareIn(ShareState.FAILED)) {
        failedReads.put(slot, this);
        if (failedReads.size() > MAX_FAILED_READS) {
          failedReads.removeFirst();
        }
      } else {
        openPage();
      }
    }

    private boolean hasShareIn(ShareState state) {
      return Arrays.asList(states).contains(state);
    }

    private void openPage() {
      int length = context.settings.pageBytes() - ShareAuthenticator.MAC_BYTES;
      List<PageEntry> entries =
          cipher.openPage(
              slot, XorShares.combineShares(shares[0], shares[1], shares[2], shares[3], length));
      if (entries == null) {
        listener.onPageFailed(slot, true);
      } else {
        listener.onPageOpened(slot, entries);
      }
    }
  }
}
