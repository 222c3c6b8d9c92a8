package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.damage.DamageTable;
import com.vadelma.vault.directory.damage.DamagedExtent;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Creation, rounds, jobs, the refresh and damage. */
class JobCommandsTest {
  private static final RecordTag TAG = ShardDriver.getTag(1);

  private final ShardDriver driver = new ShardDriver(1);
  private final ShardDirectory directory = driver.directory;

  private byte[] writeCheckpoint() {
    return ShardDriver.writeSnapshot(directory.createSnapshot());
  }

  private void assertRejected(Command... commands) {
    // The header's sequence and clock advance with every log entry.
    int headerBytes = 25;
    byte[] before = writeCheckpoint();
    for (Command command : commands) {
      assertThat(driver.applyCommand(command)).as("%s", command).isEqualTo(CommandResult.REJECTED);
    }
    byte[] after = writeCheckpoint();
    assertThat(Arrays.equals(before, headerBytes, before.length, after, headerBytes, after.length))
        .as("rejected commands change nothing")
        .isTrue();
  }

  private Command.Round createRound(int readingStepCount, int stepCount, int... blocks) {
    return new Command.Round(driver.drawBytes(32), readingStepCount, stepCount, blocks);
  }

  private void loadRecords(int recordCount, int byteCount) {
    for (int index = 0; index < recordCount; index++) {
      driver.storeRecord(ShardDriver.getTag(index), byteCount);
      if (directory.getDirtyBlockCount() >= 256) {
        driver.takeRound(0, 256);
        driver.runJobs();
      }
    }
    driver.unpinAllBlocks();
  }

  @Test
  void creationPlansAllItsJobsTogether() {
    assertRejected(
        new Command.Create(4, 1008, 1.5, 0),
        new Command.Create(0, 100, 1.5, 0),
        new Command.Create(0, 1008, Double.NaN, 0),
        new Command.Create(0, 1008, 1.5, Integer.MAX_VALUE),
        driver.createPlan(Command.Plan.REFRESH));
    var create = new Command.Create(2, StoredArray.SEED_BYTES, 1.5, 0);
    driver.applyCommand(create);
    driver.planDueJobs();
    assertRejected(create, createRound(8, 8), new Command.StartRefresh(), driver.createPlan(0));
    List<PlannedJob> jobs = directory.getJobs();
    assertThat(jobs).hasSize(28);
    for (PlannedJob job : jobs) {
      assertThat(directory.isCreated()).isFalse();
      assertThat(job.provider()).isEqualTo(directory.getProviderOfTier(job.tier()));
      assertThat(job.outputs().getFirst().valueBytes()).isEqualTo(job.provider() == 2 ? 1008 : 32);
      driver.finishOldestJob();
    }
    assertThat(directory.isCreated()).isTrue();
    assertThat(directory.isRefreshing()).isFalse();
    assertThat(directory.getFormat()).isEqualTo(create);
  }

  @Test
  void refreshWithConcurrentJobsAndStepsBetweenThemReleasesAllOldArrays() {
    driver.createShard(0, 0);
    long firstNewCounter = directory.getNextExtentCounter();
    driver.startRefresh();
    int maxJobCount = 0;
    do {
      driver.planDueJobs();
      maxJobCount = Math.max(maxJobCount, directory.getJobs().size());
      driver.takeRound(0, 1);
    } while (driver.finishOldestJob());

    assertThat(maxJobCount).isGreaterThan(4);
    assertThat(directory.isRefreshing()).isFalse();
    assertThat(directory.getOldestExtentCounter()).isGreaterThanOrEqualTo(firstNewCounter);
  }

  @Test
  void roundsStopAtTheDeadlineOfUnfinishedJobs() {
    driver.createShard(0, 0);
    assertRejected(
        createRound(0, 0),
        createRound(9, 8),
        createRound(-1, 8),
        createRound(1, 8, 1, 2),
        createRound(8, 513),
        new Command.Round(new byte[5], 8, 8, new int[0]));
    while (directory.getStepHeadroom() > 0) {
      driver.takeRound(0, Math.min(512, directory.getStepHeadroom()));
    }
    driver.planDueJobs();
    assertRejected(createRound(1, 1));
    assertThat(directory.getStepCount()).isEqualTo(directory.getJobs().getFirst().deadline());
    driver.runJobs();
    assertThat(directory.getStepHeadroom()).isGreaterThan(512);
  }

