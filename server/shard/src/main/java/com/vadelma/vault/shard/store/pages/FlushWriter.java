package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.ProviderHealth;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.store.extents.ExtentAllocator;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.extents.ExtentDeleter;
import com.vadelma.vault.shard.store.extents.PadPool;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import com.vadelma.vault.shard.store.nodes.FailedWriteBudget;
import com.vadelma.vault.shard.store.pages.ShareSealer.PlacedPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes flushes to data extents.
 *
 * <p>A page takes a durable pad at three providers and sends its closing share to the fourth. The
 * other three get a new pad in the same slot, so every provider receives one share per slot and
 * cannot tell which kind.
 */
public final class FlushWriter {
  private static final int READY_EXTENTS = 3;

  /** An extent takes the shard's allowed pages divided by this, since space is freed by extent. */
  private static final int EXTENTS_PER_SHARD = 32;

  private static final int MIN_EXTENT_SLOTS = 64;

  /** Pads are presumed to last again once no node has restarted or returned for this long. */
  private static final long MIN_STABLE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LeaderContext context;
  private final ProviderHealth providers;
  private final ExtentAllocator allocator;
  private final ExtentDeleter deleter;
  private final PadPool padPool;
  private final BatchSender sender;
  private final Proposer proposer;

  private final Queue<OpenExtent> readyExtents = new ArrayDeque<>();

  /**
   * Counts the pad slots that replenish a nearly empty pool as failed, unless they replace pads
   * that the sweep has fenced. All other slots count as durable.
   */
  private final FailedWriteBudget replenishmentBudget;

  private int openingCount;
  private int slotsInFlight;

  FlushWriter(
      LeaderContext context,
      ProviderHealth providers,
      ExtentAllocator allocator,
      ExtentDeleter deleter,
      PadPool padPool,
      BatchSender sender,
      Proposer proposer) {
    this.context = context;
    this.providers = providers;
    this.allocator = allocator;
    this.deleter = deleter;
    this.padPool = padPool;
    this.sender = sender;
    this.proposer = proposer;
    // Each retry may fill the pool, because no page can use the pads of a nearly empty one.
    replenishmentBudget = new FailedWriteBudget(context, padPool.getMinSize(), () -> {});
  }

  /** Proposes new extents until enough are ready. */
  void openExtents(long allowedPages) {
    int minCapacity =
        Math.clamp(context.settings.minPadPoolSize() / 4, MIN_EXTENT_SLOTS, Slots.MAX_EXTENT_SLOTS);
    int capacity =
        RequestSizes.roundDownToGroups(
            Math.clamp(allowedPages / EXTENTS_PER_SHARD, minCapacity, Slots.MAX_EXTENT_SLOTS));
    while (readyExtents.size() + openingCount < READY_EXTENTS
        && allocator.tryOpenExtent(capacity, ExtentFormat.NO_PROVIDER, this::addExtent)) {
      openingCount++;
    }
  }

  private void addExtent(OpenExtent open) {
    openingCount--;
    readyExtents.add(open);
  }

  void abandonExtents(Predicate<Extent> isUrgent) {
    allocator.abandonExtents(readyExtents, isUrgent);
  }

  /** Ends a long suspension of the pool's replenishment if the nodes are stable again. */
  public void resumeReplenishment() {
    if (replenishmentBudget.isSuspended()
        && context.nanoTime() - providers.getLastNodeReturnNanos() > MIN_STABLE_NANOS) {
      replenishmentBudget.onRecoveryObserved();
    }
  }

  /** Returns whether the pad pool must be replenished even without traffic. */
  public boolean needsPads() {
    return padPool.size() + slotsInFlight < padPool.getMinSize() * 3 / 4
        && !replenishmentBudget.isSuspended();
  }

  /** Returns whether flushes wait for the pads of earlier leaders. */
  public boolean isLoadingPads() {
    return padPool.isLoading();
  }

  /** Returns whether flushes have had to wait for the link. */
  public boolean isCongested() {
    return sender.getWindow().isReduced();
  }

