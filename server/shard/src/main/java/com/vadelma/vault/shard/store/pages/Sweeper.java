package com.vadelma.vault.shard.store.pages;

import static com.vadelma.vault.shard.core.RequestSizes.FULL_REQUEST_PAGES;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.Extent.State;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.extents.ExtentScanner;
import com.vadelma.vault.shard.store.extents.PadPool;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.Layout;
import com.vadelma.vault.shard.store.nodes.ReplicaSet;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes over pages in write order, live or dead, so that the time at which a share is read or
 * deleted does not show when its record changed.
 *
 * <p>The cursor enters an extent only after its fence has committed, so no page can appear behind
 * the cursor. It advances while stored slots exceed the {@link SpaceBudget}, and through every
 * <em>urgent</em> extent: one that is half the erasure deadline old, sealed under an old key,
 * beyond repair, or far behind the cursor.
 *
 * <p>Without requests, the sweep may cause only a bounded number of writes to free space, so they
 * stop even if packing cannot reach the budget.
 */
public final class Sweeper {
  /** Bounds the task that applies the releases, and the one that sends their deletions. */
  static final int MAX_RELEASES_PER_TICK = 128;

  private static final int MAX_FENCES_PER_LOG_ENTRY = 8;

  private static final int MAX_CURSOR_STEPS = 128;

  /** A change of leader leaves three such extents, which the cursor releases in order. */
  private static final int MAX_UNUSED_EXTENTS = 8;

  static final long NO_EXTENT = -1;
  private static final long COLD_CACHE_NANOS = TimeUnit.MINUTES.toNanos(2);

  /**
   * The fraction of the pages by which a new leader's sweep may fall behind. It is half of the
   * margin that {@link SpaceBudget} leaves on the disks.
   */
  private static final double DEFERRABLE_FRACTION = 0.02;

  /**
   * Urgent pages are swept at a rate that would clear them in this fraction of the erasure
   * deadline. The sweep has a quarter of the deadline, but its rate falls with the backlog.
   */
  private static final double URGENT_DEADLINE_FRACTION = 1.0 / 32;

  /**
   * The slots that the sweep may write after the last request, per slot stored at that time. Each
   * pass shrinks a store that is mostly dead severalfold, so all passes together write fewer.
   */
  private static final int IDLE_WRITES_PER_STORED_SLOT = 2;

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Proposer proposer;
  private final PadPool padPool;
  private final UnreadPages unreadPages;
  private final DeferredReads deferredPages;
  private final Consumer<Extent> onReleased;

  /** An element disappears with its extent. Extents are compared by identity. */
  private final Set<Extent> extentsToRewrite = Collections.newSetFromMap(new WeakHashMap<>());

  private final SpaceBudget budget;
  private final ExtentScanner scanner;
  private final long startNanos;
  private final long inheritedPages;
  private long cursorExtent;
  private int cursorOffset;
  private long pagesBehindCursor;

  /** The slots of passed extents that hold four pads and no page. They take as much space. */
  private long padSlotsBehindCursor;

  private long lastUrgentExtent = NO_EXTENT;
  private long lastOutdatedExtent = NO_EXTENT;
  private long urgentPageCount;
  private long pagesAheadLimit = Long.MAX_VALUE;

  /** The count of committed slots at which an idle shard stops freeing space. */
  private long idleSlotLimit = Long.MAX_VALUE;

  /**
   * Whether the sweep fell far behind, as after many deletes, and its pads may still pin extents.
   */
  private boolean hasShrunk;

  private boolean isIdle;

  private int uncommittedFences;
  private int uncommittedReleases;

  Sweeper(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Proposer proposer,
      PadPool padPool,
      UnreadPages unreadPages,
      DeferredReads deferredPages,
      Consumer<Extent> onReleased) {
    this.context = context;
    this.nodes = nodes;
    this.proposer = proposer;
    this.padPool = padPool;
    this.keys = keys;
    this.unreadPages = unreadPages;
    this.deferredPages = deferredPages;
    this.onReleased = onReleased;
    budget = new SpaceBudget(context, nodes);
    scanner = new ExtentScanner(context, context.pages.getDataExtents());
    startNanos = context.nanoTime();
    inheritedPages = context.pages.getPageCount();
  }

