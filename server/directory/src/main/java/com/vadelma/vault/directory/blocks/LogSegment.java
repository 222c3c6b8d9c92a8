package com.vadelma.vault.directory.blocks;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.extents.ExtentStreams;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.tables.Streams;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/** One log extent, and the blocks that were logged in it. All its lists only grow. */
final class LogSegment {
  final LogExtent extent;
  final IntArrayList batchCellCounts = new IntArrayList();
  final IntArrayList blocks = new IntArrayList();
  final IntArrayList extentOffsets = new IntArrayList();

  /**
   * For each of the first blocks, the step of its write-back, or NONE if it was removed while it
   * was dirty. The other blocks are dirty, unless they were removed.
   */
  final LongArrayList steps = new LongArrayList();

  /** Identifies the first block among all logged ones. It may wrap, and differ among replicas. */
  int firstSequence;

  long startOffset;
  int cellCount;
  boolean isOpen = true;

  LogSegment(LogExtent extent) {
    this.extent = extent;
  }

  long getEndOffset() {
    return startOffset + (long) cellCount * StoredArray.SHARE_BYTES;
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
            Streams.createPrefixSnapshot(blocks),
            Streams.createPrefixSnapshot(extentOffsets),
            Streams.createPrefixSnapshot(steps)));
  }

  static LogSegment readFrom(DataInputStream input) throws IOException {
    var segment = new LogSegment(ExtentStreams.readLogExtent(input));
    segment.startOffset = input.readLong();
    segment.isOpen = input.readBoolean();
    segment.batchCellCounts.addElements(0, Streams.readInts(input));
    segment.blocks.addElements(0, Streams.readInts(input));
    segment.extentOffsets.addElements(0, Streams.readInts(input));
    segment.steps.addElements(0, Streams.readLongs(input));
    segment.cellCount = segment.batchCellCounts.intStream().sum();
    return segment;
  }
}
