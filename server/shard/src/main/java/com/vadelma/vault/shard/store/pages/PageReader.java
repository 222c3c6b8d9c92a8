package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.PageTable;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LatencyThreshold;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.CopyRead;
import com.vadelma.vault.shard.store.nodes.HedgedRead;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.ShareRead;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import com.vadelma.vault.shard.store.nodes.StripeRead;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds pages from the shares of all four providers and authenticates them.
 *
 * <p>Each share is verified, reported as failed and requested again by itself. If a retry waited
 * for the page's other shares, or repeated them, it would show which reads were staggered.
 */
public final class PageReader {
  /**
   * The most failed reads that are retained. Each holds up to three shares, 28 MB in all at the
   * default page size. Beyond this the oldest is dropped, and its retry asks all four providers.
   */
  private static final int MAX_FAILED_READS = 2048;

  /** As long as the retries of a page take before it is quarantined. */
  private static final long LASTING_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final byte[] NO_PLAINTEXT = {};

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final Comparator<Label> labelOrder;
  private final List<LatencyThreshold> hedgeDelays =
      Stream.generate(LatencyThreshold::new).limit(Membership.PROVIDER_COUNT).toList();

  /** The reads with a share that is deferred or in flight. */
  private final Long2ObjectMap<PageRead> activeReads = new Long2ObjectOpenHashMap<>();

  /** The reads that lack only failed shares, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<PageRead> failedReads =
      new Long2ObjectLinkedOpenHashMap<>();

  private int activeInheritedCount;

  public interface Listener {
    /**
     * Returns the action that delivers an authentic page on the shard thread. Any thread may call
     * it. {@code plaintext} is empty if the page had no live entry when its read began.
     */
    Runnable prepareDelivery(long slot, byte[] plaintext);

    /**
     * Called for each share that fails, even while the page's other shares are pending.
     *
     * @param damaged tells a missing or forged share from nodes that did not reply
     */
    void onPageFailed(long slot, boolean damaged);

