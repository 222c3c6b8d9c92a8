package com.vadelma.vault.directory.blocks;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The log extents that are not released, and the dirty blocks in log order. Offsets are bytes. */
public final class WriteAheadLog {
  private final BlockTable blocks;
  private final TreeMap<Long, LogSegment> segmentByCounter = new TreeMap<>();

  /** The segments with blocks that no step has passed. Its first such block is dirty. */
  private final ArrayDeque<LogSegment> dirtySegments = new ArrayDeque<>();

  private @Nullable LogSegment batchSegment;
  private int batchExtentOffset;
  private int nextSequence;
  private long endOffset;
  private long minRetainedOffset;
  private long refreshOffset;
  private long storedSlotCount;

  public WriteAheadLog(BlockTable blocks) {
    this.blocks = blocks;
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
    LogSegment segment = dirtySegments.peek();
    return segment == null
        ? endOffset
        : segment.startOffset + segment.extentOffsets.getInt(segment.steps.size());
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
    for (int index = 0; segment != null && index < segment.blocks.size(); index++) {
      int block = segment.blocks.getInt(index);
      boolean isPinned =
          index < segment.steps.size()
              ? segment.steps.getLong(index) >= windowStart
                  && blocks.isHeldByStep(block, segment.steps.getLong(index))
              : blocks.isDirtySince(block, segment.firstSequence + index);
      if (isPinned) {
        visitor.visitBlock(block, segment.extentOffsets.getInt(index), blocks.getBlockBytes(block));
      }
    }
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
      segment.firstSequence = nextSequence;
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
  public int addBlock(int previousBlock, int batchOffset, int byteCount) {
    LogSegment segment = Objects.requireNonNull(batchSegment, "batchSegment");
    int block = blocks.allocateBlock(previousBlock, byteCount, nextSequence++);
    if (segment.steps.size() == segment.blocks.size()) {
      dirtySegments.add(segment);
    }
    segment.blocks.add(block);
    segment.extentOffsets.add(batchExtentOffset + batchOffset);
    return block;
  }

  /** Returns the oldest dirty block, which {@code step} must then take, or NONE. */
  public int takeDirtyBlock(long step) {
    LogSegment segment = dirtySegments.peek();
    if (segment == null) {
      return NONE;
    }
    int block = segment.blocks.getInt(segment.steps.size());
    segment.steps.add(step);
    skipRemovedBlocks();
    return block;
  }

  private void skipRemovedBlocks() {
    while (!dirtySegments.isEmpty()) {
      LogSegment segment = dirtySegments.getFirst();
      int index = segment.steps.size();
      if (index == segment.blocks.size()) {
        dirtySegments.removeFirst();
      } else if (blocks.isDirtySince(segment.blocks.getInt(index), segment.firstSequence + index)) {
        return;
      } else {
        segment.steps.add(NONE);
      }
    }
  }

  /**
   * Must follow each command. The minimum retained offset follows the log's end, so that deletions
   * do not show which stores were overwritten, and it never passes a dirty block.
   */
  public void updateOffsets(long maxAgeCells) {
    skipRemovedBlocks();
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
    for (LogSegment segment : listInLogOrder()) {
      segment.firstSequence = nextSequence;
      nextSequence += segment.blocks.size();
      if (segment.steps.size() < segment.blocks.size()) {
        dirtySegments.add(segment);
      }
      for (int index = segment.steps.size(); index < segment.blocks.size(); index++) {
        blocks.restoreDirtyBlock(segment.blocks.getInt(index), segment.firstSequence + index);
      }
    }
  }
}
