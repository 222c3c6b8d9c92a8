package com.vadelma.vault.directory.state;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.schedule.PublicSizes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the slots that the {@code hospital} workload reads and writes, without moving bytes, and
 * times the commands. For a full shard, run {@code main} with 3750000 and a heap of 3 GB.
 */
final class CostRun implements ShardDriver.Observer {
  private static final double CACHE_FRACTION = 0.05;
  private static final double OPERATIONS_PER_ROUND = 13_125 / 200.0;
  private static final int ROUNDS_PER_SIZE = 200;

  private final ShardDriver driver = new ShardDriver(1);
  private final ShardDirectory directory = driver.directory;
  private final SplittableRandom random = new SplittableRandom(2);
  private final int recordCount;
  private final double[] zipfSums;
  private final IntLinkedOpenHashSet cachedBlocks = new IntLinkedOpenHashSet();
  private final IntLinkedOpenHashSet missedBlocks = new IntLinkedOpenHashSet();
  private final Map<String, LongArrayList> nanosByCommand = new TreeMap<>();

  /** At the closing provider, and at the three others together. */
  private final long[] writtenSlots = new long[2];

  private final long[] jobReadSlots = new long[2];
  private long roundReadSlots;
  private long readingSteps;
  private long steps;
  private long recentMissCount;
  private int readingStepCount = 8;

  /** Slots per step; those of pads are at one provider, and those of rounds per reading step. */
  record Costs(
      double closingWrites,
      double padWrites,
      double closingReads,
      double padReads,
      double roundReads,
      long overflowCount) {}

  CostRun(int recordCount) {
    this.recordCount = recordCount;
    zipfSums = new double[recordCount / 50];
    Arrays.setAll(
        zipfSums, rank -> (rank == 0 ? 0 : zipfSums[rank - 1]) + Math.pow(rank + 1.0, -0.99));
    driver.observers.add(this);
    driver.cacheFraction = CACHE_FRACTION;
  }

  @Override
  public void onApplied(byte[] entry, @Nullable Command command, CommandResult result, long nanos) {
    String name = Objects.requireNonNull(command).getClass().getSimpleName();
    nanosByCommand.computeIfAbsent(name, _ -> new LongArrayList()).add(nanos);
    if (result instanceof CommandResult.JobPlanned(PlannedJob job)) {
      int index = job.tier() <= Addresses.TOP_LEVEL ? 0 : 1;
      job.outputs().forEach(output -> writtenSlots[index] += output.slotCount());
      for (PlannedJob.Input input : job.inputs()) {
        jobReadSlots[index] +=
            input.array().slotCount() - BitSet.valueOf(input.readRanks()).cardinality();
      }
    } else if (result instanceof CommandResult.RoundTaken(TakenRound round)) {
      steps += round.getStepCount();
      readingSteps += round.getReadingStepCount();
      for (int index = 0; index < round.getReadingStepCount() * Addresses.TIER_COUNT; index++) {
        int address = round.getAddress(index / Addresses.TIER_COUNT, index % Addresses.TIER_COUNT);
        roundReadSlots += address == Addresses.NONE ? 0 : 1;
      }
    }
  }

  Costs measureCosts() {
    driver.createShard(0, (int) (recordCount * (2092.0 / ShardDriver.BLOCK_BYTES + 0.5)));
    for (int start = 0; start < recordCount; start += 64) {
      appendStores(IntStream.range(start, Math.min(recordCount, start + 64)).toArray());
      takeRound();
    }
    // One cycle of the pads replaces every array of the load.
    runSteps(1.5 * directory.getPublicBlockCount());
    Arrays.fill(writtenSlots, 0);
    Arrays.fill(jobReadSlots, 0);
    roundReadSlots = 0;
    readingSteps = 0;
    steps = 0;
    nanosByCommand.clear();
    runSteps(24.0 * directory.getEvictionPeriod());
    return new Costs(
        (double) writtenSlots[0] / steps,
        writtenSlots[1] / 3.0 / steps,
        (double) jobReadSlots[0] / steps,
        jobReadSlots[1] / 3.0 / steps,
        (double) roundReadSlots / readingSteps,
        directory.getOverflowCount());
  }

  private void runSteps(double stepCount) {
    long end = directory.getStepCount() + (long) stepCount;
    for (int roundIndex = 1; directory.getStepCount() < end; roundIndex++) {
      var storedRecords = new IntArrayList();
      for (double time = random.nextExponential();
          time < OPERATIONS_PER_ROUND;
          time += random.nextExponential()) {
        double kind = random.nextDouble();
        int recordIndex = drawRecordIndex();
        if (kind < 0.76) {
          fetchRecord(ShardDriver.getTag(recordIndex));
        } else {
          if (kind >= 0.99) {
            driver.deleteRecord(ShardDriver.getTag(recordIndex));
          }
          storedRecords.add(recordIndex);
        }
      }
      appendStores(storedRecords.toIntArray());
      if (roundIndex % ROUNDS_PER_SIZE == 0) {
        double mean = (double) recentMissCount / ROUNDS_PER_SIZE;
        readingStepCount = ShardDriver.roundUpCount((int) (mean + 2 * Math.sqrt(mean)));
        recentMissCount = 0;
      }
      takeRound();
    }
  }