  /** Returns the number of pages that may lie ahead of the cursor. */
  long getAllowedPages() {
    return budget.getAllowedSlots();
  }

  /** Returns the backlog that a new leader may add while its cold cache congests the link. */
  public long getDeferrablePages() {
    return context.nanoTime() - startNanos > COLD_CACHE_NANOS || isSpaceLow()
        ? 0
        : (long) (DEFERRABLE_FRACTION * Math.min(inheritedPages, getAllowedPages()));
  }

  public boolean isSpaceLow() {
    return budget.isSpaceLow();
  }

  double getMinSpareRatio() {
    return budget.getMinSpareRatio();
  }

  void updateBudget(boolean hasRecentRequest) {
    long storedSlots = context.pages.getTotals().getWrittenSlotCount();
    if (hasRecentRequest || idleSlotLimit == Long.MAX_VALUE) {
      idleSlotLimit = padPool.getCommittedSlotCount() + IDLE_WRITES_PER_STORED_SLOT * storedSlots;
    }
    nodes
        .getIdleBudget()
        .checkTrustedEvents(hasRecentRequest, keys.getKeyring().getCurrentGeneration());
    isIdle = !hasRecentRequest;
    hasShrunk |= getBacklog() > context.settings.minPadPoolSize();
    long surplusPadCount = Math.max(0, padPool.size() - padPool.getTargetSize());
    budget.updateLimits(storedSlots, getSlotsAhead(), padPool.getMaxDelaySlots() + surplusPadCount);
  }

  private static int countPadSlots(Extent extent) {
    return extent.getWrittenSlotCount() - extent.getPageCount();
  }

  private long getSlotsAhead() {
    return context.pages.getDataExtents().getWrittenSlotCount()
        - pagesBehindCursor
        - padSlotsBehindCursor;
  }

  /** Returns the pages ahead of the cursor beyond those allowed; negative if there are fewer. */
  public long getBacklog() {
    return getSlotsAhead() - getAllowedPages();
  }

  /** Returns whether the sweep may cause flushes in order to free space. */
  public boolean hasWriteCredit() {
    return padPool.getCommittedSlotCount() < idleSlotLimit;
  }

  /**
   * Returns the backlog that must not be exceeded, whatever clients need. A larger backlog that
   * already exists, as after many deletes, may stay but not grow, so that reducing it takes little
   * bandwidth from clients.
   */
  public long updateBacklogLimit(long slackPages) {
    long allowedPages = getAllowedPages();
    pagesAheadLimit =
        Math.max(allowedPages + slackPages, Math.min(pagesAheadLimit, getSlotsAhead()));
    return pagesAheadLimit - allowedPages;
  }

  /**
   * Returns whether the open data extent {@code extent} must be closed for an urgent sweep. One
   * that only uses the pads of urgent extents may fill until the cursor is near.
   */
  boolean mustBeClosed(Extent extent) {
    return mustBeReplaced(extent)
        || (extent.getNumber() <= lastUrgentExtent && urgentPageCount <= Slots.MAX_EXTENT_SLOTS);
  }

  /** Returns the last extent that keeps an outdated one stored, once the cursor has passed it. */
  long findLastOutdatedExtent() {
    return cursorExtent > lastOutdatedExtent ? lastOutdatedExtent : NO_EXTENT;
  }

  /**
   * Returns the last extent that must hold no entry of the shuffle pool. Besides urgent extents,
   * these are the ones far behind the cursor, as after an outage in which pages were read but not
   * written. The pool's own deadline counts retired pages, so it never ends on an idle shard.
   */
  long findLastOverdueExtent() {
    return Math.max(
        isUrgent() ? NO_EXTENT : lastUrgentExtent,
        findLastPinningExtent(
            isSpaceLow()
                ? Math.min(
                    getAllowedPages(), padPool.getMaxDelaySlots() + context.computeMaxPoolDelay())
                : getAllowedPages()));
  }

