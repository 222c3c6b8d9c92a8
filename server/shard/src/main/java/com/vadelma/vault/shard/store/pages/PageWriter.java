package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.ProviderHealth;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.store.extents.ExtentAllocator;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.extents.ExtentDeleter;
import com.vadelma.vault.shard.store.extents.PadPool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a round how many slots it may write, and writes them. */
public final class PageWriter {
  private final LeaderContext context;
  private final ProviderHealth providers;
  private final ExtentAllocator allocator;
  private final ExtentDeleter deleter;
  private final PadPool padPool;
  private final RoundCommitter committer;
  private final ShareWriter shareWriter;
  private final WriteWindow window;

  PageWriter(
      LeaderContext context,
      ProviderHealth providers,
      ExtentAllocator allocator,
      ExtentDeleter deleter,
      PadPool padPool,
      RoundCommitter committer,
      ShareWriter shareWriter) {
    this.context = context;
    this.providers = providers;
    this.allocator = allocator;
    this.deleter = deleter;
    this.padPool = padPool;
    this.committer = committer;
    this.shareWriter = shareWriter;
    window = new WriteWindow(context.nanoTime());
  }

  /** Returns the slots that have been sent and are neither committed nor failed. */
  public int getSlotsInFlight() {
    return committer.getSlotsInFlight();
  }

  /** Returns whether a round stalled or failed and no round of pages has followed. */
  public boolean isRepeatDue() {
    return committer.isRepeatDue();
  }

  /** Returns whether the pad pool must be replenished even without traffic. */
  public boolean needsPads() {
    return padPool.size() + getSlotsInFlight() < padPool.getMinSize() * 3 / 4;
  }

  /**
   * Returns the extent for a round of at least {@code minSlots}, or null if the round must wait for
   * an extent, a deletion or the window.
   */
  public @Nullable OpenExtent findTargetExtent(int minSlots) {
    OpenExtent target = allocator.findExtent(minSlots);
    boolean isAdmitted =
        target != null
            && !deleter.blocksWrites()
            && window.admitsSlots(
                RoundSizes.FULL_ROUND_PAGES, getSlotsInFlight(), context.nanoTime());
    return isAdmitted ? target : null;
  }

  public WriteCapacity measureCapacity(OpenExtent target) {
    int targetSize = providers.isSpaceLow() ? padPool.getMinSize() : padPool.getTargetSize();
    return new WriteCapacity(
        target.getNextOffset(),
        target.getFreeSlots(),
        window.getLimitSlots() - getSlotsInFlight(),
        padPool.getAvailablePages(),
        targetSize - (long) padPool.size() - getSlotsInFlight(),
        needsPads());
  }

  /** Writes {@code pages}, followed by {@code padSlotCount} slots that hold only pads. */
  public void writeRound(OpenExtent target, List<? extends OutgoingPage> pages, int padSlotCount) {
    shareWriter.writeRound(target, pages, padSlotCount);
    window.recordSentSlots(pages.size() + padSlotCount);
  }
}