  private int drawRecordIndex() {
    if (random.nextDouble() >= 0.8) {
      return random.nextInt(recordCount);
    }
    double target = random.nextDouble() * zipfSums[zipfSums.length - 1];
    return 50 * ~Arrays.binarySearch(zipfSums, target);
  }

  /** A block that was fetched twice stays cached, in a budget beside the pinned blocks. */
  private void fetchRecord(RecordTag tag) {
    RecordEntry entry = directory.findRecord(tag);
    for (int block : entry == null ? new int[0] : entry.blocks()) {
      if (directory.isPinned(block) || cachedBlocks.contains(block)) {
        cachedBlocks.addAndMoveToLast(block);
      } else if (missedBlocks.add(block)) {
        recentMissCount++;
      }
    }
    while (cachedBlocks.size() > 0.4 * CACHE_FRACTION * directory.getBlockCount()) {
      cachedBlocks.removeFirstInt();
    }
  }

  private void appendStores(int[] recordIndexes) {
    var writes = new ArrayList<LoggedWrite>();
    for (int recordIndex : recordIndexes) {
      double length = Math.exp(random.nextGaussian(Math.log(2048) - 0.32, 0.8));
      writes.add(
          driver.createStore(
              ShardDriver.getTag(recordIndex), (int) Math.min(1 << 16, length) + 16));
    }
    driver.appendBatch(writes);
  }

  private void takeRound() {
    int[] blocks = new int[Math.min(readingStepCount, missedBlocks.size())];
    Arrays.setAll(blocks, _ -> missedBlocks.removeFirstInt());
    long period = directory.getEvictionPeriod();
    long excess =
        Math.max(
            directory.getDirtyBlockCount() - period / 3,
            (directory.getOldestDirtyAgeCells() - PublicSizes.computeMaxDirtyAgeCells((int) period))
                / 4);
    int stepCount = readingStepCount + Math.clamp(excess, 0, 512 - readingStepCount) / 8 * 8;
    driver.takeRound(readingStepCount, stepCount, blocks);
    driver.runJobs();
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private void printTimes() {
    nanosByCommand.forEach(
        (name, nanos) -> {
          long[] sorted = nanos.longStream().sorted().toArray();
          System.out.printf(
              "%-12s count=%d mean_us=%.1f p99_us=%.1f max_us=%.0f%n",
              name,
              sorted.length,
              Arrays.stream(sorted).average().orElseThrow() / 1e3,
              sorted[sorted.length * 99 / 100] / 1e3,
              sorted[sorted.length - 1] / 1e3);
        });
    nanosByCommand.clear();
  }

  private void printCheckpointCosts() throws IOException {
    for (int index = 0; index < 3; index++) {
      long start = System.nanoTime();
      Snapshot snapshot = directory.createSnapshot();
      long created = System.nanoTime();
      var output = new DataOutputStream(OutputStream.nullOutputStream());
      snapshot.writeTo(output);
      System.out.printf(
          "snapshot: create_ms=%.2f write_ms=%.0f bytes/record=%d%n",
          (created - start) / 1e6,
          (System.nanoTime() - created) / 1e6,
          output.size() / recordCount);
      runSteps(8000);
    }
    System.out.println("in the first second after snapshots:");
    printTimes();
    var input = new ByteArrayInputStream(ShardDriver.writeSnapshot(directory.createSnapshot()));
    long start = System.nanoTime();
    long loadedCount = ShardDirectory.readFrom(new DataInputStream(input)).getRecordCount();
    System.out.printf(
        "load of %d records: %.0f ms%n", loadedCount, (System.nanoTime() - start) / 1e6);
  }

  private void printLookupTime() {
    RecordTag[] tags =
        random
            .ints(2_000_000, 0, recordCount)
            .mapToObj(ShardDriver::getTag)
            .toArray(RecordTag[]::new);
    for (int pass = 0; pass < 2; pass++) {
      long start = System.nanoTime();
      long blockCount = 0;
      for (int index = 0; index < tags.length; index++) {
        for (int next = index; pass == 1 && index % 16 == 0 && next < index + 16; next++) {
          directory.prefetchRecord(tags[next]);
        }
        blockCount += driver.getRecord(tags[index]).blocks().length;
      }
      System.out.printf(
          "findRecord: prefetch=%b ns=%d blocks=%d%n",
          pass == 1, (System.nanoTime() - start) / tags.length, blockCount);
    }
  }

  public static void main(String[] arguments) throws IOException {
    var run = new CostRun(Integer.parseInt(arguments[0]));
    System.out.println(run.measureCosts());
    System.out.printf(
        "N=%d T=%d steps=%d%n",
        run.directory.getPublicBlockCount(), run.directory.getEvictionPeriod(), run.steps);
    run.printTimes();
    System.out.println("heap bytes/record=" + measureHeapBytes() / run.recordCount);
    run.printLookupTime();
    run.printCheckpointCosts();
  }
}
