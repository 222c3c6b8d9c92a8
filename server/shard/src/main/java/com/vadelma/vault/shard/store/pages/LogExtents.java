package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.store.extents.ExtentAllocator;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.extents.ExtentDeleter;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps log extents ready, with their pads durable, and releases those that no leader would read.
 *
 * <p>Each provider closes equally many of the ready extents, and they are used in turn. A stalled
 * one loses its turn, but never two in a row, so that no provider's speed gives it more than half
 * of the log.
 */
final class LogExtents {
  private static final int READY_EXTENTS_PER_PROVIDER = 2;

  /** An extent takes the shuffle pool's longest delay divided by this. */
  private static final int EXTENTS_PER_WINDOW = 32;

  private static final int MIN_EXTENT_SLOTS = 4 * RoundSizes.GROUP_PAGES;

  private final LeaderContext context;
  private final ExtentAllocator allocator;
  private final ExtentDeleter deleter;
  private final BatchSender sender;
  private final Proposer proposer;
  private final Queue<OpenExtent> readyExtents = new ArrayDeque<>();

  /** By closing provider, the extents whose opening or pads are under way. */
  private final int[] preparingCounts = new int[Membership.PROVIDER_COUNT];

  private int nextProvider;
  private int uncommittedReleases;

  /** The extent that took the turn of a stalled one. */
  private @Nullable OpenExtent substitute;

  LogExtents(
      LeaderContext context,
      ExtentAllocator allocator,
      ExtentDeleter deleter,
      BatchSender sender,
      Proposer proposer) {
    this.context = context;
    this.allocator = allocator;
    this.deleter = deleter;
    this.sender = sender;
    this.proposer = proposer;
    nextProvider = context.random.nextInt(Membership.PROVIDER_COUNT);
  }

  /** Proposes new extents until enough are ready. */
  void openExtents() {
    int missingCount = READY_EXTENTS_PER_PROVIDER * preparingCounts.length - readyExtents.size();
    for (int preparingCount : preparingCounts) {
      missingCount -= preparingCount;
    }
    for (; missingCount > 0; nextProvider = (nextProvider + 1) % preparingCounts.length) {
      if (countExtentsOf(nextProvider) < READY_EXTENTS_PER_PROVIDER) {
        if (!allocator.tryOpenExtent(computeCapacity(), nextProvider, this::writePads)) {
          return;
        }
        preparingCounts[nextProvider]++;
        missingCount--;
      }
    }
  }

  private long countExtentsOf(int provider) {
    return preparingCounts[provider]
        + readyExtents.stream()
            .filter(open -> open.extent.getFormat().logProvider() == provider)
            .count();
  }

  private int computeCapacity() {
    return RoundSizes.roundUpToGroups(
        Math.clamp(
            context.computeMaxPoolDelay() / EXTENTS_PER_WINDOW,
            MIN_EXTENT_SLOTS,
            RoundSizes.MAX_FLUSH_SLOTS));
  }

  private void writePads(OpenExtent open) {
    // Takes no slot, because the pages will use the slots of their pads.
    open.beginBatch(0);
    sender.sendBulkBatch(
        new SlotRange(open.extent, 0, open.extent.getCapacity()),
        List.of(),
        batch -> {
          preparingCounts[open.extent.getFormat().logProvider()]--;
          if (batch.tryBeginCommit()) {
            proposer.enqueueCommand(new Command.AddLogPads(open.extent.getNumber()));
            readyExtents.add(open);
          } else {
            open.abandon();
          }
          open.endBatch();
        });
  }

  /** Returns the extent for the next batch, or null until one is ready. */
  @Nullable OpenExtent findExtent() {
    return allocator.findExtent(readyExtents, RoundSizes.GROUP_PAGES);
  }

  /**
   * Tries to end the turn of {@code stalled}, and returns whether the next batch goes to another
   * provider.
   */
  boolean tryBypassExtent(OpenExtent stalled) {
    if (stalled.equals(findExtent()) && !stalled.equals(substitute)) {
      context.addCount(ShardMetrics.Counter.STALLED_EXTENTS, 1);
      readyExtents.add(readyExtents.remove());
      substitute = findExtent();
    }
    OpenExtent next = findExtent();
    return next != null
        && next.extent.getFormat().logProvider() != stalled.extent.getFormat().logProvider();
  }

  void abandonExtents(Predicate<Extent> isUrgent) {
    allocator.abandonExtents(readyExtents, isUrgent);
  }

  /**
   * Releases the closed extents that a refill would no longer read. An extent that is merely dead
   * stays, or its early deletion would show that its records were overwritten.
   */
  void releaseExtents() {
    if (uncommittedReleases > 0) {
      return;
    }
    for (Extent extent : context.pages.getLogExtents()) {
      if (extent.getState() != Extent.State.OPEN
          && !extent.isReferenced()
          && !extent.hasRecentlyRetiredPage()) {
        uncommittedReleases++;
        proposer.enqueueCommand(new Command.AdvanceExtent(extent.getNumber(), Extent.State.FENCED));
        proposer.enqueueCommand(
            new Command.AdvanceExtent(extent.getNumber(), Extent.State.RELEASED),
            result -> {
              uncommittedReleases--;
              if (result.status() == Result.Status.APPLIED) {
                deleter.onExtentReleased(extent);
              }
            });
      }
    }
  }
}
