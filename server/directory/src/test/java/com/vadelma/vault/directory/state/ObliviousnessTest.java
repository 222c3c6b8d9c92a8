package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.schedule.PlannedJob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that buckets are fresh, and that sizes and schedules do not depend on contents. */
class ObliviousnessTest {
  private static final int BLOCK_COUNT = 1000;
  private static final int CLASS_COUNT = 4;

  /** Chi-squared with 15 degrees of freedom exceeds this with a probability of 1e-6. */
  private static final double MAX_CHI_SQUARED = 56.5;

  /** Returns, for consecutive reads of a block, the quarter of the buckets of each share. */
  private static List<int[]> sampleReads() {
    var driver = new ShardDriver(3);
    driver.createShard(0, 0);
    driver.storeRecord(ShardDriver.getTag(0), BLOCK_COUNT * ShardDriver.BLOCK_BYTES);
    int[] blocks = driver.getRecord(ShardDriver.getTag(0)).blocks();
    var previousByBlock = new HashMap<Integer, int[]>();
    var samples = new ArrayList<int[]>();
    for (int pass = 0; pass < 20; pass++) {
      driver.unpinAllBlocks();
      for (int start = 0; start < BLOCK_COUNT; start += 100) {
        TakenRound round =
            driver.takeRound(100, 100, Arrays.copyOfRange(blocks, start, start + 100));
        for (int stepIndex = 0; stepIndex < 100; stepIndex++) {
          assertThat(round.getRealTiers(stepIndex)).isNotZero();
          int[] classes = new int[Addresses.PROVIDER_COUNT];
          for (int shareIndex = 0; shareIndex < classes.length; shareIndex++) {
            int address = round.getAddress(stepIndex, Addresses.TOP_LEVEL + shareIndex);
            int bucket = driver.directory.getTables().arrays.getArrayOf(address).getFirstBucket();
            classes[shareIndex] = bucket * CLASS_COUNT / Addresses.BUCKET_COUNT;
          }
          int[] previous = previousByBlock.put(round.getBlock(stepIndex), classes);
          if (previous != null) {
            samples.add(
                IntStream.concat(Arrays.stream(previous), Arrays.stream(classes)).toArray());
          }
        }
        driver.runJobs();
      }
    }
    return samples;
  }

  /** Returns the highest statistic of all pairs of columns against the uniform distribution. */
  private static double computeMaxChiSquared(List<int[]> samples) {
    double expectedCount = (double) samples.size() / (CLASS_COUNT * CLASS_COUNT);
    double max = 0;
    for (int first = 0; first < samples.getFirst().length; first++) {
      for (int second = 0; second < first; second++) {
        double[] counts = new double[CLASS_COUNT * CLASS_COUNT];
        for (int[] sample : samples) {
          counts[sample[first] * CLASS_COUNT + sample[second]]++;
        }
        double sum = Arrays.stream(counts).map(count -> Math.pow(count - expectedCount, 2)).sum();
        max = Math.max(max, sum / expectedCount);
      }
    }
    return max;
  }

  @Test
  void oldAndNewBucketsArePairwiseIndependent() {
    List<int[]> samples = sampleReads();
    assertThat(computeMaxChiSquared(samples)).isLessThan(MAX_CHI_SQUARED);

    // The control: one block in ten keeps its closing partition.
    for (int index = 0; index < samples.size(); index += 10) {
      samples.get(index)[Addresses.PROVIDER_COUNT] = samples.get(index)[0];
    }
    assertThat(computeMaxChiSquared(samples)).isGreaterThan(MAX_CHI_SQUARED);
  }

  /** Returns what providers see of jobs and releases, for fixed volumes. */
  private static List<Object> observeShard(long seed, int recordCount, int reservedBlockCount) {
    var driver = new ShardDriver(seed);
    var events = new ArrayList<>();
    driver.observers.add(
        (entry, _, result, _) -> {
          if (result instanceof CommandResult.JobPlanned(PlannedJob job)) {
            events.add(List.of(job.provider(), job.planStep(), job.listNames()));
            job.outputs().forEach(output -> events.add(output.slotCount()));
          } else if (result instanceof CommandResult.RoundTaken) {
            events.add(List.of(entry.length, driver.directory.getStoredSlotCount()));
          }
        });
    driver.createShard(0, reservedBlockCount);
    for (int index = 0; index < 3000; index++) {
      IntFunction<RecordTag> drawTag = bound -> ShardDriver.getTag(driver.random.nextInt(bound));
      driver.appendWrite(
          recordCount == 0
              ? new LoggedWrite.Gap(5000)
              : driver.createStore(drawTag.apply(recordCount), 5000));
      RecordEntry entry = driver.directory.findRecord(drawTag.apply(recordCount + 1));
      driver.takeRound(12, 16, entry == null ? new int[0] : entry.blocks());
      driver.runJobs();
    }
    return events;
  }

  @Test
  void jobsAndReleasesEqualThoseOfShardWithoutRecords() {
    List<Object> emptyEvents = observeShard(1, 0, 10_000);
    assertThat(observeShard(2, 2000, 10_000).equals(emptyEvents)).isTrue();
    assertThat(observeShard(3, 3, 10_000).equals(emptyEvents)).isTrue();

    // The control: the public block count is a volume.
    assertThat(observeShard(2, 2000, 0).equals(observeShard(1, 0, 0))).isFalse();
  }
}
