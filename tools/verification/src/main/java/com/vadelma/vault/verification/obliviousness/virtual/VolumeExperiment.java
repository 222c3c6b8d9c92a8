package com.vadelma.vault.verification.obliviousness.virtual;

import static com.vadelma.vault.verification.obliviousness.virtual.NaiveBayes.computeLogBin;
import static com.vadelma.vault.verification.obliviousness.virtual.NaiveBayes.packFeature;
import static com.vadelma.vault.verification.obliviousness.virtual.VirtualExperiments.STRIPED_NODE_COUNT;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Run;
import com.vadelma.vault.verification.obliviousness.virtual.VirtualCluster.JobMode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Confirms the fetch of a chart from volumes alone: the sizes and times of rounds, and the times of
 * jobs. The classifier knows when the fetch arrives, and the chart's exact blocks in each shard, of
 * which its log batch shows only an estimate.
 *
 * <p>A trial fetches, in random order, an uncached chart, a cached one and another uncached one.
 * Shards are independent, so consecutive trials on one shard stand for the parts of a larger chart.
 */
final class VolumeExperiment implements VirtualCluster.Observer {
  /** The background's requests go to this part of the records. */
  private static final double BACKGROUND_FRACTION = 0.4;

  /** The records that were stored last stay in the cache. */
  private static final double UNCACHED_END_FRACTION = 0.85;

  /** A fetch is observed for this many rounds per record, which is enough to serve it twice. */
  private static final double ROUNDS_PER_RECORD = 0.64;

  private static final int BLOCKS_PER_BIN = 4;
  private static final int MAX_PART_RECORDS = 64;

  /** What the providers saw in the rounds after a fetch. */
  private record Volumes(
      IntList roundSlotCounts,
      int previousSlotCount,
      LongList jobDelaysNanos,
      long durationNanos) {}

  /** One shard's part of a trial. */
  private record Part(int blockCount, Volumes uncached, Volumes cached, Volumes other) {}

  private final Run run;
  private final int chartRecordCount;
  private final int shardCount;
  private final VirtualCluster cluster;
  private final ZipfianWorkload workload;
  private final int firstCachedRecord;
  private final IntList roundSlotCounts = new IntArrayList();
  private final LongList jobTimesNanos = new LongArrayList();
  private int nextUncachedRecord;
  private int slotCount;

  VolumeExperiment(Run run, int chartRecordCount, int shardCount) {
    this.run = run;
    this.chartRecordCount = chartRecordCount;
    this.shardCount = shardCount;
    cluster = new VirtualCluster(run, STRIPED_NODE_COUNT, JobMode.WITHOUT_PAYLOADS, run.seed());
    firstCachedRecord = (int) (BACKGROUND_FRACTION * run.recordCount());
    nextUncachedRecord = firstCachedRecord + MAX_PART_RECORDS;
    workload =
        new ZipfianWorkload(
            cluster, run.recordCount(), run.recordCount() - firstCachedRecord, run.seed());
  }

  List<Finding> runClassifiers() {
    cluster.observers.add(this);
    workload.loadRecords();
    var findings = new ArrayList<Finding>();
    for (int rate : run.rates()) {
      List<List<Part>> trials = Stream.generate(() -> runTrial(rate)).limit(run.length()).toList();
      findings.addAll(classifyTrials(Check.UNCACHED_CHART_VOLUMES, rate, trials, Part::uncached));
      findings.addAll(classifyTrials(Check.CACHED_CHART_VOLUMES, rate, trials, Part::cached));
    }
    findings.add(cluster.checkService());
    return findings;
  }

  @Override
  public void onRequest(StorageMember node, Request request, boolean isFromJob) {
    int padProvider = (cluster.getClosingProvider() + 1) % Membership.PROVIDER_COUNT;
    if (node.provider() == padProvider && request instanceof Request.GetSlots get) {
      slotCount += get.countSelectedBytes() / get.slotBytes();
    }
  }

  @Override
  public void afterEntry(LogEntry entry) {
    if (VirtualCluster.findRound(entry) != null) {
      roundSlotCounts.add(slotCount);
      slotCount = 0;
    }
  }

  @Override
  public void onJobStarted() {
    jobTimesNanos.add(cluster.scheduler.nanoTime());
  }

