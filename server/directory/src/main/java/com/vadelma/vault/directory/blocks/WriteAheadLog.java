package com.vadelma.vault.directory.blocks;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.Streams;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The log extents that are not released, and the dirty blocks. Offsets are bytes.
 *
 * <p>A block that replaces a dirty one is likely to be replaced again, which saves its step. So it
 * is <em>deferred</em>: steps take the other blocks first, until it is old.
 */
public final class WriteAheadLog {
  private final BlockTable blocks;
  private final TreeMap<Long, LogSegment> segmentByCounter = new TreeMap<>();

  private final DirtyQueue ordinaryQueue;
  private final DirtyQueue deferredQueue;

  private @Nullable LogSegment batchSegment;
  private int batchExtentOffset;
  private long endOffset;
  private long minRetainedOffset;
  private long refreshOffset;
  private long storedSlotCount;

  public WriteAheadLog(BlockTable blocks) {
    this.blocks = blocks;
    ordinaryQueue = new DirtyQueue(blocks, 0);
    deferredQueue = new DirtyQueue(blocks, 1);
  }

  public long getMinRetainedOffset() {
    return minRetainedOffset;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getStoredSlotCount() {
    return storedSlotCount;
  }

  public long getOldestDirtyAgeCells() {
    return Math.ceilDiv(endOffset - getOldestDirtyOffset(), StoredArray.SHARE_BYTES);
  }

  public boolean hasDirtyBlockBeforeRefresh() {
    return getOldestDirtyOffset() < refreshOffset;
  }

  private long getOldestDirtyOffset() {
    return Math.min(
        endOffset, Math.min(ordinaryQueue.getOldestOffset(), deferredQueue.getOldestOffset()));
  }

  public List<LogExtent> listExtents() {
    return segmentByCounter.values().stream().map(segment -> segment.extent).toList();
  }

  public List<RetainedLog> listRetainedLogs() {
    return listInLogOrder().stream()
        .filter(LogSegment::isRetained)
        .map(LogSegment::toRetainedLog)
        .toList();
  }

  public List<RetainedLog> listWrittenLogs() {
    return segmentByCounter.values().stream()
        .filter(segment -> segment.cellCount > 0)
        .map(LogSegment::toRetainedLog)
        .toList();
  }

  public @Nullable RetainedLog findRetainedLog(long counter) {
    LogSegment segment = segmentByCounter.get(counter);
    return segment != null && segment.isRetained() ? segment.toRetainedLog() : null;
  }

  private List<LogSegment> listInLogOrder() {
    return segmentByCounter.values().stream()
        .sorted(Comparator.comparingLong(segment -> segment.startOffset))
        .toList();
  }

  /** Visits the blocks of {@code name} that are dirty, or were written back within the window. */
  public void forEachPinnedBlock(ExtentName name, long windowStart, LoggedBlockVisitor visitor) {
    LogSegment segment = findSegment(name);
    if (segment == null) {
      return;
    }
    segment.forEachBlock(
        (list, index) -> {
          int block = list.blocks.getInt(index);
          boolean isPinned =
              index < list.steps.size()
                  ? list.steps.getLong(index) >= windowStart
                      && blocks.isHeldByStep(block, list.steps.getLong(index))
                  : blocks.isDirtySince(block, list.getSequence(index));
          if (isPinned) {
            visitor.visitBlock(
                block, list.extentOffsets.getInt(index), blocks.getBlockBytes(block));
          }
        });
  }

  private @Nullable LogSegment findSegment(ExtentName name) {
    LogSegment segment = segmentByCounter.get(name.counter());
    return segment != null && segment.extent.name().equals(name) ? segment : null;
  }

  public void openExtent(LogExtent extent) {
    addSegment(new LogSegment(extent));
  }

  private void addSegment(LogSegment segment) {
    segmentByCounter.put(segment.extent.name().counter(), segment);
    storedSlotCount += segment.getSlotCount();
  }

  /** Returns false if {@code name} is not an open extent. */
  public boolean closeExtent(ExtentName name) {
    LogSegment segment = findSegment(name);
    if (segment == null || !segment.isOpen) {
      return false;
    }
    segment.isOpen = false;
    return true;
  }

  public void closeAllExtents() {
    segmentByCounter.values().forEach(segment -> segment.isOpen = false);
  }

  /** Closes all extents, which are no longer retained once their blocks are written back. */
  public void startRefresh() {
    closeAllExtents();
    refreshOffset = endOffset;
  }

  /** Appends a batch, to which {@link #addBlock} then refers. Returns false if it is invalid. */
  public boolean appendBatch(ExtentName name, int firstCell, int cellCount) {
    LogSegment segment = findSegment(name);
    if (segment == null
        || !segment.isOpen
        || segment.cellCount != firstCell
        || (firstCell > 0 && segment.getEndOffset() != endOffset)
        || cellCount <= 0
        || cellCount
            > Math.min(LogExtent.MAX_BATCH_CELLS, segment.extent.cellCount() - firstCell)) {
      return false;
    }
    if (firstCell == 0) {
      segment.startOffset = endOffset;
    }
    segment.batchCellCounts.add(cellCount);
    segment.cellCount += cellCount;
    storedSlotCount += cellCount;
    endOffset = segment.getEndOffset();
    batchSegment = segment;
    batchExtentOffset = firstCell * StoredArray.SHARE_BYTES;
    return true;
  }

  /** Returns a new dirty block of the last batch, which follows {@code previousBlock} or NONE. */
  public int addBlock(int previousBlock, int batchOffset, int byteCount, boolean isDeferred) {
    LogSegment segment = Objects.requireNonNull(batchSegment, "batchSegment");
    int extentOffset = batchExtentOffset + batchOffset;
    return isDeferred
        ? deferredQueue.addBlock(segment.deferred, previousBlock, extentOffset, byteCount)
        : ordinaryQueue.addBlock(segment.ordinary, previousBlock, extentOffset, byteCount);
  }

  /**
   * Returns the next dirty block, which {@code step} must then take, or NONE. Blocks that are older
   * than {@code maxAgeCells} or than a refresh are taken in log order.
   */
  public int takeDirtyBlock(long step, long maxAgeCells) {
    long dueOffset = Math.max(refreshOffset, endOffset - maxAgeCells * StoredArray.SHARE_BYTES);
    long ordinaryOffset = ordinaryQueue.getOldestOffset();
    boolean takesDeferred =
        ordinaryOffset == Long.MAX_VALUE
            || deferredQueue.getOldestOffset() < Math.min(dueOffset, ordinaryOffset);
    return (takesDeferred ? deferredQueue : ordinaryQueue).takeBlock(step);
  }

  /**
   * Must follow each command. The minimum retained offset follows the log's end, so that deletions
   * do not show which stores were overwritten, and it never passes a dirty block.
   */
  public void updateOffsets(long maxAgeCells) {
    ordinaryQueue.skipRemovedBlocks();
    deferredQueue.skipRemovedBlocks();
    long oldestDirtyOffset = getOldestDirtyOffset();
    long offset = endOffset - maxAgeCells * StoredArray.SHARE_BYTES;
    if (oldestDirtyOffset >= refreshOffset) {
      offset = Math.max(offset, refreshOffset);
    }
    minRetainedOffset = Math.max(minRetainedOffset, Math.min(offset, oldestDirtyOffset));
  }

  /** Releases the closed extents that are empty or end by {@code retainedOffset}, unless kept. */
  public void releaseExtents(
      long retainedOffset, Predicate<ExtentName> isKept, Consumer<LogExtent> onReleased) {
    for (Iterator<LogSegment> segments = segmentByCounter.values().iterator();
        segments.hasNext(); ) {
      LogSegment segment = segments.next();
      if (!segment.isOpen
          && (segment.cellCount == 0 || segment.getEndOffset() <= retainedOffset)
          && !isKept.test(segment.extent.name())) {
        segments.remove();
        storedSlotCount -= segment.getSlotCount();
        onReleased.accept(segment.extent);
      }
    }
  }

  public Snapshot createSnapshot() {
    long[] offsets = {endOffset, minRetainedOffset, refreshOffset};
    return Streams.concatenate(
        List.of(
            output -> Streams.writeLongs(output, offsets),
            Streams.createListSnapshot(
                segmentByCounter.values().stream().map(LogSegment::createSnapshot).toList())));
  }

  /** Reads a snapshot, and restores the dirty blocks. The window must have been read. */
  public void readSnapshot(DataInputStream input) throws IOException {
    long[] offsets = Streams.readLongs(input);
    endOffset = offsets[0];
    minRetainedOffset = offsets[1];
    refreshOffset = offsets[2];
    for (int count = input.readInt(); count > 0; count--) {
      addSegment(LogSegment.readFrom(input));
    }
    var sequenceByBlock = new Int2IntOpenHashMap();
    for (LogSegment segment : listInLogOrder()) {
      ordinaryQueue.restoreList(segment.ordinary);
      deferredQueue.restoreList(segment.deferred);
      // Only the last use of a number counts. One queue may have written that block back, while
      // an earlier, removed block with its number is still in the other.
      segment.forEachBlock(
          (list, index) -> {
            if (index < list.steps.size()) {
              sequenceByBlock.remove(list.blocks.getInt(index));
            } else {
              sequenceByBlock.put(list.blocks.getInt(index), list.getSequence(index));
            }
          });
    }
    sequenceByBlock.forEach(blocks::restoreDirtyBlock);
  }
}