  /**
   * Returns the last extent with a page that has a share more than {@code distancePages} behind the
   * cursor, or {@link #NO_EXTENT}.
   */
  private long findLastPinningExtent(long distancePages) {
    long lastExtent = NO_EXTENT;
    long surplusPages = pagesBehindCursor - distancePages;
    for (Extent extent : context.pages.getDataExtents()) {
      surplusPages -= extent.getPageCount();
      if (surplusPages < 0) {
        break;
      }
      lastExtent = Math.max(lastExtent, extent.getLastReferencingExtent());
    }
    return lastExtent;
  }

  /**
   * Returns the last extent whose pages still use the pads of the larger pool that a store had
   * before it shrank. This waits for an idle shard, since it also shortens relocation delays.
   */
  private long findLastExtentOnOldPads() {
    if (!isIdle || !hasShrunk) {
      return NO_EXTENT;
    }
    long lastExtent = findLastPinningExtent(padPool.getMaxDelaySlots());
    hasShrunk = lastExtent != NO_EXTENT;
    return lastExtent;
  }

  /**
   * Returns how many urgent pages each round must read to meet the erasure deadline, or to finish
   * shrinking an idle store as fast as it began.
   */
  public long computeUrgentPagesPerRound() {
    double durationNanos =
        URGENT_DEADLINE_FRACTION
            * TimeUnit.SECONDS.toNanos(context.settings.erasureDeadlineSeconds());
    long deadlinePages = (long) (urgentPageCount / durationNanos * context.roundDelay.getNanos());
    return Math.max(deadlinePages, isIdle && hasShrunk && isUrgent() ? FULL_REQUEST_PAGES : 0);
  }

  private boolean isUrgent() {
    return cursorExtent <= lastUrgentExtent;
  }

  /**
   * Advances the cursor while the backlog exceeds {@code minBacklog} or an extent is urgent.
   * Returns whether it has reached a page that must be read, and a request of {@code requestPages}
   * can begin there.
   */
  public boolean prepareRequest(long minBacklog, int requestPages) {
    BooleanSupplier isBehind = () -> isUrgent() || getBacklog() > minBacklog;
    long slot = findNextPage(isBehind);
    if (slot == Slots.NONE) {
      if (isBehind.getAsBoolean()) {
        fenceExtents(context.pages.findDataExtentFrom(cursorExtent));
      }
      return false;
    }
    // Waits until the request can continue in the next extent. Two providers could pair the labels
    // of a very small one.
    Extent next = context.pages.findDataExtentFrom(cursorExtent + 1);
    if (context.pages.getExtentOf(slot).getUnreadPageCount() < 2 * requestPages
        && next != null
        && next.getState() == State.CLOSED) {
      fenceExtents(next);
      return false;
    }
    return true;
  }

  /** Retires and returns up to {@code maxPages} pages from the cursor on. */
  public LongList takePages(int maxPages) {
    var slots = new LongArrayList(maxPages);
    BooleanSupplier hasRoom = () -> slots.size() < maxPages;
    for (long slot = findNextPage(hasRoom); slot != Slots.NONE; slot = findNextPage(hasRoom)) {
      unreadPages.retirePage(slot);
      slots.add(slot);
    }
    nodes.getIdleBudget().onPagesSwept(slots.size());
    return slots;
  }

  /**
   * Returns the pages that a request for {@code sweptSlots} reads at {@code provider}. While space
   * is low, it adds the deferred shares behind the cursor, which would delay the next releases.
   */
  public LongList takeSharesToRead(int provider, LongList sweptSlots) {
    var slots = new LongArrayList(sweptSlots);
    if (isSpaceLow()) {
      slots.addAll(deferredPages.takeSharesThrough(provider, Slots.of(cursorExtent, cursorOffset)));
    }
    return slots;
  }

