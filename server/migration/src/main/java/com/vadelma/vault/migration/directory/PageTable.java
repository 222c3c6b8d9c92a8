package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.migration.directory.Command.AddSlot;
import com.vadelma.vault.migration.directory.Command.OpenExtent;
import com.vadelma.vault.migration.directory.Extent.State;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The extents and pages of a shard.
 *
 * <p>A page refers to the extents of its four shares until it is retired and has no live entry. An
 * extent is released only when it is fenced and no page refers to it, so no share is deleted while
 * anything refers to it, now or later.
 */
public final class PageTable {
  /**
   * The window's oldest part is sparse, so one relocation can expose tens of thousands of dead
   * pages. A log entry removes at most this many more than it adds.
   */
  private static final int MAX_WINDOW_DECREASE_PAGES = 512;

  /** In order of insertion, which is the order of their numbers. */
  private final Long2ObjectMap<Extent> extents = new Long2ObjectLinkedOpenHashMap<>();

  private final ExtentList dataExtents = new ExtentList();
  private final ExtentList logExtents = new ExtentList();

  /** Pages in the order of retirement, from the oldest one that still has a live entry. */
  private final SlotQueue recentlyRetired = new SlotQueue();

  private final LongLinkedOpenHashSet quarantined = new LongLinkedOpenHashSet();

  /** The log pages that the log entry being applied has added. */
  private final LongList newLogPages = new LongArrayList();

  private final PageMarks marks = new PageMarks();
  private final LayoutInterner interner = new LayoutInterner();

  private long nextExtentNumber;

  /** The pages that the log entry being applied has added to {@link #recentlyRetired}. */
  private int newRetiredCount;

  public @Nullable Extent findExtent(long number) {
    return extents.get(number);
  }

  /** Returns the extent of {@code slot}, which must exist. */
  public Extent getExtentOf(long slot) {
    return Objects.requireNonNull(extents.get(Slots.getExtentNumber(slot)), "extent of slot");
  }

  public PageMarks getMarks() {
    return marks;
  }

  /** Returns the extents of both kinds, oldest first. Do not modify the collection. */
  public Collection<Extent> getExtents() {
    return extents.values();
  }

  /** Returns a number above that of every extent that was ever opened. */
  public long getNextExtentNumber() {
    return nextExtentNumber;
  }

  /** Returns the pages whose live entries a leader holds in memory, and those read since. */
  public long[] getRecentlyRetiredPages() {
    return getOldestRetiredPages(recentlyRetired.size());
  }

  /** Returns the first {@code count} of {@link #getRecentlyRetiredPages}. */
  public long[] getOldestRetiredPages(int count) {
    return recentlyRetired.toArray(count);
  }

  public long[] getQuarantinedPages() {
    return quarantined.toLongArray();
  }

  public boolean isUnreadPage(long slot) {
    Extent extent = findExtent(Slots.getExtentNumber(slot));
    return extent != null && extent.isUnreadPage(Slots.getOffset(slot));
  }

  public boolean hasLiveEntry(long slot) {
    Extent extent = findExtent(Slots.getExtentNumber(slot));
    return extent != null && extent.liveEntryCounts[Slots.getOffset(slot)] > 0;
  }

  public boolean hasUnusedPad(long slot, int provider) {
    Extent extent = findExtent(Slots.getExtentNumber(slot));
    return extent != null && extent.hasUnusedPad(Slots.getOffset(slot), provider);
  }

