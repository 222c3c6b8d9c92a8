package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.store.extents.ExtentAllocator;
import com.vadelma.vault.shard.store.extents.ExtentAllocator.OpenExtent;
import com.vadelma.vault.shard.store.extents.ExtentDeleter;
import com.vadelma.vault.shard.store.extents.ExtentScanner;
import com.vadelma.vault.shard.store.extents.ShareBatch.SlotRange;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps log extents ready, with their pads durable, and releases those that no leader would read.
 *
 * <p>Each provider closes equally many of the ready extents. They are used in turn, except that one
 * with slow closing nodes is skipped. A provider could attract the whole log by being the only fast
 * one, or by delaying the pads of the others' extents. So one that leads the other three together
 * by an extent is skipped too, even if stores must then wait.
 */
final class LogExtents {
  private static final int READY_EXTENTS_PER_PROVIDER = 2;

  /** An extent takes the shuffle pool's longest delay divided by this. */
  private static final int EXTENTS_PER_WINDOW = 32;

  private static final int MIN_EXTENT_SLOTS = RequestSizes.MAX_LOG_FLOOR_PAGES;

  /** Above the lowest floor, the smallest extents grow to this fraction of the longest delay. */
  private static final int BUSY_EXTENTS_PER_WINDOW = 8;

  /** They grow to at most two batches of the highest floor. */
  private static final int BUSY_EXTENT_SLOTS = 2 * RequestSizes.MAX_LOG_FLOOR_PAGES;

  /** Extents that are released together cost each node only one deletion. */
  private static final int RELEASE_BATCH_EXTENTS = EXTENTS_PER_WINDOW / 2;

  private static final long MAX_RELEASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Spaces the scans for unneeded extents, which then cost a large shard no more per second. */
  private static final long SCAN_NANOS_PER_EXTENT = TimeUnit.MICROSECONDS.toNanos(100);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ExtentAllocator allocator;
  private final ExtentDeleter deleter;
  private final BatchSender sender;
  private final Proposer proposer;
  private final ExtentScanner scanner;
  private final LogPadBudget budget;
  private final Queue<OpenExtent> extentsWithoutPads = new ArrayDeque<>();
  private final Queue<OpenExtent> readyExtents = new ArrayDeque<>();

  /** By provider, the most by which its pages exceed all others' in any suffix of the log. */
  private final int[] excessPageCounts = new int[Membership.PROVIDER_COUNT];

  /** By closing provider, the extents whose opening or pads are under way. */
  private final int[] preparingCounts = new int[Membership.PROVIDER_COUNT];

  private int floorPages = RequestSizes.GROUP_PAGES;
  private int nextProvider;
  private int uncommittedReleases;
  private long releaseNanos;
  private long scanNanos;

  private int cappedProvider = ExtentFormat.NO_PROVIDER;

  LogExtents(
      LeaderContext context,
      StorageNodes nodes,
      ExtentAllocator allocator,
      ExtentDeleter deleter,
      BatchSender sender,
      Proposer proposer) {
    this.context = context;
    this.nodes = nodes;
    this.allocator = allocator;
    this.deleter = deleter;
    this.sender = sender;
    this.proposer = proposer;
    scanner = new ExtentScanner(context, context.pages.getLogExtents());
    budget = new LogPadBudget(context.nanoTime());
    releaseNanos = context.nanoTime();
    scanNanos = releaseNanos - MAX_RELEASE_DELAY_NANOS;
    nextProvider = context.random.nextInt(Membership.PROVIDER_COUNT);
  }

  void setFloorPages(int floorPages) {
    this.floorPages = floorPages;
  }

