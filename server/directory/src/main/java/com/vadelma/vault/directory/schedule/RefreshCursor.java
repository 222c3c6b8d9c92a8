package com.vadelma.vault.directory.schedule;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * The next job of a refresh.
 *
 * <p>Phase 0 is a level 0 pass over all partitions. Each eighth of the buckets then has five
 * phases: level 2, the three pad providers, and another such pass. A pass moves the window past the
 * retired inputs, which bounds the extra space. The refresh that creates a shard has nothing to
 * release, so it has one phase per provider.
 *
 * <p>A repair skips the partitions that have none of its arrays, and the pass of a section without
 * a job. It keeps the first pass, which replaces level 0, and the last, which releases the rest.
 */
final class RefreshCursor {
  private static final int SECTION_COUNT = 8;
  private static final int SECTION_BUCKETS = Addresses.BUCKET_COUNT / SECTION_COUNT;
  private static final int SECTION_PHASES = Addresses.PROVIDER_COUNT + 1;
  private static final int LAST_PHASE = SECTION_COUNT * SECTION_PHASES;

  private final List<ProviderSchedule> schedules;
  private final ArrayTable arrays;
  private boolean isRepair;

  /** In ascending order. Snapshots share it, so it is only ever replaced. */
  private long[] repairedCounters = {};

  /** Whether a job above level 0 has been planned since the last pass. */
  private boolean isPassNeeded;

  private boolean isCreation = true;
  private int phase;

  /** The buckets of this phase that have been planned. */
  private int plannedBucketCount;

  private int nextBucket;

  RefreshCursor(List<ProviderSchedule> schedules, ArrayTable arrays) {
    this.schedules = schedules;
    this.arrays = arrays;
  }

  void restart() {
    isCreation = false;
    phase = 0;
    plannedBucketCount = 0;
    isRepair = false;
    repairedCounters = new long[0];
    isPassNeeded = true;
  }

  void restartAsRepair(long[] arrayCounters) {
    restart();
    isRepair = true;
    repairedCounters = Arrays.stream(arrayCounters).sorted().toArray();
  }

  boolean isAtEnd() {
    return phase == (isCreation ? Addresses.PROVIDER_COUNT : LAST_PHASE + 1);
  }

  private boolean isInPass() {
    return !isCreation && phase % SECTION_PHASES == 0;
  }

  boolean isAtStartOfPass() {
    return isInPass() && plannedBucketCount == 0;
  }

  int getShareIndex() {
    return isCreation ? phase : Math.max(0, phase % SECTION_PHASES - 1);
  }

  int getLevel() {
    return isInPass() ? 0 : Addresses.TOP_LEVEL;
  }

  Partition getPartition() {
    ProviderSchedule schedule = schedules.get(getShareIndex());
    if (plannedBucketCount > 0) {
      return schedule.getPartition(nextBucket);
    }
    // A pass starts with the oldest stash, so that each job unpins only a part of the window.
    return isInPass() ? schedule.getNextPartition() : schedule.getPartition(getSectionStart());
  }

  private int getSectionStart() {
    return isCreation ? 0 : phase / SECTION_PHASES * SECTION_BUCKETS;
  }

  /** Moves past the partition whose job has been planned. */
  void advanceCursor() {
    isPassNeeded |= !isInPass();
    do {
      moveToNextPartition();
    } while (isRepair && !isAtEnd() && !isNeededForRepair());
  }

  private boolean isNeededForRepair() {
    if (isInPass()) {
      return isPassNeeded || phase == LAST_PHASE;
    }
    int topTier = Addresses.TOP_LEVEL + getShareIndex();
    for (int tier = getShareIndex() == 0 ? 1 : topTier; tier <= topTier; tier++) {
      SlotArray array = arrays.findCurrentArray(tier, getPartition().firstBucket);
      if (array != null
          && Arrays.binarySearch(repairedCounters, array.getStoredArray().name().counter()) >= 0) {
        return true;
      }
    }
    return false;
  }

  private void moveToNextPartition() {
    Partition partition = getPartition();
    nextBucket = partition.getEndBucket() % Addresses.BUCKET_COUNT;
    plannedBucketCount += partition.bucketCount;
    if (plannedBucketCount
        < (isCreation || isInPass() ? Addresses.BUCKET_COUNT : SECTION_BUCKETS)) {
      return;
    }
    plannedBucketCount = 0;
    isPassNeeded &= !isInPass();
    // A partition that spans two sections was replaced in the first.
    do {
      phase++;
    } while (!isAtEnd() && !isInPass() && getPartition().firstBucket < getSectionStart());
  }

  Snapshot createSnapshot() {
    int[] values = {
      isCreation ? 1 : 0,
      phase,
      plannedBucketCount,
      nextBucket,
      isRepair ? 1 : 0,
      isPassNeeded ? 1 : 0
    };
    long[] counters = repairedCounters;
    return output -> {
      Streams.writeInts(output, values);
      Streams.writeLongs(output, counters);
    };
  }

  void readSnapshot(DataInputStream input) throws IOException {
    int[] values = Streams.readInts(input);
    isCreation = values[0] != 0;
    phase = values[1];
    plannedBucketCount = values[2];
    nextBucket = values[3];
    isRepair = values[4] != 0;
    isPassNeeded = values[5] != 0;
    repairedCounters = Streams.readLongs(input);
  }
}