  @Test
  void roundIgnoresBlocksThatAreGoneDirtyOrInTheWindow() {
    driver.createShard(0, 0);
    loadRecords(3, 100);
    int stored = driver.getRecord(ShardDriver.getTag(0)).blocks()[0];
    int removed = driver.getRecord(ShardDriver.getTag(2)).blocks()[0];
    driver.storeRecord(TAG, 100);
    int dirty = driver.getRecord(TAG).blocks()[0];
    driver.deleteRecord(ShardDriver.getTag(2));

    TakenRound round = driver.takeRound(5, 5, removed, stored, stored, dirty, 1 << 30);
    assertThat(IntStream.range(0, 5).map(round::getBlock))
        .containsExactly(dirty, stored, -1, -1, -1);
    assertThat(IntStream.range(0, 5).map(round::getRealTiers).map(Integer::bitCount))
        .containsExactly(0, 4, 0, 0, 0);
  }

  @Test
  void onlyTheOldestJobFinishesAndOnlyWithItsPresentNames() {
    driver.applyCommand(new Command.Create(0, 1008, 1.5, 0));
    PlannedJob first = driver.planJob(Command.Plan.REFRESH);
    PlannedJob second = driver.planJob(Command.Plan.REFRESH);
    driver.startEpoch();
    driver.applyCommand(new Command.RetryJob(first.id(), 4));
    PlannedJob retried = directory.getJobs().getFirst();
    ExtentName oldName = first.listNames().getFirst();
    assertThat(directory.isReferenced(oldName.epoch(), oldName.counter())).isFalse();
    assertThat(retried.listNames()).containsExactly(new ExtentName(oldName.epoch() + 1, 2, 4));
    assertRejected(
        driver.jobRunner.apply(first),
        driver.jobRunner.apply(second),
        new Command.Finish(first.id(), retried.listNames(), List.of(), first.checksum()),
        new Command.RetryJob(second.id() + 1, 0),
        new Command.Plan(new byte[32], new byte[32], Command.Plan.REFRESH, 0.05, 0),
        new Command.Plan(new byte[32], new byte[64], Command.Plan.REFRESH, Double.NaN, 0),
        driver.createPlan(7));
    driver.finishOldestJob();
    assertRejected(driver.jobRunner.apply(retried), new Command.RetryJob(first.id(), 0));
  }

