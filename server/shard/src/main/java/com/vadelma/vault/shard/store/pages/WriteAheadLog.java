package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LatencyThreshold;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import com.vadelma.vault.shard.store.pages.BatchSender.SentBatch;
import com.vadelma.vault.shard.store.pages.ShareSealer.PlacedPage;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes batches of pages durable with one put to three nodes of one provider. The pages' other
 * shares are pads that {@link LogExtents} wrote ahead.
 *
 * <p>A batch is proposed once two of the nodes have synced it and all four providers have replied
 * to a request sent after it was built. If its put stalls, its pages are sent again in a new batch
 * to another provider. A stall is timed from those replies: a congested link delays them too, and
 * repeating batches on it would only add to the congestion.
 */
public final class WriteAheadLog {
  private static final int STALL_DELAY_MULTIPLE = 2;

  private final LeaderContext context;
  private final LogExtents extents;
  private final BatchSender sender;
  private final Proposer proposer;
  private final DirectoryBackup backup;
  private final LatencyThreshold lateThreshold = new LatencyThreshold();
  private int pagesInFlight;
  private boolean isRepeatDue;

  WriteAheadLog(
      LeaderContext context,
      LogExtents extents,
      BatchSender sender,
      Proposer proposer,
      DirectoryBackup backup) {
    this.context = context;
    this.extents = extents;
    this.sender = sender;
    this.proposer = proposer;
    this.backup = backup;
  }

  /** Returns the pages that have been sent and are neither committed nor failed. */
  public int getPagesInFlight() {
    return pagesInFlight;
  }

  /**
   * Returns whether a batch stalled or failed and none has followed. This ignores what the batch
   * held, so that its repetition does not show a store.
   */
  public boolean isRepeatDue() {
    return isRepeatDue;
  }

  /** Sets the least size of a batch. An extent with fewer free slots is closed. */
  public void setFloorPages(int floorPages) {
    extents.setFloorPages(floorPages);
  }

  /** Returns the most pages that the next batch can have; 0 until an extent is ready. */
  public int findCapacity() {
    OpenExtent target = extents.findExtent();
    return target == null ? 0 : target.getFreeSlots();
  }

  /**
   * Writes at most {@link #findCapacity} pages. The caller must then contact all providers.
   *
   * @param onOutcome is told once whether the pages are durable, or must go into another batch
   */
  public void writeBatch(List<? extends OutgoingPage> pages, BooleanConsumer onOutcome) {
    sendBatch(pages, false, onOutcome);
  }

  /** Like {@link #writeBatch}, for pages that do not advance the shuffle pool's clock. */
  public void writeRewriteBatch(List<? extends OutgoingPage> pages, BooleanConsumer onOutcome) {
    sendBatch(pages, true, onOutcome);
  }

  private void sendBatch(
      List<? extends OutgoingPage> pages, boolean isRewrite, BooleanConsumer onOutcome) {
    isRepeatDue = false;
    pagesInFlight += pages.size();
    context.addCount(Counter.LOG_BATCHES, 1);
    context.addCount(Counter.LOG_PAGES, pages.size());
    new PendingBatch(
            Objects.requireNonNull(extents.findExtent(), "log extent"), pages, isRewrite, onOutcome)
        .sendPut();
  }

  /**
   * Releases the unneeded extents without a page in the inherited window, which was frozen at
   * {@code windowRemovalCount}.
   */
  public void releaseExtentsOutsideRefill(long windowRemovalCount) {
    extents.releaseExtents(
        extent ->
            extent.getEpoch() == context.epoch
                || extent.getLastWindowRemoval() <= windowRemovalCount);
  }

  private final class PendingBatch {
    private final OpenExtent target;
    private final SlotRange range;
    private final boolean isRewrite;
    private final BooleanConsumer onOutcome;
    private final long startNanos = context.nanoTime();

    /** Empty once the pages have been told to move to another batch. */
    private List<? extends OutgoingPage> pages;

    private @Nullable SentBatch sentBatch;
    private @Nullable SentBatch answer;
    private boolean hasContactedProviders;

    PendingBatch(
        OpenExtent target,
        List<? extends OutgoingPage> pages,
        boolean isRewrite,
        BooleanConsumer onOutcome) {
      this.target = target;
      this.isRewrite = isRewrite;
      this.onOutcome = onOutcome;
      this.pages = pages;
      range = extents.beginBatch(target, pages.size());
    }

    void sendPut() {
      var placedPages = new ArrayList<PlacedPage>(pages.size());
      for (OutgoingPage page : pages) {
        long slot = range.getSlot(placedPages.size());
        placedPages.add(
            new PlacedPage(
                page,
                target.extent.getFormat().logProvider(),
                new long[] {slot, slot, slot, slot}));
      }
      context.barrier.addContactWaiter(this::recordContact);
      sentBatch = sender.sendLogBatch(range, placedPages, this::recordAnswer);
    }

    private void recordContact() {
      hasContactedProviders = true;
      if (answer == null) {
        context.schedule(STALL_DELAY_MULTIPLE * lateThreshold.getNanos(), this::bypassIfStalled);
      }
      proposeIfReady();
    }

    private void recordAnswer(SentBatch batch) {
      // Caps the sample, so that the many batches of one stall do not raise the threshold enough to
      // hide the next stall.
      lateThreshold.recordLatency(
          Math.min(context.nanoTime() - startNanos, lateThreshold.getNanos()));
      answer = batch;
      proposeIfReady();
    }

    /** If a bypassed batch still becomes durable, its pages are committed without live entries. */
    private void bypassIfStalled() {
      if (answer == null) {
        Objects.requireNonNull(sentBatch).markStalled();
        if (extents.hasFastExtent()) {
          context.addCount(Counter.STALLED_EXTENTS, 1);
          context.addCount(
              Counter.RESENT_PAGES, pages.stream().filter(page -> !page.isEmpty()).count());
          failPages();
        }
      }
    }

    /**
     * Waits for a backup that is far behind. A store's timeout then refuses it, whereas a proposed
     * store would wait for that backup and end with an unknown outcome.
     */
    private void proposeIfReady() {
      SentBatch batch = answer;
      if (batch == null || !hasContactedProviders) {
        return;
      }
      if (backup.canAnswerNewStore()) {
        proposePages(batch);
      } else {
        backup.awaitBackup(() -> proposePages(batch));
      }
    }

    private void proposePages(SentBatch batch) {
      if (batch.tryBeginCommit()) {
        extents.onBatchDurable(range);
        proposer.expediteLogEntry();
        var addPages = new Command.AddLogPages(range.getSlot(0), range.slotCount());
        proposer.enqueueCommand(
            addPages,
            _ -> {
              pagesInFlight -= range.slotCount();
              context.roundDelay.recordCommitTime(context.nanoTime() - startNanos);
            });
        // Of a bypassed batch, only the repetition advances the shuffle pool's clock.
        if (isRewrite || pages.isEmpty()) {
          proposer.enqueueCommand(new Command.MarkUncountedPages(addPages));
        }
        for (int index = 0; index < pages.size(); index++) {
          pages.get(index).onDurable(range.getSlot(index));
        }
        reportOutcome(true);
      } else {
        pagesInFlight -= range.slotCount();
        failPages();
      }
      target.endBatch();
    }

    private void failPages() {
      isRepeatDue |= !pages.isEmpty();
      pages.forEach(OutgoingPage::onFailed);
      reportOutcome(false);
      pages = List.of();
    }

    private void reportOutcome(boolean isDurable) {
      if (!pages.isEmpty()) {
        onOutcome.accept(isDurable);
      }
    }
  }
}