  /**
   * Advances the cursor to the next page to read, within fenced extents and while {@code condition}
   * holds. One call enters at most {@link #MAX_CURSOR_STEPS} extents.
   */
  private long findNextPage(BooleanSupplier condition) {
    for (int step = 0; step < MAX_CURSOR_STEPS && condition.getAsBoolean(); step++) {
      Extent extent = context.pages.findDataExtentFrom(cursorExtent);
      if (extent == null) {
        break;
      }
      cursorExtent = extent.getNumber();
      if (extent.getState() != State.FENCED) {
        break;
      }
      if (advanceWithinExtent(extent, condition)) {
        return Slots.of(cursorExtent, cursorOffset);
      }
    }
    return Slots.NONE;
  }

  /** Returns whether the cursor has stopped in {@code extent} at a page to read. */
  private boolean advanceWithinExtent(Extent extent, BooleanSupplier condition) {
    if (cursorOffset == 0 && extent.getUnreadPageCount() == 0) {
      // A new leader's cursor starts at the oldest extent, millions of slots behind the last one.
      pagesBehindCursor += extent.getPageCount();
      cursorOffset = extent.getCapacity();
    }
    for (; cursorOffset < extent.getCapacity(); cursorOffset++) {
      if (unreadPages.needsSweepRead(Slots.of(cursorExtent, cursorOffset))) {
        return condition.getAsBoolean();
      }
      pagesBehindCursor += extent.isPage(cursorOffset) ? 1 : 0;
    }
    padSlotsBehindCursor += countPadSlots(extent);
    cursorExtent++;
    cursorOffset = 0;
    return false;
  }

  /** Fences {@code first} and as many more as the backlog covers, since each commit takes time. */
  private void fenceExtents(@Nullable Extent first) {
    if (uncommittedFences > 0) {
      return;
    }
    long remainingPages = getBacklog();
    Extent extent = first;
    while (extent != null && extent.getState() == State.CLOSED && padPool.prepareFence(extent)) {
      uncommittedFences++;
      proposer.enqueueCommand(
          new Command.AdvanceExtent(extent.getNumber(), State.FENCED), _ -> uncommittedFences--);
      remainingPages -= extent.getWrittenSlotCount();
      extent =
          remainingPages > 0 && uncommittedFences < MAX_FENCES_PER_LOG_ENTRY
              ? context.pages.findDataExtentFrom(extent.getNumber() + 1)
              : null;
    }
  }

  /**
   * Releases the oldest extents behind the cursor, passing over any that a quarantine pins. It
   * stops at the first that a deferred read needs.
   */
  void releaseExtents() {
    if (uncommittedReleases > 0) {
      return;
    }
    long endExtent =
        deferredPages.streamPages().map(this::findOldestExtentOf).reduce(cursorExtent, Math::min);
    for (Extent extent : context.pages.getDataExtents()) {
      if (extent.getNumber() >= endExtent
          || uncommittedReleases == MAX_RELEASES_PER_TICK
          || (extent.isReferenced() && !extent.isPinned())) {
        return;
      }
      if (!extent.isReferenced()) {
        proposeRelease(extent);
      }
    }
  }

  private void proposeRelease(Extent extent) {
    uncommittedReleases++;
    proposer.enqueueCommand(
        new Command.AdvanceExtent(extent.getNumber(), State.RELEASED),
        result -> finishRelease(extent, result));
  }

