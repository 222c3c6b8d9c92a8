package com.vadelma.vault.directory.schedule;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One provider's partitions, which are due in bucket order, evenly over each cycle. */
final class ProviderSchedule {
  private static final int LEVEL_1_INTERVAL = 3;
  private static final int LEVEL_2_INTERVAL = 12;

  private static final int PAD_PROVIDER_COUNT = Addresses.PROVIDER_COUNT - 1;

  private final boolean isClosing;

  /**
   * The pad providers share one clock, and take turns within each partition's interval. Jobs finish
   * in order, so three large ones that were due together would use up the lag of the next ones.
   */
  private final int turnsAhead;

  private final PublicSizes sizes;
  private final Partition[] partitionByBucket = new Partition[Addresses.BUCKET_COUNT];

  /** The cycles from {@link #cycleNumber} on for which an array has been sized. */
  private final List<Cycle> cycles = new ArrayList<>();

  private long cycleNumber;
  private int nextBucket;

  private record Cycle(long start, long period, long lag) {}

  ProviderSchedule(int shareIndex, PublicSizes sizes) {
    isClosing = shareIndex == 0;
    turnsAhead = isClosing ? 0 : shareIndex - 1;
    this.sizes = sizes;
    int bucketCount = sizes.getTargetBucketCount(isClosing);
    for (int bucket = 0; bucket < Addresses.BUCKET_COUNT; bucket += bucketCount) {
      putPartition(new Partition(bucket, bucketCount));
    }
  }

  private long computeDueClock(Cycle cycle, Partition partition) {
    int turn = PAD_PROVIDER_COUNT * partition.getEndBucket() - turnsAhead * partition.bucketCount;
    return cycle.start() + cycle.period() * turn / (PAD_PROVIDER_COUNT * Addresses.BUCKET_COUNT);
  }

  Partition getPartition(int bucket) {
    return partitionByBucket[bucket];
  }

  void putPartition(Partition partition) {
    Arrays.fill(partitionByBucket, partition.firstBucket, partition.getEndBucket(), partition);
  }

  List<Partition> listPartitions() {
    var partitions = new ArrayList<Partition>();
    for (int bucket = 0; bucket < Addresses.BUCKET_COUNT; ) {
      partitions.add(partitionByBucket[bucket]);
      bucket = partitionByBucket[bucket].getEndBucket();
    }
    return partitions;
  }

  Partition getNextPartition() {
    return partitionByBucket[nextBucket];
  }

  /** The shard must be created, as for {@link #getNextDeadline}. */
  long getNextDueClock() {
    return computeDueClock(cycles.getFirst(), getNextPartition());
  }

  /**
   * Returns whether this cycle's job for {@code partition} is unplanned, and due by {@code clock}.
   */
  boolean isDue(Partition partition, long clock) {
    return partition.firstBucket >= nextBucket
        && clock >= computeDueClock(cycles.getFirst(), partition);
  }

  long getNextDeadline() {
    return getNextDueClock() + cycles.getFirst().lag();
  }

  int getNextLevel() {
    return getLevel(getNextPartition(), 0);
  }

  boolean isSplitDue() {
    return getNextLevel() == Addresses.TOP_LEVEL
        && getNextPartition().bucketCount > sizes.getTargetBucketCount(isClosing);
  }

  /** Returns the last deadline of the cycles for which an array has been sized, or 0. */
  long getLastDeadline() {
    Cycle last = cycles.isEmpty() ? new Cycle(0, 0, 0) : cycles.getLast();
    return last.start() + last.period() + last.lag();
  }

  void advanceCursor() {
    nextBucket = getNextPartition().getEndBucket() % Addresses.BUCKET_COUNT;
    if (nextBucket == 0) {
      // The first partition's array was sized for a later cycle, so the list stays non-empty.
      cycles.removeFirst();
      cycleNumber++;
    }
  }

  private int getLevel(Partition partition, int cycleOffset) {
    long phase = cycleNumber + cycleOffset + partition.firstBucket / partition.bucketCount;
    if (!isClosing || phase % LEVEL_2_INTERVAL == 0) {
      return Addresses.TOP_LEVEL;
    }
    return phase % LEVEL_1_INTERVAL == 0 ? 1 : 0;
  }

  /**
   * Returns the deadline of the scheduled job that will consume an array of {@code level} that is
   * planned now, and fixes the length and lag of all cycles until then.
   *
   * @param period the length of the cycles that are not fixed yet
   */
  long fixConsumerDeadline(Partition partition, int level, long period) {
    int cycleOffset = partition.firstBucket >= nextBucket ? 0 : 1;
    while (getLevel(partition, cycleOffset) < level) {
      cycleOffset++;
    }
    while (cycles.size() <= cycleOffset) {
      Cycle last = cycles.isEmpty() ? new Cycle(0, 0, 0) : cycles.getLast();
      // A lower lag could put a later job's deadline before the present clock.
      long lag = Math.max(sizes.getLag(isClosing), last.lag());
      cycles.add(new Cycle(last.start() + last.period(), period, lag));
    }
    return computeDueClock(cycles.get(cycleOffset), partition) + cycles.get(cycleOffset).lag();
  }

  /** Returns the most steps of its clock for which an array of one cycle would be sized now. */
  long computeCycleLifetime() {
    return sizes.getPeriod(isClosing) + Math.max(sizes.getLag(isClosing), cycles.getLast().lag());
  }

  /**
   * Limits the fixed cycles to {@code maxPeriod}, so that new arrays need fewer unused slots. The
   * existing arrays are consumed earlier than they were sized for, and no job becomes overdue
   * unless the next one already is.
   */
  void shortenCycles(long clock, long maxPeriod) {
    long start = cycles.getFirst().start();
    if (cycles.getFirst().period() > maxPeriod) {
      Partition next = getNextPartition();
      long dueClock =
          Math.min(
              getNextDueClock(), clock + maxPeriod * next.bucketCount / Addresses.BUCKET_COUNT);
      start = dueClock - computeDueClock(new Cycle(0, maxPeriod, 0), next);
    }
    for (int index = 0; index < cycles.size(); index++) {
      Cycle cycle = cycles.get(index);
      cycles.set(index, new Cycle(start, Math.min(cycle.period(), maxPeriod), cycle.lag()));
      start += cycles.get(index).period();
    }
  }

  Snapshot createSnapshot() {
    long frozenCycleNumber = cycleNumber;
    int frozenNextBucket = nextBucket;
    List<Cycle> frozenCycles = List.copyOf(cycles);
    Snapshot partitions =
        Streams.createListSnapshot(
            listPartitions().stream().map(Partition::createSnapshot).toList());
    return output -> {
      output.writeLong(frozenCycleNumber);
      output.writeInt(frozenNextBucket);
      output.writeInt(frozenCycles.size());
      for (Cycle cycle : frozenCycles) {
        output.writeLong(cycle.start());
        output.writeLong(cycle.period());
        output.writeLong(cycle.lag());
      }
      partitions.writeTo(output);
    };
  }

  void readSnapshot(DataInputStream input) throws IOException {
    cycleNumber = input.readLong();
    nextBucket = input.readInt();
    for (int count = input.readInt(); count > 0; count--) {
      cycles.add(new Cycle(input.readLong(), input.readLong(), input.readLong()));
    }
    for (int count = input.readInt(); count > 0; count--) {
      putPartition(Partition.readFrom(input));
    }
  }
}