  private List<Part> runTrial(int rate) {
    int[] recordCounts = drawRecordCounts();
    int[] otherRecordCounts = drawRecordCounts();
    var parts = new ArrayList<Part>();
    for (int shard = 0; shard < shardCount; shard++) {
      int[] counts = {recordCounts[shard], recordCounts[shard], otherRecordCounts[shard]};
      int[] firstRecords = {
        takeUncachedRecords(counts[0]), firstCachedRecord, takeUncachedRecords(counts[2])
      };
      var volumes = new Volumes[counts.length];
      for (int index : IntArrays.shuffle(new int[] {0, 1, 2}, Random.from(workload.random))) {
        volumes[index] = observeFetch(rate, firstRecords[index], counts[index]);
      }
      parts.add(
          new Part(countBlocks(firstRecords[0], counts[0]), volumes[0], volumes[1], volumes[2]));
    }
    return parts;
  }

  private int[] drawRecordCounts() {
    int[] counts = new int[shardCount];
    workload.random.ints(chartRecordCount, 0, shardCount).forEach(shard -> counts[shard]++);
    return counts;
  }

  /** Cycles through records that take many times the cache, and returns the first. */
  private int takeUncachedRecords(int count) {
    if (nextUncachedRecord + count > UNCACHED_END_FRACTION * run.recordCount()) {
      nextUncachedRecord = firstCachedRecord + MAX_PART_RECORDS;
    }
    nextUncachedRecord += count;
    return nextUncachedRecord - count;
  }

  private int countBlocks(int firstRecord, int recordCount) {
    return IntStream.range(firstRecord, firstRecord + recordCount)
        .mapToObj(record -> cluster.getDirectory().findRecord(VirtualCluster.computeTag(record)))
        .mapToInt(entry -> Objects.requireNonNull(entry).blocks().length)
        .sum();
  }

  private Volumes observeFetch(int rate, int firstRecord, int recordCount) {
    int previousSlotCount = roundSlotCounts.getInt(roundSlotCounts.size() - 1);
    roundSlotCounts.clear();
    jobTimesNanos.clear();
    long startNanos = cluster.scheduler.nanoTime();
    IntStream.range(firstRecord, firstRecord + recordCount).forEach(cluster::fetchRecord);
    workload.runRounds(rate, (int) (ROUNDS_PER_RECORD * chartRecordCount / shardCount));
    return new Volumes(
        new IntArrayList(roundSlotCounts),
        previousSlotCount,
        LongArrayList.toList(jobTimesNanos.longStream().map(nanos -> nanos - startNanos)),
        cluster.scheduler.nanoTime() - startNanos);
  }

  private static List<Finding> classifyTrials(
      Check check, int rate, List<List<Part>> trials, Function<Part, Volumes> getTrueVolumes) {
    return NaiveBayes.measureConfirmation(
        check,
        rate + "/s",
        trials,
        parts ->
            NaiveBayes.Trial.ofPair(
                extractFeatures(parts, getTrueVolumes), extractFeatures(parts, Part::other)));
  }

  private static int[] extractFeatures(List<Part> parts, Function<Part, Volumes> getVolumes) {
    var features = new IntArrayList();
    for (Part part : parts) {
      Volumes volumes = getVolumes.apply(part);
      IntSummaryStatistics slots = volumes.roundSlotCounts.intStream().summaryStatistics();
      long excessCount = slots.getSum() - slots.getCount() * volumes.previousSlotCount;
      features.add(
          packFeature(0, 0, 0, computeLogBin((slots.getSum() - part.blockCount) / BLOCKS_PER_BIN)));
      features.add(
          packFeature(0, 1, 0, computeLogBin((excessCount - part.blockCount) / BLOCKS_PER_BIN)));
      features.add(packFeature(1, 0, 0, computeLogBin(slots.getSum())));
      features.add(packFeature(1, 1, 0, computeLogBin(excessCount)));
      features.add(packFeature(1, 2, 0, computeLogBin(slots.getMax() - slots.getMin())));
      features.add(packFeature(2, 0, 0, (int) (volumes.durationNanos / 5_000_000)));
      features.add(packFeature(3, 0, 0, volumes.jobDelaysNanos.size()));
      volumes.jobDelaysNanos.forEach(
          nanos -> features.add(packFeature(3, 1, 0, (int) (4 * nanos / volumes.durationNanos))));
    }
    return features.toIntArray();
  }
}