  /** Proposes new extents until enough are ready, as far as the budget allows. */
  void openExtents() {
    budget.advanceTime(context.nanoTime());
    int missingCount = READY_EXTENTS_PER_PROVIDER * preparingCounts.length - readyExtents.size();
    for (int preparingCount : preparingCounts) {
      missingCount -= preparingCount;
    }
    for (; missingCount > 0; nextProvider = (nextProvider + 1) % preparingCounts.length) {
      if (countExtentsOf(nextProvider) < READY_EXTENTS_PER_PROVIDER) {
        if (!budget.allowsExtent()
            || !allocator.tryOpenExtent(computeCapacity(), nextProvider, extentsWithoutPads::add)) {
          return;
        }
        budget.onExtentOpened();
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
    int delayPages = context.computeMaxPoolDelay();
    int minSlots =
        floorPages > RequestSizes.GROUP_PAGES
            ? Math.clamp(delayPages / BUSY_EXTENTS_PER_WINDOW, MIN_EXTENT_SLOTS, BUSY_EXTENT_SLOTS)
            : MIN_EXTENT_SLOTS;
    return RequestSizes.roundUpToGroups(
        Math.clamp(delayPages / EXTENTS_PER_WINDOW, minSlots, RequestSizes.MAX_FLUSH_SLOTS));
  }

  /** Writes the pads of the opened extents, as far as the write window allows. */
  void writeDuePads() {
    while (!extentsWithoutPads.isEmpty() && !deleter.isOverdue() && sender.admitsBulkBatch()) {
      writePads(extentsWithoutPads.remove());
    }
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
    OpenExtent fast = rotateToExtent(open -> isBelowCap(open) && isFast(open));
    return fast != null ? fast : rotateToExtent(this::isBelowCap);
  }

  /** Moves extents to the tail until the head satisfies {@code condition}; null if none does. */
  private @Nullable OpenExtent rotateToExtent(Predicate<OpenExtent> condition) {
    for (int count = readyExtents.size(); count > 0; count--) {
      OpenExtent head = allocator.findExtent(readyExtents, floorPages);
      if (head == null || condition.test(head)) {
        return head;
      }
      readyExtents.add(readyExtents.remove());
    }
    return null;
  }

  private boolean isBelowCap(OpenExtent open) {
    return open.extent.getFormat().logProvider() != cappedProvider;
  }

  private boolean isFast(OpenExtent open) {
    return nodes.hasFastQuorum(Layout.of(open.extent, open.extent.getFormat().logProvider()));
  }

  /** Returns whether the next batch would wait for no node that has recently stalled a put. */
  boolean hasFastExtent() {
    OpenExtent next = findExtent();
    return next != null && isFast(next);
  }

  /**
   * Spends {@code pageCount} slots of {@code target}, and counts them towards its provider's cap.
   */
  SlotRange beginBatch(OpenExtent target, int pageCount) {
    int closingProvider = target.extent.getFormat().logProvider();
    int maxExcess = computeCapacity();
    cappedProvider = ExtentFormat.NO_PROVIDER;
    for (int provider = 0; provider < excessPageCounts.length; provider++) {
      int change = provider == closingProvider ? pageCount : -pageCount;
      excessPageCounts[provider] = Math.max(0, excessPageCounts[provider] + change);
      if (excessPageCounts[provider] >= maxExcess) {
        maxExcess = excessPageCounts[provider];
        cappedProvider = provider;
      }
    }
    return target.beginBatch(pageCount);
  }

  /** Only durable batches earn budget, since a provider can cause any number of failed ones. */
  void onBatchDurable(SlotRange range) {
    budget.onPagesLogged(range.slotCount(), range.extent().getCapacity());
  }

  void abandonExtents(Predicate<Extent> isUrgent) {
    allocator.abandonExtents(readyExtents, isUrgent);
  }

  /**
   * Releases the closed extents that a refill would no longer read. An extent that is merely dead
   * stays, or its early deletion would show that its records were overwritten.
   */
  void releaseExtents() {
    releaseExtents(_ -> true);
  }

  void releaseExtents(Predicate<Extent> mayRelease) {
    long minIntervalNanos =
        Math.min(
            MAX_RELEASE_DELAY_NANOS, SCAN_NANOS_PER_EXTENT * context.pages.getLogExtents().size());
    if (uncommittedReleases > 0 || context.nanoTime() - scanNanos < minIntervalNanos) {
      return;
    }
    scanNanos = context.nanoTime();
    var unneeded = new ArrayList<Extent>();
    scanner.startScan(
        extent -> {
          if (isUnneeded(extent)
              && mayRelease.test(extent)
              && unneeded.size() < Sweeper.MAX_RELEASES_PER_TICK) {
            unneeded.add(extent);
          }
        },
        () -> releaseIfDue(unneeded));
  }

  private void releaseIfDue(List<Extent> unneeded) {
    if (unneeded.size() < RELEASE_BATCH_EXTENTS
        && context.nanoTime() - releaseNanos < MAX_RELEASE_DELAY_NANOS) {
      return;
    }
    releaseNanos = context.nanoTime();
    unneeded.forEach(this::releaseExtent);
  }

  private static boolean isUnneeded(Extent extent) {
    return extent.getState() != Extent.State.OPEN
        && !extent.isReferenced()
        && !extent.hasRecentlyRetiredPage();
  }

  private void releaseExtent(Extent extent) {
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