    /** Follows {@link #onPageFailed} if the share's nodes have been silent for several seconds. */
    default void onPageUnreachable(long slot) {}
  }

  /** DEFERRED -> REQUESTED -> RECEIVED or FAILED, and FAILED -> REQUESTED on a retry. */
  private enum ShareState implements Invariants.State<ShareState> {
    DEFERRED,
    REQUESTED,
    RECEIVED,
    FAILED;

    @Override
    public boolean canPrecede(ShareState next) {
      return switch (this) {
        case DEFERRED, FAILED -> next == REQUESTED;
        case REQUESTED -> next == RECEIVED || next == FAILED;
        case RECEIVED -> false;
      };
    }
  }

  PageReader(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Inventory inventory,
      Comparator<Label> labelOrder) {
    this.labelOrder = labelOrder;
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.inventory = inventory;
  }

  /** Returns the pages being read, apart from inherited ones. */
  public int getPagesInFlight() {
    return activeReads.size() - activeInheritedCount;
  }

  /**
   * Reads the shares of {@code slots} at one provider. Call it once for each provider of a page, in
   * any rounds.
   */
  public void readShares(int provider, LongCollection slots, Listener listener) {
    sendShareReads(provider, requestDeferredShares(provider, slots, listener, false), 0, () -> {});
  }

  /**
   * Like {@link #readShares}, for pages that an earlier leader retired. It has the hedge delay of
   * {@link #rereadPages}, and retains no share of a dead page.
   *
   * @param onAnswered runs in a later event, once each share has arrived or failed
   */
  public void readInheritedShares(
      int provider, LongCollection slots, Listener listener, Runnable onAnswered) {
    List<ShareRead> shares = requestDeferredShares(provider, slots, listener, true);
    if (shares.isEmpty()) {
      context.execute(onAnswered);
    }
    sendShareReads(provider, shares, LatencyThreshold.MAX_NANOS, onAnswered);
  }

  private List<ShareRead> requestDeferredShares(
      int provider, LongCollection slots, Listener listener, boolean isInherited) {
    prefetchShares(provider, slots);
    var shares = new ArrayList<ShareRead>(slots.size());
    for (long slot : slots) {
      if (isInherited && !context.pages.isStoredPage(slot)) {
        removeActiveRead(slot);
        continue;
      }
      PageRead read = activeReads.get(slot);
      if (read == null) {
        read = new PageRead(slot, listener, ShareState.DEFERRED);
        read.isInherited = isInherited;
        read.discardsShares = isInherited && !context.pages.hasLiveEntry(slot);
        activeInheritedCount += isInherited ? 1 : 0;
        activeReads.put(slot, read);
      }
      if (read.states[provider] == ShareState.DEFERRED) {
        shares.add(read.requestShare(provider));
      }
    }
    return shares;
  }

  private void prefetchShares(int provider, LongCollection slots) {
    PageTable pages = context.pages;
    slots.forEach(pages::prefetchPage);
    for (long slot : slots) {
      if (pages.findExtent(Slots.getExtentNumber(slot)) != null) {
        long shareSlot = pages.getShareSlot(slot, provider);
        Extent extent = pages.findExtent(Slots.getExtentNumber(shareSlot));
        if (extent != null) {
          inventory.getStripeIndex().prefetchShare(extent, provider, shareSlot);
        }
      }
    }
  }

  private void removeActiveRead(long slot) {
    PageRead read = activeReads.remove(slot);
    if (read != null && read.isInherited) {
      read.isInherited = false;
      activeInheritedCount--;
    }
  }

  /**
   * Reads the failed shares of {@code slots}, or all shares of a page without a retained read. It
   * uses the longest hedge delay, because these batches are so large that the usual one would
   * always pass.
   */
  public void rereadPages(LongCollection slots, Listener listener) {
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      rereadShares(provider, slots, listener);
    }
  }

  private void rereadShares(int provider, LongCollection slots, Listener listener) {
    var shares = new ArrayList<ShareRead>(slots.size());
    for (long slot : slots) {
      PageRead read = activeReads.computeIfAbsent(slot, _ -> resumeRead(slot, listener));
      if (read.states[provider] == ShareState.FAILED) {
        shares.add(read.requestShare(provider));
      }
    }
    sendShareReads(provider, shares, LatencyThreshold.MAX_NANOS, () -> {});
  }

  private PageRead resumeRead(long slot, Listener listener) {
    PageRead retained = failedReads.remove(slot);
    return retained != null ? retained : new PageRead(slot, listener, ShareState.FAILED);
  }

  private void sendShareReads(
      int provider, List<ShareRead> shares, long minHedgeNanos, Runnable onAnswered) {
    if (shares.isEmpty()) {
      return;
    }
    long startNanos = context.nanoTime();
    Runnable finishRead =
        () -> {
          context.metrics.recordProviderLatency(provider, false, context.nanoTime() - startNanos);
          onAnswered.run();
        };

    new HedgedRead(context, nodes, shares, labelOrder, finishRead)
        .sendRequests(hedgeDelays.get(provider), minHedgeNanos);
  }

  /**
   * Returns whether too many nodes of {@code layout} have long been silent. It waits after any
   * node's return, since nodes return from an outage one by one.
   */
  private boolean isLastinglyUnreachable(Layout layout) {
    long now = context.nanoTime();
    return now - nodes.getLastNodeReturnNanos() > LASTING_SILENCE_NANOS
        && nodes.getUnreachableProviders().isEmpty()
        && nodes.findNodes(layout.nodeIds()).stream()
                .filter(
                    node ->
                        node.isReachable()
                            || now - node.getLastReplyNanos() <= LASTING_SILENCE_NANOS)
                .count()
            < nodes.getRedundancy(layout).width();
  }

  private final class PageRead {
    private final long slot;
    private final Listener listener;

    /** Created when the read begins, since a dead page's extent may be released before it ends. */
    private final PageAssembler assembler;

    private final ShareState[] states = new ShareState[Slots.SHARE_COUNT];

    private boolean isInherited;
    private boolean discardsShares;

    PageRead(long slot, Listener listener, ShareState initialState) {
      this.slot = slot;
      this.listener = listener;
      Arrays.fill(states, initialState);
      context.addCount(ShardMetrics.Counter.PAGES_READ, 1);
      // A page gains entries only in the log entry that adds it.
      boolean isLive = context.pages.hasLiveEntry(slot);
      assembler =
          new PageAssembler(
              slot,
              keys.getPageCipher(context.pages.getExtentOf(slot)),
              context.settings.pageBytes(),
              plaintext -> listener.prepareDelivery(slot, isLive ? plaintext : NO_PLAINTEXT));
    }

    ShareRead requestShare(int provider) {
      enterState(provider, ShareState.REQUESTED);
      long shareSlot = context.pages.getShareSlot(slot, provider);
      Extent extent = context.pages.getExtentOf(shareSlot);
      ShareAuthenticator authenticator = keys.getAuthenticator(provider, extent);
      var shareListener =
          new ShareRead.Listener() {
            @Override
            public void onPieceMissing(ShareRead.MissingPiece piece) {
              if (inventory.isUnexpectedLoss(extent, piece)) {
                context.metrics.recordBadShare(piece.node().getMember().name());
              }
            }

            @Override
            public void onShareVerified(byte[] share) {
              if (!discardsShares) {
                assembler.addShare(provider, share);
              }
            }

            @Override
            public void onAnswer(byte @Nullable [] share, boolean damaged) {
              addShare(provider, share, damaged);
              if (share == null && isLastinglyUnreachable(Layout.of(extent, provider))) {
                listener.onPageUnreachable(slot);
              }
            }
          };
      Layout layout = Layout.of(extent, provider);
      return layout.isStriped()
          ? new StripeRead(
              nodes,
              layout,
              inventory.getStripeIndex().locateShare(extent, provider, shareSlot),
              authenticator,
              context.settings.pageBytes(),
              shareListener)
          : new CopyRead(
              nodes,
              layout,
              keys.computeShareLabel(provider, extent, shareSlot),
              share -> authenticator.isAuthentic(shareSlot, share),
              shareListener);
    }

    private void addShare(int provider, byte @Nullable [] share, boolean damaged) {
      if (share == null) {
        enterState(provider, ShareState.FAILED);
        listener.onPageFailed(slot, damaged);
      } else {
        enterState(provider, ShareState.RECEIVED);
        if (!discardsShares) {
          assembler.addShare(provider, keys.expandShare(share, context.settings.pageBytes()));
        }
      }
      if (hasShareIn(ShareState.DEFERRED) || hasShareIn(ShareState.REQUESTED)) {
        return;
      }
      removeActiveRead(slot);
      if (hasShareIn(ShareState.FAILED)) {
        failedReads.put(slot, this);
        if (failedReads.size() > MAX_FAILED_READS) {
          failedReads.removeFirst();
        }
      } else if (discardsShares) {
        listener.prepareDelivery(slot, NO_PLAINTEXT).run();
      } else {
        deliverPage();
      }
    }

    private void enterState(int provider, ShareState next) {
      states[provider] = Invariants.checkTransition("the read of a share", states[provider], next);
    }

    private boolean hasShareIn(ShareState state) {
      return Arrays.asList(states).contains(state);
    }

    private void deliverPage() {
      Runnable delivery = assembler.getDelivery();
      if (delivery == null) {
        listener.onPageFailed(slot, true);
      } else {
        delivery.run();
      }
    }
  }
}