  /** Returns whether the extents of all four shares of {@code slot}'s page still exist. */
  public boolean isStoredPage(long slot) {
    if (findExtent(Slots.getExtentNumber(slot)) == null) {
      return false;
    }
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      if (findExtent(Slots.getExtentNumber(getShareSlot(slot, provider))) == null) {
        return false;
      }
    }
    return true;
  }

  /** Returns the slot that holds the share of page {@code slot} at {@code provider}. */
  public long getShareSlot(long slot, int provider) {
    return slot
        - getExtentOf(slot).shareDistances[Slots.getOffset(slot) * Slots.SHARE_COUNT + provider];
  }

  boolean openExtent(OpenExtent open, long epoch, long clockMillis) {
    if (open.number() < nextExtentNumber) {
      return false;
    }
    var extent =
        new Extent(
            open.number(),
            epoch,
            open.keyGeneration(),
            clockMillis,
            open.capacity(),
            interner.internReplicas(open.replicas()),
            interner.internFormat(open.format()));
    extent.wrappedSeed = open.wrappedSeed();
    addExtent(extent);
    nextExtentNumber = open.number() + 1;
    return true;
  }

  private void addExtent(Extent extent) {
    extents.put(extent.getNumber(), extent);
    getListOf(extent).addExtent(extent);
  }

  private void removeExtent(Extent extent) {
    extents.remove(extent.getNumber());
    marks.onExtentReleased(extent.getNumber());
    getListOf(extent).removeExtent(extent);
  }

  private ExtentList getListOf(Extent extent) {
    return extent.getFormat().isLog() ? logExtents : dataExtents;
  }

  boolean advanceExtent(long number, State state) {
    Extent extent = findExtent(number);
    if (extent == null || state.compareTo(extent.state) <= 0) {
      return false;
    }
    if (state == State.RELEASED) {
      if (extent.state != State.FENCED || extent.isReferenced()) {
        return false;
      }
      removeExtent(extent);
    } else if (state == State.FENCED || extent.getFormat().isLog()) {
      // No page can use the pads of a closed log extent, so its seed is erased at once.
      extent.clearAllPads(Extent.PAD_FLAGS);
    }
    extent.state = state;
    extent.eraseSeedIfSpent();
    return true;
  }

  /**
   * Closes the open extents and drops their unused pads. The last leader may have left uncommitted
   * shares in them, so a node's share count could be high enough although it has lost pads.
   */
  void closeOpenExtents() {
    for (Extent extent : extents.values()) {
      if (extent.state == State.OPEN) {
        extent.clearAllPads(Extent.PAD_FLAGS);
        advanceExtent(extent.getNumber(), State.CLOSED);
      }
    }
  }

  boolean setReplicas(long number, int provider, int[] replicas) {
    Extent extent = findExtent(number);
    if (extent != null) {
      extent.replicas[provider] = interner.internNodeIds(replicas);
    }
    return extent != null;
  }

  boolean dropPads(long number, int provider) {
    Extent extent = findExtent(number);
    if (extent != null) {
      extent.clearAllPads(1 << provider);
    }
    return extent != null;
  }

  boolean addBatch(Command.AddBatch batch) {
    Extent extent = findWritableExtent(batch.firstSlot());
    return extent != null
        && extent.getFormat().isStriped()
        && Slots.getOffset(batch.firstSlot()) + batch.slotCount() <= extent.getCapacity()
        && extent.getBatches().addBatch(batch);
  }

  boolean addCopyDigest(Command.AddCopyDigest add) {
    Extent extent = findExtent(Slots.getExtentNumber(add.batch().firstSlot()));
    return extent != null
        && extent.state == State.OPEN
        && extent.getCopyDigests().addBatch(add.provider(), add.batch());
  }

  boolean addSlot(AddSlot add) {
    long slot = add.slot();
    Extent extent = findWritableExtent(slot);
    if (extent == null) {
      return false;
    }
    int offset = Slots.getOffset(slot);
    long[] shareSlots = add.shareSlots();
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      if (shareSlots == null || shareSlots[provider] != slot) {
        extent.setFlags(offset, 1 << provider);
      }
    }
    boolean isAdded = shareSlots == null || extent.isPage(offset) || addPage(slot, shareSlots);
    extent.setFlags(offset, Extent.WRITTEN_FLAG);
    extent.writtenSlotCount++;
    return isAdded;
  }

  private @Nullable Extent findWritableExtent(long slot) {
    Extent extent = findExtent(Slots.getExtentNumber(slot));
    return extent == null
            || extent.state != State.OPEN
            || extent.hasFlag(Slots.getOffset(slot), Extent.WRITTEN_FLAG)
        ? null
        : extent;
  }

  boolean addPage(long slot, long[] shareSlots) {
    int offset = Slots.getOffset(slot);
    Extent extent = findWritableExtent(slot);
    if (extent == null || extent.isPage(offset)) {
      return false;
    }
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      if (shareSlots[provider] != slot && !hasUnusedPad(shareSlots[provider], provider)) {
        return false;
      }
    }
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      long shareSlot = shareSlots[provider];
      extent.shareDistances[offset * Slots.SHARE_COUNT + provider] = (int) (slot - shareSlot);
      getExtentOf(shareSlot).clearPads(Slots.getOffset(shareSlot), 1 << provider);
    }
    markUnreadPage(extent, slot);
    return true;
  }

  private void markUnreadPage(Extent extent, long slot) {
    extent.setFlags(Slots.getOffset(slot), Extent.PAGE_FLAG);
    extent.pageCount++;
    extent.unreadPageCount++;
    addReferences(slot, 1);
  }

  boolean addLogPads(long number) {
    Extent extent = findWritableExtent(Slots.of(number, 0));
    if (extent == null || !extent.getFormat().isLog()) {
      return false;
    }
    int padFlags = Extent.PAD_FLAGS & ~(1 << extent.getFormat().logProvider());
    for (int offset = 0; offset < extent.getCapacity(); offset++) {
      extent.setFlags(offset, padFlags | Extent.WRITTEN_FLAG);
    }
    extent.writtenSlotCount = extent.getCapacity();
    return true;
  }

  /** Adds all pages or none. Each takes the three pads of its own slot. */
  boolean addLogPages(long firstSlot, int count) {
    Extent extent = findExtent(Slots.getExtentNumber(firstSlot));
    int firstOffset = Slots.getOffset(firstSlot);
    if (extent == null
        || extent.state != State.OPEN
        || !IntStream.range(firstOffset, firstOffset + count).allMatch(extent::hasLogPads)) {
      return false;
    }
    for (long slot = firstSlot; slot < firstSlot + count; slot++) {
      extent.clearPads(Slots.getOffset(slot), Extent.PAD_FLAGS);
      markUnreadPage(extent, slot);
      newLogPages.add(slot);
    }
    return true;
  }

  /** Marks those of {@code pages} that this log entry has added, since only they are unread. */
  boolean markUncountedPages(Command.AddLogPages pages) {
    LongStream.range(pages.firstSlot(), pages.firstSlot() + pages.pageCount())
        .filter(this::isUnreadPage)
        .forEach(marks.uncountedPages::add);
    return true;
  }

  /** Ends a log entry. A log page is never read on demand, so it is retired at once. */
  void endLogEntry() {
    newLogPages.forEach(this::retirePage);
    newLogPages.clear();
    trimRetiredPages(newRetiredCount + MAX_WINDOW_DECREASE_PAGES);
    newRetiredCount = 0;
  }

  boolean retirePage(long slot) {
    if (isUnreadPage(slot)) {
      Extent extent = getExtentOf(slot);
      extent.setFlags(Slots.getOffset(slot), Extent.RETIRED_FLAG);
      extent.unreadPageCount--;
      if (!hasLiveEntry(slot)) {
        addReferences(slot, -1);
      }
    } else if (endQuarantine(slot)) {
      marks.uncountedPages.add(slot);
    } else {
      marks.deadQuarantinedPages.remove(slot);
      return false;
    }
    addToWindow(slot);
    newRetiredCount++;
    return true;
  }

  /** Neither an unread nor a quarantined page is in the window, so none is added twice. */
  private void addToWindow(long slot) {
    char blockId = recentlyRetired.add(slot);
    Extent extent = findExtent(Slots.getExtentNumber(slot));
    if (extent != null) {
      extent.windowBlockIds[Slots.getOffset(slot)] = blockId;
      extent.recentlyRetiredCount++;
    }
  }

  boolean quarantinePage(long slot) {
    if (isUnreadPage(slot) || !hasLiveEntry(slot)) {
      if (!isUnreadPage(slot) && isStoredPage(slot)) {
        marks.deadQuarantinedPages.add(slot);
      }
      return false;
    }
    if (quarantined.add(slot)) {
      addPins(slot, 1);
    }
    if (recentlyRetired.remove(slot, getExtentOf(slot).windowBlockIds[Slots.getOffset(slot)])) {
      countWindowRemoval(slot);
    }
    return true;
  }

  private boolean endQuarantine(long slot) {
    boolean wasQuarantined = quarantined.remove(slot);
    if (wasQuarantined) {
      addPins(slot, -1);
    }
    return wasQuarantined;
  }

  private void addPins(long slot, int change) {
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      getExtentOf(getShareSlot(slot, provider)).quarantinedShareCount += change;
    }
  }

  /** Counts a live entry in an unread page. */
  void addLiveEntry(long slot) {
    getExtentOf(slot).liveEntryCounts[Slots.getOffset(slot)]++;
  }

  void removeLiveEntry(long slot) {
    Extent extent = getExtentOf(slot);
    int offset = Slots.getOffset(slot);
    if (--extent.liveEntryCounts[offset] == 0 && !extent.isUnreadPage(offset)) {
      addReferences(slot, -1);
      if (endQuarantine(slot)) {
        marks.deadQuarantinedPages.add(slot);
      }
    }
  }

  private void trimRetiredPages(int maxCount) {
    int minSize = Math.max(0, recentlyRetired.size() - maxCount);
    while (recentlyRetired.size() > minSize && !hasLiveEntry(recentlyRetired.getFirst())) {
      countWindowRemoval(recentlyRetired.removeFirst());
    }
  }

  private void countWindowRemoval(long slot) {
    marks.uncountedPages.remove(slot);
    Extent extent = findExtent(Slots.getExtentNumber(slot));
    if (extent != null) {
      extent.recentlyRetiredCount--;
    }
  }

  private void addReferences(long slot, int change) {
    int[] distances = getExtentOf(slot).shareDistances;
    for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
      Extent extent =
          getExtentOf(slot - distances[Slots.getOffset(slot) * Slots.SHARE_COUNT + provider]);
      extent.referenceCount += change;
      extent.lastReferencingExtent =
          Math.max(extent.lastReferencingExtent, Slots.getExtentNumber(slot));
    }
  }

  /** Recomputes the references after a snapshot's live entries have been counted. */
  void countReferences() {
    for (Extent extent : extents.values()) {
      for (int offset = 0; offset < extent.getCapacity(); offset++) {
        if (extent.isUnreadPage(offset) || extent.liveEntryCounts[offset] > 0) {
          addReferences(Slots.of(extent.getNumber(), offset), 1);
        }
      }
    }
  }

  Snapshot createSnapshot() {
    List<Snapshot> frozenExtents = extents.values().stream().map(Extent::createSnapshot).toList();
    long frozenNextNumber = nextExtentNumber;
    Snapshot frozenRetired = recentlyRetired.createSnapshot();
    long[] frozenQuarantined = getQuarantinedPages();
    return output -> {
      output.writeLong(frozenNextNumber);
      output.writeInt(frozenExtents.size());
      for (Snapshot extent : frozenExtents) {
        extent.writeTo(output);
      }
      frozenRetired.writeTo(output);
      SlotQueue.writeSlots(output, frozenQuarantined);
    };
  }

  static PageTable readFrom(DataInputStream input, int snapshotVersion) throws IOException {
    var table = new PageTable();
    table.nextExtentNumber = input.readLong();
    for (int count = input.readInt(); count > 0; count--) {
      table.addExtent(Extent.readFrom(input, snapshotVersion, table.interner));
    }
    for (long slot : SlotQueue.readSlots(input)) {
      table.addToWindow(slot);
    }
    table.quarantined.addAll(LongList.of(SlotQueue.readSlots(input)));
    table.quarantined.forEach(slot -> table.addPins(slot, 1));
    return table;
  }
}
