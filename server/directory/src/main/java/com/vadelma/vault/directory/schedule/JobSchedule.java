package com.vadelma.vault.directory.schedule;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.blocks.Window;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides which jobs are due, and has the unfinished ones in the order of their plans. */
public final class JobSchedule {
  /** The unfinished jobs of the refresh that creates a shard. */
  private static final int MAX_CREATION_JOBS = 64;

  /** Those of any other refresh. The leader usually plans fewer. */
  private static final int MAX_REFRESH_JOBS = 8;

  private static final int MAX_OUTPUT_COUNT = 2;

  /** With at least this many partitions for each kept array, those add little to the space. */
  private static final int PARTITIONS_PER_KEPT_ARRAY = 4;

  /** Keeps the writes for returning space below those of the stores that had filled it. */
  private static final long MAX_SIZE_FACTOR = 2;

  private final ShardFormat format;
  private final PublicSizes sizes;
  private final BlockTable blocks;
  private final ArrayTable arrays;
  private final Window window;

  /** By share index. */
  private final List<ProviderSchedule> schedules = new ArrayList<>();

  private final RefreshCursor refresh;
  private final List<Job> jobs = new ArrayList<>();

  /**
   * The handles of the newest pad arrays that have a missing slot. Their dummy slots may be lost
   * too, so each is replaced before another pad is bound. Binding elsewhere would bias the buckets.
   */
  private final BitSet damagedPadHandles = new BitSet();

  private long nextJobId;
  private boolean isCreated;
  private int refreshJobCount;
  private long stepDeadline;
  private long padDeadline;

  public JobSchedule(
      ShardFormat format, PublicSizes sizes, BlockTable blocks, ArrayTable arrays, Window window) {
    this.format = format;
    this.sizes = sizes;
    this.blocks = blocks;
    this.arrays = arrays;
    this.window = window;
    refresh = new RefreshCursor(schedules, arrays);
    for (int shareIndex = 0; shareIndex < Addresses.PROVIDER_COUNT; shareIndex++) {
      schedules.add(new ProviderSchedule(shareIndex, sizes));
    }
  }

  public boolean isCreated() {
    return isCreated;
  }

  public boolean isRefreshing() {
    return hasUnplannedRefreshJobs() || refreshJobCount > 0;
  }

  public boolean hasUnplannedRefreshJobs() {
    return !refresh.isAtEnd();
  }

  public int countClosingPartitions() {
    return schedules.getFirst().listPartitions().size();
  }

  /** Returns the finished arrays that are the newest of their pad partitions. */
  public List<SlotArray> listBindableArrays() {
    return !isCreated
        ? List.of()
        : schedules.stream()
            .skip(1)
            .flatMap(schedule -> schedule.listPartitions().stream())
            .map(partition -> arrays.getArray(partition.newestHandle))
            .filter(SlotArray::isFinished)
            .toList();
  }

  /** Has the array with {@code counter} replaced at once, if new pads would be bound in it. */
  public void markDamagedArray(long counter) {
    for (SlotArray array : listBindableArrays()) {
      if (array.getStoredArray().name().counter() == counter) {
        damagedPadHandles.set(array.getHandle());
      }
    }
  }

  /** Returns whether a damaged pad array is due for a job, which counts as one of the refresh. */
  public boolean isReplacementJobDue() {
    return !damagedPadHandles.isEmpty()
        && refreshJobCount == 0
        && arrays.getFreeHandleCount() >= MAX_OUTPUT_COUNT;
  }

  public long getClock(int provider) {
    return provider == format.closingProvider() ? window.getStepCount() : sizes.getPadClock();
  }

  /** Returns the steps for which every array is sized. A step adds up to two to the pad clock. */
  public int getStepHeadroom() {
    long headroom =
        Math.min(stepDeadline - window.getStepCount(), (padDeadline - sizes.getPadClock()) / 2);
    return Math.clamp(headroom, 0, Integer.MAX_VALUE);
  }

  /** Returns a step by which jobs have consumed every closing array that is planned by now. */
  public long getLastClosingDeadline() {
    return schedules.getFirst().getLastDeadline();
  }

  /** Returns a bound on the stash of any partition, which follows from the window's length. */
  public int computeEvictionBound() {
    int bucketCount =
        schedules.getFirst().listPartitions().stream()
            .mapToInt(partition -> partition.bucketCount)
            .max()
            .orElseThrow();
    return PublicSizes.computeSlotCount(bucketCount, window.getStepCount() - window.getStart());
  }

