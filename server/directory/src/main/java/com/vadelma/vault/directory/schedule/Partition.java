package com.vadelma.vault.directory.schedule;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.tables.Streams;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/** A range of buckets at one provider. */
final class Partition {
  final int firstBucket;
  final int bucketCount;

  /** For levels 0 and 1, the step count when a higher level was last planned. */
  final long[] emptiedSteps = new long[Addresses.TOP_LEVEL];

  /** The steps since the last plan, and their blocks. A plan replaces both lists. */
  LongArrayList stashSteps = new LongArrayList();

  IntArrayList stashBlocks = new IntArrayList();

  /** The handle of the newest planned array, in which pads are bound. */
  int newestHandle = NONE;

  /** All earlier steps of this partition are in finished arrays. */
  long evictedStep;

  boolean hasJob;

  Partition(int firstBucket, int bucketCount) {
    this.firstBucket = firstBucket;
    this.bucketCount = bucketCount;
  }

  int getEndBucket() {
    return firstBucket + bucketCount;
  }

  /** Returns this partition's halves, with empty stashes. */
  List<Partition> createHalves() {
    int half = bucketCount / 2;
    var halves = List.of(new Partition(firstBucket, half), new Partition(firstBucket + half, half));
    halves.forEach(partition -> partition.evictedStep = evictedStep);
    return halves;
  }

  Snapshot createSnapshot() {
    long[] values = {
      firstBucket,
      bucketCount,
      emptiedSteps[0],
      emptiedSteps[1],
      newestHandle,
      evictedStep,
      hasJob ? 1 : 0
    };
    Snapshot steps = Streams.createPrefixSnapshot(stashSteps);
    Snapshot blocks = Streams.createPrefixSnapshot(stashBlocks);
    return output -> {
      Streams.writeLongs(output, values);
      steps.writeTo(output);
      blocks.writeTo(output);
    };
  }

  static Partition readFrom(DataInputStream input) throws IOException {
    long[] values = Streams.readLongs(input);
    var partition = new Partition((int) values[0], (int) values[1]);
    partition.emptiedSteps[0] = values[2];
    partition.emptiedSteps[1] = values[3];
    partition.newestHandle = (int) values[4];
    partition.evictedStep = values[5];
    partition.hasJob = values[6] != 0;
    partition.stashSteps = LongArrayList.wrap(Streams.readLongs(input));
    partition.stashBlocks = IntArrayList.wrap(Streams.readInts(input));
    return partition;
  }
}