  private long findOldestExtentOf(long pageSlot) {
    long oldestSlot = pageSlot;
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      oldestSlot = Math.min(oldestSlot, context.pages.getShareSlot(pageSlot, provider));
    }
    return Slots.getExtentNumber(oldestSlot);
  }

  private void finishRelease(Extent extent, Result result) {
    uncommittedReleases--;
    if (result.status() == Result.Status.APPLIED) {
      if (extent.getNumber() < cursorExtent) {
        pagesBehindCursor -= extent.getPageCount();
        padSlotsBehindCursor -= countPadSlots(extent);
      }
      onReleased.accept(extent);
    }
  }

  /** Returns whether no page has had a share in {@code extent}, and a provider has no pad left. */
  private static boolean hasOnlyDroppedPads(Extent extent) {
    return extent.getState() != State.OPEN
        && extent.getPageCount() == 0
        && extent.getLastReferencingExtent() == extent.getNumber()
        && IntStream.range(0, Membership.PROVIDER_COUNT)
            .anyMatch(provider -> extent.getUnusedPadCount(provider) == 0);
  }

  /**
   * Releases an extent of dropped pads or failed flushes out of write order. While a provider keeps
   * losing pads, no entry can be relocated, so the older extents stay.
   */
  private void releaseDroppedPads(Extent extent) {
    if (uncommittedReleases < MAX_RELEASES_PER_TICK && padPool.prepareFence(extent)) {
      proposer.enqueueCommand(new Command.AdvanceExtent(extent.getNumber(), State.FENCED));
      proposeRelease(extent);
    }
  }

  /** Makes {@code extent} urgent, because repair cannot restore or move it. */
  void markForRewrite(Extent extent) {
    extentsToRewrite.add(extent);
  }

  boolean mustBeReplaced(Extent extent) {
    return isOutdated(extent) || isBeyondRepair(extent);
  }

  boolean isBeyondRepair(Extent extent) {
    return extentsToRewrite.contains(extent);
  }

  private boolean hasDrainingNode(Extent extent) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .mapToObj(provider -> nodes.findNodes(extent.getReplicas(provider)))
        .flatMap(List::stream)
        .anyMatch(node -> node.getMember().draining());
  }

  private boolean hasTooFewNodes(Extent extent) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .anyMatch(provider -> new ReplicaSet(nodes, Layout.of(extent, provider)).lacksNode());
  }

  /**
   * Returns whether {@code extent} is too old, has an old key or format or too few nodes, or is
   * with a leaving operator. No provider can cause that.
   */
  boolean isOutdated(Extent extent) {
    long ageMillis = context.getClockMillis() - extent.getOpenedAtMillis();
    return ageMillis > TimeUnit.SECONDS.toMillis(context.settings.erasureDeadlineSeconds()) / 2
        || extent.getKeyGeneration() < keys.getKeyring().getCurrentGeneration()
        || extent.getFormat().version() < ExtentFormat.CURRENT_VERSION
        || (isBeyondRepair(extent) && (hasDrainingNode(extent) || hasTooFewNodes(extent)));
  }

  /**
   * Finds how far the cursor must go before every urgent extent can be released. The same scan
   * releases the extents of dropped pads and failed flushes beyond {@link #MAX_UNUSED_EXTENTS}.
   */
  void findUrgentExtents() {

    var scan = new UrgencyScan(hasWriteCredit() ? findLastExtentOnOldPads() : NO_EXTENT);
    scanner.startScan(scan::visitExtent, scan::publishResult);
  }

  /** Finds the last urgent extent, and counts the unread pages through it. */
  private final class UrgencyScan {
    private long lastExtent;
    private long lastReferencingExtent = NO_EXTENT;
    private long lastOutdated = NO_EXTENT;
    private long visitedPageCount;
    private int unusedExtentCount;
    private long pageCount;

    UrgencyScan(long minLastExtent) {
      lastExtent = minLastExtent;
    }

    void visitExtent(Extent extent) {
      // Tracks the references of all earlier extents too, because extents are released in order.
      lastReferencingExtent = Math.max(lastReferencingExtent, extent.getLastReferencingExtent());
      if (mustBeReplaced(extent)) {
        lastExtent = Math.max(lastExtent, lastReferencingExtent);
        lastOutdated = isOutdated(extent) ? lastReferencingExtent : lastOutdated;
      }
      if (hasOnlyDroppedPads(extent) && ++unusedExtentCount > MAX_UNUSED_EXTENTS) {
        releaseDroppedPads(extent);
      }
      visitedPageCount += extent.getUnreadPageCount();
      if (extent.getNumber() <= lastExtent) {
        pageCount = visitedPageCount;
      }
    }

    void publishResult() {
      lastUrgentExtent = lastExtent;
      lastOutdatedExtent = lastOutdated;
      urgentPageCount = pageCount;
    }
  }
}