  /**
   * Returns the limits of a flush of up to {@code maxSlots}, or null if it must wait for an extent,
   * a deletion or earlier flushes.
   */
  public @Nullable WriteCapacity findCapacity(int maxSlots) {
    OpenExtent target = allocator.findExtent(readyExtents, RequestSizes.GROUP_PAGES);
    if (target == null
        || padPool.isLoading()
        || deleter.blocksWrites()
        || !sender.admitsBulkBatch()) {
      return null;
    }
    // Divides the rest of the extent evenly, so that its last flush is not a small one.
    int flushCount =
        Math.ceilDiv(
            target.getFreeSlots(),
            Math.min(maxSlots, RequestSizes.roundDownToGroups(sender.getWindow().getLimitSlots())));
    int slotCount = RequestSizes.roundUpToGroups(target.getFreeSlots() / flushCount);

    int targetPads = providers.isSpaceLow() ? padPool.getMinSize() : padPool.getTargetSize();
    return new WriteCapacity(
        slotCount, padPool.getAvailablePages(), targetPads - (long) padPool.size() - slotsInFlight);
  }

  /**
   * Writes {@code pages}, and only pads in the rest of {@code slotCount} slots. Call it directly
   * after {@link #findCapacity}. A page fails at once if the pads counted there prove unusable.
   */
  public <P extends OutgoingPage> void writeFlush(
      List<P> pages, ToIntFunction<P> closingProviders, int slotCount) {
    OpenExtent target = readyExtents.element();
    SlotRange range = target.beginBatch(slotCount);
    recordReplenishment(slotCount, slotCount - pages.size());
    var placedPages = new ArrayList<PlacedPage>(pages.size());
    BooleanSupplier areAllPadsUsable = padPool.beginFlush();
    for (P page : pages) {
      if (padPool.preparePadsForPage()) {
        placedPages.add(
            takePads(page, closingProviders.applyAsInt(page), range.getSlot(placedPages.size())));
      } else {
        page.onFailed();
      }
    }
    slotsInFlight += slotCount;

    context.addCount(ShardMetrics.Counter.FLUSHES, 1);
    context.addCount(ShardMetrics.Counter.PAGES_WRITTEN, slotCount);
    sender.sendBulkBatch(
        range,
        placedPages,
        batch -> {
          if (batch.tryBeginCommit()) {
            proposeSlots(range, placedPages, areAllPadsUsable.getAsBoolean());
          } else {
            slotsInFlight -= slotCount;
            placedPages.forEach(placed -> placed.page().onFailed());
          }
          placedPages.forEach(this::reportSpentPads);
          target.endBatch();
        });
  }

  private void recordReplenishment(int slotCount, int padSlotCount) {
    int unclaimedCount = padSlotCount - padPool.claimFencedPads(padSlotCount);
    long failedCount = needsPads() ? unclaimedCount : 0;
    int pageBytes = context.settings.pageBytes();
    if (failedCount < slotCount) {
      replenishmentBudget.recordBatch((slotCount - failedCount) * pageBytes, true);
    }
    if (failedCount > 0) {
      replenishmentBudget.recordBatch(failedCount * pageBytes, false);
    }
  }

  private PlacedPage takePads(OutgoingPage page, int closingProvider, long slot) {
    long[] shareSlots = new long[Slots.SHARE_COUNT];
    Arrays.setAll(
        shareSlots,
        provider -> provider == closingProvider ? slot : padPool.takePad(provider, slot));
    return new PlacedPage(page, closingProvider, shareSlots);
  }

  private void reportSpentPads(PlacedPage placed) {
    for (long shareSlot : placed.shareSlots()) {
      if (shareSlot != placed.shareSlots()[placed.closingProvider()]) {
        padPool.onPadSpent(shareSlot);
      }
    }
  }

  /** Proposes each slot even if its page has a dropped pad, since its new pads are still valid. */
  private void proposeSlots(SlotRange range, List<PlacedPage> pages, boolean areAllPadsUsable) {
    for (int index = 0; index < range.slotCount(); index++) {
      long slot = range.getSlot(index);
      PlacedPage placed = index < pages.size() ? pages.get(index) : null;
      boolean isLast = index == range.slotCount() - 1;
      proposer.enqueueCommand(
          new Command.AddSlot(slot, placed == null ? null : placed.shareSlots()),
          _ -> {
            if (isLast) {
              slotsInFlight -= range.slotCount();
              padPool.onSlotsCommitted(range);
            }
          });
      if (placed != null && (areAllPadsUsable || hasUsablePads(slot, placed.shareSlots()))) {
        placed.page().onDurable(slot);
      } else if (placed != null) {
        placed.page().onFailed();
      }
    }
  }

  private boolean hasUsablePads(long slot, long[] shareSlots) {
    for (int provider = 0; provider < shareSlots.length; provider++) {
      if (shareSlots[provider] != slot && !padPool.isUsable(shareSlots[provider], provider)) {
        return false;
      }
    }
    return true;
  }
}
