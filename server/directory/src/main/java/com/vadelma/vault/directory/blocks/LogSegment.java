package com.vadelma.vault.directory.blocks;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.extents.ExtentStreams;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.Streams;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** One log extent, and the blocks that were logged in it. All its lists only grow. */
final class LogSegment {
  static final int QUEUE_COUNT = 2;

  final LogExtent extent;
  final IntArrayList batchCellCounts = new IntArrayList();
  final LoggedBlocks ordinary = new LoggedBlocks(this);
  final LoggedBlocks deferred = new LoggedBlocks(this);

  long startOffset;
  int cellCount;
  boolean isOpen = true;

  LogSegment(LogExtent extent) {
    this.extent = extent;
  }

  long getEndOffset() {
    return startOffset + (long) cellCount * StoredArray.SHARE_BYTES;
  }

  /** Visits the blocks of both lists in log order. */
  void forEachBlock(ObjIntConsumer<LoggedBlocks> visitor) {
    int deferredIndex = 0;
    for (int index = 0; index <= ordinary.blocks.size(); index++) {
      boolean isEnd = index == ordinary.blocks.size();
      int offset = isEnd ? Integer.MAX_VALUE : ordinary.extentOffsets.getInt(index);
      while (deferredIndex < deferred.blocks.size()
          && deferred.extentOffsets.getInt(deferredIndex) < offset) {
        visitor.accept(deferred, deferredIndex++);
      }
      if (!isEnd) {
        visitor.accept(ordinary, index);
      }
    }
  }

  int getSlotCount() {
    return (Addresses.PROVIDER_COUNT - 1) * extent.cellCount() + cellCount;
  }

  boolean isRetained() {
    return !isOpen && cellCount > 0;
  }

  RetainedLog toRetainedLog() {
    return new RetainedLog(extent, startOffset, batchCellCounts.toIntArray());
  }

  Snapshot createSnapshot() {
    long frozenStartOffset = startOffset;
    boolean wasOpen = isOpen;
    return Streams.concatenate(
        List.of(
            output -> {
              ExtentStreams.writeLogExtent(output, extent);
              output.writeLong(frozenStartOffset);
              output.writeBoolean(wasOpen);
            },
            Streams.createPrefixSnapshot(batchCellCounts),
            ordinary.createSnapshot(),
            deferred.createSnapshot()));
  }

  static LogSegment readFrom(DataInputStream input) throws IOException {
    var segment = new LogSegment(ExtentStreams.readLogExtent(input));
    segment.startOffset = input.readLong();
    segment.isOpen = input.readBoolean();
    segment.batchCellCounts.addElements(0, Streams.readInts(input));
    segment.ordinary.readSnapshot(input);
    segment.deferred.readSnapshot(input);
    segment.cellCount = segment.batchCellCounts.intStream().sum();
    return segment;
  }
}