  public boolean isJobDue(int provider) {
    ProviderSchedule schedule = schedules.get(format.getShareIndex(provider));
    return isCreated
        && getClock(provider) >= schedule.getNextDueClock()
        && (provider != format.closingProvider() || damagedPadHandles.isEmpty())
        && canPlanJob(schedule.getNextPartition());
  }

  /** The caller must also wait for the write-backs that precede the refresh. */
  public boolean isRefreshJobDue() {
    return !refresh.isAtEnd()
        && refreshJobCount < getMaxRefreshJobCount()
        && canPlanJob(refresh.getPartition())
        && !(isCreated && isScheduledJobDue(refresh.getShareIndex(), refresh.getPartition()));
  }

  private int getMaxRefreshJobCount() {
    if (!isCreated) {
      return MAX_CREATION_JOBS;
    }
    // A pass releases only the inputs that were retired before its first plan.
    return refresh.isAtStartOfPass() ? 1 : MAX_REFRESH_JOBS;
  }

  /**
   * The schedule goes first, since it could otherwise never overtake a refresh. A partition has one
   * job at a time and a refresh may run its jobs in series, so rounds would wait for that series.
   */
  private boolean isScheduledJobDue(int shareIndex, Partition partition) {
    return schedules.get(shareIndex).isDue(partition, getClock(format.getProvider(shareIndex)));
  }

  private boolean canPlanJob(Partition partition) {
    return !partition.hasJob
        && arrays.getFreeHandleCount() >= MAX_OUTPUT_COUNT
        && canBindPads(partition.stashBlocks.size());
  }

  /** Is false only if all arrays of a pad provider overflow together. Its jobs then end that. */
  private boolean canBindPads(int blockCount) {
    for (ProviderSchedule schedule : schedules.subList(1, schedules.size())) {
      for (int bucket = 0, dummyCount = 0; dummyCount < blockCount; ) {
        if (bucket == Addresses.BUCKET_COUNT) {
          return false;
        }
        Partition partition = schedule.getPartition(bucket);
        dummyCount += arrays.getArray(partition.newestHandle).getDummyCount();
        bucket = partition.getEndBucket();
      }
    }
    return true;
  }

  public List<PlannedJob> listJobs() {
    return jobs.stream().map(Job::plan).toList();
  }

  public @Nullable PlannedJob findJob(long jobId) {
    int index = findJobIndex(jobId);
    return index == NONE ? null : jobs.get(index).plan();
  }

  /** Returns the arrays that an unfinished job writes. */
  public List<SlotArray> listOutputArrays(long jobId) {
    return Arrays.stream(jobs.get(findJobIndex(jobId)).outputHandles())
        .mapToObj(arrays::getArray)
        .toList();
  }

  private int findJobIndex(long jobId) {
    long oldestJobId = nextJobId - jobs.size();
    return jobId >= oldestJobId && jobId < nextJobId ? (int) (jobId - oldestJobId) : NONE;
  }

  public @Nullable PlannedJob findOldestJob() {
    return jobs.isEmpty() ? null : jobs.getFirst().plan();
  }

  public void addToStash(int bucket, long step, int block) {
    Partition partition = schedules.getFirst().getPartition(bucket);
    partition.stashSteps.add(step);
    partition.stashBlocks.add(block);
  }

  /**
   * Returns whether the pad arrays have over twice the slots that scheduled jobs would give them
   * now, which happens only after N has fallen. That follows from public sizes.
   */
  public boolean hasOversizedArrays() {
    long surplusSlotCount = 0;
    for (SlotArray array : listBindableArrays()) {
      ProviderSchedule schedule = schedules.get(Addresses.getShareIndex(array.getTier()));
      long useCount = sizes.getBlockCount() + schedule.computeCycleLifetime();
      surplusSlotCount +=
          array.getStoredArray().slotCount()
              - MAX_SIZE_FACTOR * PublicSizes.computeSlotCount(array.getBucketCount(), useCount);
    }
    return surplusSlotCount > 0;
  }

  public void startRefresh() {
    if (hasOversizedArrays()) {
      for (int shareIndex = 0; shareIndex < Addresses.PROVIDER_COUNT; shareIndex++) {
        schedules
            .get(shareIndex)
            .shortenCycles(
                getClock(format.getProvider(shareIndex)), sizes.getPeriod(shareIndex == 0));
      }
      summarizeJobs();
    }
    refresh.restart();
  }

  public void startRepair(long[] arrayCounters) {
    refresh.restartAsRepair(arrayCounters);
  }

