package com.vadelma.vault.directory.blocks;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.tables.Streams;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/** The blocks of one {@link DirtyQueue} in one log extent, in log order. Its lists only grow. */
final class LoggedBlocks {
  final LogSegment segment;
  final IntArrayList blocks = new IntArrayList();
  final IntArrayList extentOffsets = new IntArrayList();

  /**
   * For each of the first blocks, the step of its write-back, or NONE if it was removed while it
   * was dirty. The other blocks are dirty, unless they were removed.
   */
  final LongArrayList steps = new LongArrayList();

  /** Identifies the first block among all logged ones. It may wrap, and differ among replicas. */
  int firstSequence;

  LoggedBlocks(LogSegment segment) {
    this.segment = segment;
  }

  /** The queues take the sequence numbers in turn, so that no two blocks have the same. */
  int getSequence(int index) {
    return firstSequence + LogSegment.QUEUE_COUNT * index;
  }

  boolean hasUnpassedBlocks() {
    return steps.size() < blocks.size();
  }

  Snapshot createSnapshot() {
    return Streams.concatenate(
        List.of(
            Streams.createPrefixSnapshot(blocks),
            Streams.createPrefixSnapshot(extentOffsets),
            Streams.createPrefixSnapshot(steps)));
  }

  void readSnapshot(DataInputStream input) throws IOException {
    blocks.addElements(0, Streams.readInts(input));
    extentOffsets.addElements(0, Streams.readInts(input));
    steps.addElements(0, Streams.readLongs(input));
  }
}