  private long countSlots(int provider) {
    long[] slotCount = {0};
    directory.forEachArray(
        array -> slotCount[0] += array.provider() == provider ? array.slotCount() : 0);
    return slotCount[0];
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3000})
  void refreshReplacesEveryExtentAndSeed(int recordCount) {
    var seeds = new ArrayList<byte[]>();
    driver.observers.add(
        (_, _, result, _) -> {
          if (result instanceof CommandResult.JobPlanned(PlannedJob job)) {
            job.outputs().forEach(output -> seeds.add(output.padSeed()));
          }
        });
    driver.createShard(3, 0);
    loadRecords(recordCount, 5000);
    driver.storeRecord(TAG, 3000);
    driver.openLog();
    Set<Long> oldSeedPrefixes = new HashSet<>();
    seeds.forEach(seed -> oldSeedPrefixes.add(ByteBuffer.wrap(seed).getLong()));
    long firstCounter = directory.getNextExtentCounter();
    assertThat(countOccurrences(writeCheckpoint(), oldSeedPrefixes)).isPositive();

    driver.keyGeneration = 1;
    driver.runRefresh();
    assertThat(directory.getOldestExtentCounter()).isGreaterThanOrEqualTo(firstCounter);
    assertThat(directory.getOldestKeyGeneration()).isEqualTo(1);
    assertThat(directory.listLogExtents()).isEmpty();
    assertThat(countOccurrences(writeCheckpoint(), oldSeedPrefixes)).isZero();
  }

  private static long countOccurrences(byte[] bytes, Set<Long> values) {
    var buffer = ByteBuffer.wrap(bytes);
    return IntStream.rangeClosed(0, bytes.length - Long.BYTES)
        .filter(offset -> values.contains(buffer.getLong(offset)))
        .count();
  }

  /** Stores are admitted until a provider is 80% full, which leaves a quarter more space. */
  @Test
  void refreshOfQuietShardFitsProviderThatIs80PercentFull() {
    driver.createShard(0, 0);
    loadRecords(1000, 256 * ShardDriver.BLOCK_BYTES);
    long[] startCounts = IntStream.range(0, 4).mapToLong(this::countSlots).toArray();
    driver.observers.add(
        (_, _, _, _) -> {
          for (PlannedJob job : directory.getJobs()) {
            assertThat(countSlots(job.provider()) + job.outputs().getFirst().slotCount())
                .isLessThan(startCounts[job.provider()] * 5 / 4);
          }
        });
    driver.runRefresh();
  }

  @Test
  void largestShardFitsItsAddresses() {
    driver.cacheFraction = 1;
    driver.applyCommand(
        new Command.Create(0, 1008, Command.Create.MAX_DUMMY_RATIO, BlockTable.MAX_BLOCK_COUNT));
    driver.runJobs();
    directory.forEachArray(
        array -> assertThat(array.slotCount()).isLessThan(Addresses.MAX_SLOT_COUNT));
    int[] minFreeHandleCount = {Integer.MAX_VALUE};
    driver.observers.add(
        (_, _, _, _) ->
            minFreeHandleCount[0] =
                Math.min(minFreeHandleCount[0], directory.getTables().arrays.getFreeHandleCount()));
    while (directory.getStepCount() < 3L * directory.getEvictionPeriod()) {
      driver.takeRound(0, 512);
      driver.runJobs();
    }
    driver.runRefresh();
    assertThat(minFreeHandleCount[0]).isGreaterThan(DamageTable.MAX_EXTENT_COUNT);
  }

  private CommandResult setDamage(SlotId slot, SlotState state) {
    return driver.applyCommand(new Command.SetDamage(slot, state));
  }

  private void takeSteps(long stepCount) {
    for (long end = directory.getStepCount() + stepCount; directory.getStepCount() < end; ) {
      driver.takeRound(0, 128);
      driver.runJobs();
    }
  }

  @Test
  void returnedSlotKeepsItsArrayFor14PeriodsEvenIfUnused() {
    driver.createShard(0, 0);
    SlotId slot = directory.getSlotId(driver.takeRound(1, 1).getAddress(0, 3));
    assertRejected(
        new Command.SetDamage(slot, SlotState.RETURNED),
        new Command.SetDamage(new SlotId(999, 1, 0), SlotState.MISSING),
        new Command.SetDamage(new SlotId(slot.counter(), 1, -1), SlotState.MISSING));
    setDamage(slot, SlotState.MISSING);
    takeSteps(30 * 1024);
    driver.runRefresh();
    assertThat(directory.findArray(slot.counter())).isNotNull();

    setDamage(slot, SlotState.RETURNED);
    takeSteps(14 * 1024);
    assertThat(directory.getDamage().listExtents())
        .containsExactly(new DamagedExtent(slot.counter(), slot.provider(), 0, 1, 0));
    takeSteps(2 * 1024);
    assertThat(directory.getDamage().listExtents()).isEmpty();
    assertThat(directory.findArray(slot.counter())).isNull();
  }

  @Test
  void returnedSlotOutlivesAllClosingArraysAlthoughThePeriodShrinks() {
    driver.cacheFraction = 0.2;
    driver.createShard(0, 1 << 16);
    takeSteps(directory.getEvictionPeriod());
    assertThat(directory.getEvictionPeriod()).isGreaterThan(4 * 1024);
    SlotId slot = directory.getSlotId(driver.takeRound(1, 1).getAddress(0, 3));
    setDamage(slot, SlotState.MISSING);
    setDamage(slot, SlotState.RETURNED);
    var closingCounters = new ArrayList<Long>();
    directory.forEachArray(
        array -> {
          if (array.provider() == 0) {
            closingCounters.add(array.name().counter());
          }
        });

    driver.cacheFraction = 0.001;
    while (!directory.getDamage().listExtents().isEmpty()) {
      takeSteps(1024);
    }

    assertThat(directory.getEvictionPeriod()).isEqualTo(1024);
    assertThat(closingCounters).allMatch(counter -> directory.findArray(counter) == null);
  }

  @Test
  void blockThatLacksAnAbandonedLogCellStaysUnreadable() {
    driver.createShard(0, 0);
    driver.storeRecord(TAG, 100);
    driver.startEpoch();
    var cell = new SlotId(directory.listLogExtents().getFirst().name().counter(), 2, 0);
    var reference = new MissingSlotReference(cell, 0);
    driver.takeRound(0, 1);
    driver.startRefresh();
    driver.planDueJobs();
    while (directory.getJobs().getFirst().outputs().getFirst().evictions().getCount() == 0) {
      driver.finishOldestJob();
      driver.planDueJobs();
    }
    PlannedJob job = directory.getJobs().getFirst();
    Function<Integer, Command> createFinish =
        rank ->
            new Command.Finish(
                job.id(),
                job.listNames(),
                List.of(ShardDriver.LAYOUT),
                job.checksum(),
                new JobDamage(
                    List.of(), 1, List.of(new RankReference(0, rank, reference)), List.of()));
    assertRejected(createFinish.apply(0));
    setDamage(cell, SlotState.MISSING);
    assertRejected(createFinish.apply(1));
    assertThat(driver.applyCommand(createFinish.apply(0))).isEqualTo(CommandResult.APPLIED);
    driver.runJobs();
    assertThat(directory.findRetainedLog(cell.counter())).isNotNull();

    assertThat(driver.applyCommand(new Command.AbandonDamage()))
        .isEqualTo(new CommandResult.DamageAbandoned(1));
    assertThat(directory.listLogExtents()).isEmpty();
    assertThat(directory.getDamage().listExtents()).isEmpty();
    assertThat(directory.getDamage().getIncompleteBlockCount()).isEqualTo(1);
    TakenRound round = driver.takeRound(1, 1, driver.getRecord(TAG).blocks());
    assertThat(directory.getDamage().listStepReferences(round.getFirstStep())).isEmpty();
    driver.runRefresh();
    assertThat(directory.getDamage().countUnreadableBlocks()).isEqualTo(1);
  }

  @Test
  void damageIsLimitedToMoreExtentsThanOneProviderHas() {
    driver.createShard(0, 100_000);
    takeSteps(4L * directory.getEvictionPeriod());
    var arrays = new ArrayList<StoredArray>();
    directory.forEachArray(arrays::add);
    int maxCount = directory.getDamage().getMaxKeptExtentCount();
    assertThat(arrays.stream().filter(array -> array.provider() == 0)).hasSizeLessThan(maxCount);
    for (StoredArray array : arrays.subList(0, maxCount)) {
      int[] ranks = IntStream.range(0, array.slotCount()).toArray();
      var command =
          new Command.SetDamage(array.name().counter(), array.provider(), ranks, SlotState.MISSING);
      assertThat(driver.applyCommand(command)).isEqualTo(CommandResult.APPLIED);
    }
    SlotId surplusSlot = SlotId.forArray(arrays.get(maxCount), 0);
    assertRejected(new Command.SetDamage(surplusSlot, SlotState.MISSING));
    assertThat(setDamage(SlotId.forArray(arrays.getFirst(), 0), SlotState.MISSING))
        .isEqualTo(CommandResult.APPLIED);
    driver.applyCommand(new Command.AbandonDamage());
    assertThat(setDamage(surplusSlot, SlotState.MISSING)).isEqualTo(CommandResult.APPLIED);
  }

  @Test
  void noPadIsBoundUntilADamagedPadArrayHasASuccessor() {
    driver.createShard(0, 0);
    SlotId slot = directory.getSlotId(driver.takeRound(1, 1).getAddress(0, 3));
    while (!directory.isJobDue(0)) {
      driver.takeRound(0, 8);
    }
    setDamage(slot, SlotState.MISSING);
    assertThat(ShardDriver.loadSnapshot(directory.createSnapshot()).isJobDue(0)).isFalse();

    assertThat(driver.planJob(Command.Plan.REFRESH).inputs())
        .extracting(input -> input.array().name().counter())
        .containsExactly(slot.counter());
    assertThat(directory.isJobDue(0)).isTrue();
  }

  /** A provider may hold an orphan of each attempt, with the shares that were live at the plan. */
  @Test
  void oldestPlannedCounterPassesARetriedPlanOnlyWithAllItsAttempts() {
    driver.createShard(0, 0);
    while (!directory.isJobDue(0)) {
      driver.takeRound(0, 8);
    }
    PlannedJob job = driver.planJob(0);
    long plannedCounter = job.listNames().getFirst().counter();
    ExtentName laterLog = driver.openLog();
    driver.applyCommand(new Command.RetryJob(job.id(), 0));
    driver.applyCommand(new Command.RetryJob(job.id(), 0));
    while (directory.getOldestExtentCounter() < laterLog.counter()
        || directory.isReferenced(laterLog.epoch(), laterLog.counter() + 2)) {
      driver.takeRound(0, 256);
      driver.runJobs();
    }
    ShardDirectory loaded = ShardDriver.loadSnapshot(directory.createSnapshot());
    assertThat(loaded.getOldestPlannedCounter()).isEqualTo(plannedCounter);

    driver.applyCommand(new Command.CloseLog(laterLog));
    assertThat(directory.getOldestPlannedCounter()).isGreaterThan(laterLog.counter() + 2);
  }
}