  /**
   * What a leader contributes to a plan.
   *
   * @param random the stream of the command's seed
   * @param padSeeds one seed for each possible output
   * @param names creates the name of an output
   * @param keptArrayCounts by provider, the arrays that are kept for their damaged slots
   */
  public record PlanParameters(
      SeedStream random,
      byte[] padSeeds,
      double cacheFraction,
      Supplier<ExtentName> names,
      IntUnaryOperator keptArrayCounts) {}

  /** The partition that a job consumes, those that it writes, and its position in the schedule. */
  private record JobScope(
      int shareIndex,
      int level,
      Partition source,
      List<Partition> targets,
      long dueClock,
      long deadline) {}

  /** Plans the next job of {@code provider}, which must be due. */
  public PlannedJob planScheduledJob(int provider, PlanParameters parameters) {
    int shareIndex = format.getShareIndex(provider);
    ProviderSchedule schedule = schedules.get(shareIndex);
    Partition source = schedule.getNextPartition();
    var scope =
        new JobScope(
            shareIndex,
            schedule.getNextLevel(),
            source,
            schedule.isSplitDue() ? source.createHalves() : List.of(source),
            schedule.getNextDueClock(),
            schedule.getNextDeadline());
    schedule.advanceCursor();
    return planJob(scope, false, parameters);
  }

  /** Plans the next job of the refresh, which must be due. It changes no due time. */
  public PlannedJob planRefreshJob(PlanParameters parameters) {
    JobScope scope;
    if (damagedPadHandles.isEmpty()) {
      scope = createExtraScope(refresh.getShareIndex(), refresh.getLevel(), refresh.getPartition());
      refresh.advanceCursor();
    } else {
      SlotArray array = arrays.getArray(damagedPadHandles.nextSetBit(0));
      int shareIndex = Addresses.getShareIndex(array.getTier());
      scope =
          createExtraScope(
              shareIndex,
              Addresses.TOP_LEVEL,
              schedules.get(shareIndex).getPartition(array.getFirstBucket()));
    }
    return planJob(scope, true, parameters);
  }

  private JobScope createExtraScope(int shareIndex, int level, Partition source) {
    return new JobScope(
        shareIndex,
        level,
        source,
        List.of(source),
        getClock(format.getProvider(shareIndex)),
        Long.MAX_VALUE);
  }

  private PlannedJob planJob(JobScope scope, boolean isRefresh, PlanParameters parameters) {
    sizes.setCacheFraction(parameters.cacheFraction());
    long period = selectPeriod(scope.shareIndex(), parameters.keptArrayCounts());
    int outputCount = scope.targets().size();
    var planner =
        new JobPlanner(schedules, sizes, blocks, arrays, parameters.random(), outputCount);
    int outputTier = scope.level() + scope.shareIndex();
    for (int tier = scope.shareIndex() == 0 ? 0 : outputTier; tier <= outputTier; tier++) {
      SlotArray input = arrays.findCurrentArray(tier, scope.source().firstBucket);
      if (input != null) {
        planner.carryInput(input);
        damagedPadHandles.clear(input.getHandle());
      }
    }
    planner.evictStash(scope.source());
    var outputs = new ArrayList<PlannedJob.Output>();
    int[] outputHandles = new int[outputCount];
    int seedBytes = parameters.padSeeds().length / MAX_OUTPUT_COUNT;
    for (int index = 0; index < outputCount; index++) {
      Partition target = scope.targets().get(index);
      schedules.get(scope.shareIndex()).putPartition(target);
      outputs.add(
          planner.planOutput(
              index,
              target,
              outputTier,
              computeUseCount(scope, target, period),
              parameters.names().get(),
              format.getValueBytes(scope.shareIndex()),
              Arrays.copyOfRange(
                  parameters.padSeeds(), index * seedBytes, (index + 1) * seedBytes)));
      outputHandles[index] = target.newestHandle;
      target.hasJob = true;
      Arrays.fill(target.emptiedSteps, 0, scope.level(), window.getStepCount());
    }
    var plan =
        new PlannedJob(
            nextJobId++,
            format.getProvider(scope.shareIndex()),
            outputTier,
            isRefresh,
            window.getStepCount(),
            scope.dueClock(),
            scope.deadline(),
            planner.getChecksum(),
            planner.getInputs(),
            outputs);
    jobs.add(new Job(plan, outputHandles));
    summarizeJobs();
    return plan;
  }

  /**
   * Returns the length of a provider's next cycles. A pad provider that withholds slots holds the
   * damaged arrays beside their replacements, which would double its space. So its cycles, the
   * fixed ones too, are short while many of its arrays are kept. It knows which those are.
   */
  private long selectPeriod(int shareIndex, IntUnaryOperator keptArrayCounts) {
    int provider = format.getProvider(shareIndex);
    ProviderSchedule schedule = schedules.get(shareIndex);
    int keptCount = shareIndex == 0 ? 0 : keptArrayCounts.applyAsInt(provider);
    if (keptCount == 0
        || keptCount * PARTITIONS_PER_KEPT_ARRAY <= schedule.listPartitions().size()) {
      return sizes.getPeriod(shareIndex == 0);
    }
    schedule.shortenCycles(getClock(provider), sizes.getShortPadPeriod());
    return sizes.getShortPadPeriod();
  }

  /** Returns a bound on an output's blocks and reads that depends only on public counts. */
  private long computeUseCount(JobScope scope, Partition target, long period) {
    long blockCount =
        scope.level() == Addresses.TOP_LEVEL
            ? sizes.getBlockCount()
            : window.getStepCount() - target.emptiedSteps[scope.level()];
    long deadline =
        schedules.get(scope.shareIndex()).fixConsumerDeadline(target, scope.level(), period);
    return blockCount + Math.max(0, deadline - getClock(format.getProvider(scope.shareIndex())));
  }

  /** Replaces the names of an unfinished job. Returns null if there is no such job. */
  public @Nullable PlannedJob renameJob(long jobId, UnaryOperator<ExtentName> rename) {
    int index = findJobIndex(jobId);
    if (index == NONE) {
      return null;
    }
    jobs.set(index, jobs.get(index).replaceNames(rename));
    return jobs.get(index).plan();
  }

  /** Installs the outputs of the oldest job, and returns the window's new start. */
  public long finishOldestJob(List<Layout> layouts) {
    Job job = jobs.removeFirst();
    job.installOutputs(layouts, blocks, arrays, window.getStepCount());
    ProviderSchedule schedule = schedules.get(format.getShareIndex(job.plan().provider()));
    for (int handle : job.outputHandles()) {
      Partition partition = schedule.getPartition(arrays.getArray(handle).getFirstBucket());
      partition.hasJob = false;
      partition.evictedStep = job.plan().planStep();
    }
    isCreated |= refresh.isAtEnd() && jobs.isEmpty();
    summarizeJobs();
    long windowStart = window.getStepCount();
    for (Partition partition : schedules.getFirst().listPartitions()) {
      windowStart = Math.min(windowStart, partition.evictedStep);
    }
    return windowStart;
  }

  /** Derives what the leader polls after every event. */
  private void summarizeJobs() {
    refreshJobCount = (int) jobs.stream().filter(job -> job.plan().isRefresh()).count();
    if (!isCreated) {
      return;
    }
    stepDeadline = schedules.getFirst().getNextDeadline();
    padDeadline = Long.MAX_VALUE;
    for (ProviderSchedule schedule : schedules.subList(1, schedules.size())) {
      padDeadline = Math.min(padDeadline, schedule.getNextDeadline());
    }
    for (Job job : jobs) {
      if (job.plan().provider() == format.closingProvider()) {
        stepDeadline = Math.min(stepDeadline, job.plan().deadline());
      } else {
        padDeadline = Math.min(padDeadline, job.plan().deadline());
      }
    }
  }

  public Snapshot createSnapshot() {
    long[] header = {nextJobId, isCreated ? 1 : 0};
    long[] damagedHandles = damagedPadHandles.toLongArray();
    return Streams.concatenate(
        List.of(
            output -> Streams.writeLongs(output, header),
            output -> Streams.writeLongs(output, damagedHandles),
            Streams.concatenate(schedules.stream().map(ProviderSchedule::createSnapshot).toList()),
            refresh.createSnapshot(),
            Streams.createListSnapshot(jobs.stream().<Snapshot>map(job -> job::writeTo).toList())));
  }

  /** Reads a snapshot. The arrays must have been read. */
  public void readSnapshot(DataInputStream input) throws IOException {
    long[] header = Streams.readLongs(input);
    nextJobId = header[0];
    isCreated = header[1] != 0;
    damagedPadHandles.or(BitSet.valueOf(Streams.readLongs(input)));
    for (ProviderSchedule schedule : schedules) {
      schedule.readSnapshot(input);
    }
    refresh.readSnapshot(input);
    for (int count = input.readInt(); count > 0; count--) {
      jobs.add(Job.readFrom(input, arrays));
    }
    summarizeJobs();
  }
}
