package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.DamageView;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedSlotTest {
  private static final int RECORD_COUNT = 1500;
  private static final Outcome UNREADABLE = new Outcome.Refused(RefusalCause.PAGE_UNREADABLE);

  private ShardFixture fixture;
  private SlotForger forger;

  private void createShard(PadFormat format) {
    fixture = new ShardFixture(format);
    forger = new SlotForger(fixture);
    fixture.storeRecords(0, RECORD_COUNT, 1);
  }

  /** Loads a shard whose records are neither pinned nor cached. */
  private void createStoredShard(PadFormat format) {
    createShard(format);
    flushCache();
  }

  private ShardDirectory getDirectory() {
    return fixture.shard.getDirectory();
  }

  /** Keeps rounds going, without a miss, until {@code condition} holds. */
  private void runRoundsUntil(BooleanSupplier condition) {
    for (int second = 0; second < 60; second++) {
      fixture.submit(createFetch(-1));
      if (fixture.scheduler.runUntil(condition, Duration.ofSeconds(1))) {
        return;
      }
    }
    throw new AssertionError("the condition did not hold within 60 s");
  }

  /** Moves the window past all blocks, and starts a cold leader. */
  private void flushCache() {
    runRoundsUntil(() -> getDirectory().getDirtyBlockCount() == 0);
    long stepCount = getDirectory().getStepCount();
    runRoundsUntil(() -> getDirectory().getWindowStart() >= stepCount);
    fixture.restartFromCheckpoint();
  }

  private int getQuarantinedCount() {
    var status = fixture.shard.getStatus();
    fixture.runUntil(status::isDone);
    return status.join().quarantinedPages();
  }

  private void returnAllSlots() {
    forger.returnAllSlots();
    fixture.runUntil(() -> getDirectory().getDamage().countSlots(SlotState.MISSING) == 0);
  }

  /** Fetches all records, checks those that are served, and returns the ids of the others. */
  private List<Integer> listUnreadableIds() {
    List<Integer> ids = List.copyOf(fixture.expectedBodies.keySet());
    List<Outcome> outcomes =
        fixture.executeAll(ids.stream().map(ShardFixture::createFetch).toList());
    var unreadableIds = new ArrayList<Integer>();
    for (int index = 0; index < ids.size(); index++) {
      if (outcomes.get(index).equals(UNREADABLE)) {
        unreadableIds.add(ids.get(index));
      } else {
        checkBody(outcomes.get(index), fixture.expectedBodies.get(ids.get(index)));
      }
    }
    return unreadableIds;
  }

  /** Fetches a record, and forges the share of its first block at the closing or a pad provider. */
  private SlotId forgeShareInRound(int id, boolean isClosing) {
    int block = getDirectory().findRecord(computeTag(id)).blocks()[0];
    List<Outcome> outcomes = fixture.submit(createFetch(id));
    fixture.runUntil(() -> getDirectory().isPinned(block));
    TakenRound round = getDirectory().listWindowRounds().getLast();
    int index = (int) (getDirectory().getStepOfBlock(block) - round.getFirstStep());
    int tier =
        isClosing
            ? Integer.numberOfTrailingZeros(round.getRealTiers(index))
            : Addresses.TIER_COUNT - 1;
    SlotId slot = getDirectory().getSlotId(round.getAddress(index, tier));
    forger.forgeSlot(slot);
    fixture.runUntil(() -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly(UNREADABLE);
    return slot;
  }

  /** Forges a slot that the next job at the closing or a pad provider carries. */
  private SlotId forgeShareInJob(boolean isClosing) {
    var sources = new ArrayList<Integer>();
    runRoundsUntil(() -> getDirectory().getJobs().isEmpty());
    runRoundsUntil(
        () -> {
          for (PlannedJob job : getDirectory().getJobs()) {
            if (job.tier() <= Addresses.TOP_LEVEL == isClosing) {
              Arrays.stream(job.outputs().getFirst().sources()).forEach(sources::add);
            }
          }
          return !sources.isEmpty();
        });
    SlotId slot = getDirectory().getSlotId(sources.getLast());
    forger.forgeSlot(slot);
    runRoundsUntil(() -> getDirectory().getDamage().getIncompleteBlockCount() == 1);
    return slot;
  }

  /** Checks that jobs repair the stored shares, so that the extent of {@code slot} is released. */
  private void checkRepairByJobs(SlotId slot) {
    runRoundsUntil(() -> getDirectory().getDamage().listExtents().size() == 0);
    assertThat(getDirectory().getDamage().getIncompleteBlockCount()).isZero();
    assertThat(getDirectory().findArray(slot.counter())).isNull();
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  @ParameterizedTest
  @CsvSource({"FULL,true", "FULL,false", "SEED,false"})
  void badSlotOfARoundAffectsOneRecordUntilItReturns(PadFormat format, boolean isClosing) {
    createStoredShard(format);
    forgeShareInRound(7, isClosing);
    assertThat(getQuarantinedCount()).isEqualTo(1);

    returnAllSlots();

    assertThat(getQuarantinedCount()).isZero();
    checkBody(fixture.execute(createFetch(7)), fixture.expectedBodies.get(7));
  }

  @ParameterizedTest
  @CsvSource({"FULL,true", "SEED,false"})
  void referenceFollowsItsBlockThroughStepsAndLeaders(PadFormat format, boolean isClosing) {
    createStoredShard(format);
    SlotId slot = forgeShareInRound(7, isClosing);
    fixture.restartFromCheckpoint();
    flushCache();
    assertThat(listUnreadableIds()).containsExactly(7);
    fixture.restartFromCheckpoint();
    flushCache();
    assertThat(getDirectory().getDamage().getIncompleteBlockCount()).isEqualTo(1);

    returnAllSlots();
    fixture.restartFromCheckpoint();

    checkRepairByJobs(slot);
  }

  @ParameterizedTest
  @CsvSource({"FULL,true", "FULL,false", "SEED,false"})
  void badSlotOfAJobIsRepairedByALaterJob(PadFormat format, boolean isClosing) {
    createStoredShard(format);
    SlotId slot = forgeShareInJob(isClosing);

    returnAllSlots();

    checkRepairByJobs(slot);
  }

  @ParameterizedTest
  @EnumSource
  void roundCorrectsAStoredBlockThatNoJobHasRepairedYet(PadFormat format) {
    createStoredShard(format);
    forgeShareInJob(false);
    List<Integer> unreadableIds = listUnreadableIds();
    assertThat(unreadableIds).hasSize(1);
    flushCache();

    returnAllSlots();

    assertThat(getDirectory().getDamage().getIncompleteBlockCount()).isEqualTo(1);
    int id = unreadableIds.getFirst();
    checkBody(fixture.execute(createFetch(id)), fixture.expectedBodies.get(id));
  }

  @ParameterizedTest
  @EnumSource
  void badLogCellsOfARefillAffectTheirRecordsUntilTheyReturn(PadFormat format) {
    createShard(format);
    fixture.restartFromCheckpoint();
    // The new epoch closes the last extent, and its refill starts after the listings.
    int extentCount = getDirectory().listRetainedLogs().size();
    fixture.runUntil(() -> getDirectory().listRetainedLogs().size() > extentCount);
    RetainedLog log = getDirectory().listRetainedLogs().getLast();
    var offsets = new ArrayList<Integer>();
    getDirectory().forEachLoggedBlock(log, (_, offset, _) -> offsets.add(offset));
    for (int provider = 0; provider < 4; provider++) {
      int cell = offsets.get(offsets.size() - 1 - 10 * provider) / StoredArray.SHARE_BYTES;
      forger.forgeSlot(new SlotId(log.extent().name().counter(), provider, cell));
    }

    List<Integer> unreadableIds = listUnreadableIds();
    assertThat(unreadableIds).hasSizeBetween(4, 12);
    assertThat(getDirectory().getDamage().countSlots(SlotState.MISSING)).isEqualTo(4);
    assertThat(getQuarantinedCount()).isBetween(unreadableIds.size(), 12);
    flushCache();
    assertThat(getDirectory().getDamage().getIncompleteBlockCount()).isGreaterThan(4);
    returnAllSlots();

    fixture.checkAllRecords();
  }

  @Test
  void unreadableRecordsCanBeOverwrittenAndDeleted() {
    createStoredShard(PadFormat.SEED);
    forgeShareInRound(7, true);
    forgeShareInRound(8, false);
    flushCache();

    fixture.storeRecords(7, 1, 2);
    fixture.expectedBodies.remove(8);
    assertThat(fixture.execute(new Operation.Delete(computeTag(8), Precondition.NONE, null)))
        .isInstanceOf(Outcome.Deleted.class);

    assertThat(getDirectory().getDamage().getIncompleteBlockCount()).isZero();
    assertThat(fixture.execute(createFetch(8))).isInstanceOf(Outcome.NotFound.class);
    flushCache();
    fixture.checkAllRecords();
  }

  @Test
  void returnedSlotSurvivesTheLossOfEachNodeAfterTheRepairOfTheLast() {
    createStoredShard(PadFormat.SEED);
    SlotId slot = forgeShareInJob(false);
    runRoundsUntil(() -> getDirectory().getDamage().isSuperseded(slot.counter()));
    fixture.scheduler.advanceTime(Duration.ofSeconds(15));
    returnAllSlots();

    checkRecordsAfterLosingEachNode(slot.provider());
  }

  @Test
  void returnedSlotSurvivesTheLossOfEachNodeWhileAnotherSlotIsMissing() {
    createStoredShard(PadFormat.SEED);
    SlotId missingSlot = forgeShareInRound(8, true);
    fixture.storeRecords(8, 1, 2);
    SlotId slot = forgeShareInJob(false);
    runRoundsUntil(() -> getDirectory().getDamage().isSuperseded(slot.counter()));
    fixture.scheduler.advanceTime(Duration.ofSeconds(15));
    forger.returnAllSlots();
    forger.forgeSlot(missingSlot);
    fixture.runUntil(() -> getDirectory().getDamage().findState(slot) == SlotState.RETURNED);

    checkRecordsAfterLosingEachNode(slot.provider());
  }

  /** Waits for an empty backlog after each loss. */
  private void checkRecordsAfterLosingEachNode(int provider) {
    for (var member : fixture.membership.listActiveNodes(provider)) {
      fixture.providers.getNode(member.id()).restart(false);
      fixture.scheduler.advanceTime(Duration.ofSeconds(3));
      for (int seconds = 0; fixture.getStatus().leader().repairBacklogExtents() > 0; seconds++) {
        assertThat(seconds).isLessThan(300);
        fixture.scheduler.advanceTime(Duration.ofSeconds(1));
      }
    }

    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  @Test
  void backlogCountsAReplacedArrayWhoseReturnedSlotLacksRedundancy() {
    createStoredShard(PadFormat.SEED);
    SlotId slot = forgeShareInJob(false);
    runRoundsUntil(() -> getDirectory().getDamage().isSuperseded(slot.counter()));
    int nodeId = getDirectory().findArray(slot.counter()).layout().nodeIds().getLast();
    fixture.providers.getNode(nodeId).restart(false);
    runRoundsUntil(() -> fixture.getStatus().leader().repairBacklogExtents() > 0);
    runRoundsUntil(() -> fixture.getStatus().leader().repairBacklogExtents() == 0);

    returnAllSlots();

    assertThat(fixture.getStatus().leader().repairBacklogExtents()).isOne();
  }

  @Test
  void newLeaderKeepsAReturnedSlotThatIsMissingAgain() {
    createStoredShard(PadFormat.SEED);
    SlotId slot = forgeShareInJob(false);
    returnAllSlots();

    forger.forgeSlot(slot);
    fixture.restartFromCheckpoint();
    fixture.scheduler.advanceTime(Duration.ofSeconds(1));

    assertThat(getQuarantinedCount()).isEqualTo(1);
    returnAllSlots();
    checkRepairByJobs(slot);
  }

  /** With every third item missing, about a fifth of the slots are beyond reconstruction. */
  @ParameterizedTest(name = "one in {0} items is missing")
  @ValueSource(ints = {1, 3})
  void readsWaitAtTheLimitsAndNoRecordIsLost(int itemsPerMissingItem) {
    createStoredShard(PadFormat.SEED);
    setMissingItems(label -> label.low() % itemsPerMissingItem == 0);
    fixture.restartFromCheckpoint();
    for (int second = 0; second < 20; second++) {
      fixture.submit(createFetch(-1));
      fixture.scheduler.advanceTime(Duration.ofSeconds(1));
    }

    DamageView damage = getDirectory().getDamage();
    assertThat(damage.countKeptExtents())
        .isBetween(damage.getMaxKeptExtentCount() - 8, damage.getMaxKeptExtentCount());
    assertThat(fixture.execute(createFetch(1))).isInstanceOf(Outcome.Refused.class);
    setMissingItems(_ -> false);
    runRoundsUntil(() -> damage.countSlots(SlotState.MISSING) == 0);
    fixture.scheduler.advanceTime(Duration.ofSeconds(35));

    fixture.checkAllRecords();
  }

  @Test
  void extentsWhoseSlotsHaveReturnedLeaveRoomForALostSlot() {
    createStoredShard(PadFormat.SEED);
    DamageView damage = getDirectory().getDamage();
    // Each array gets one bad slot, which returns only when the table is full.
    var damagedCounters = new HashSet<Long>();
    fixture.commitListener =
        (_, _) ->
            getDirectory()
                .forEachArray(
                    array -> {
                      if (damagedCounters.add(array.name().counter())) {
                        forger.forgeSlot(SlotId.forArray(array, 0));
                      }
                    });
    runRoundsUntil(() -> damage.countKeptExtents() == damage.getMaxKeptExtentCount());
    fixture.commitListener = (_, _) -> {};
    returnAllSlots();

    getDirectory().forEachArray(array -> forger.forgeSlot(SlotId.forArray(array, 1)));

    long endStep = getDirectory().getStepCount() + 8 * 1024;
    runRoundsUntil(() -> getDirectory().getStepCount() > endStep);
    assertThat(damage.countKeptExtents()).isGreaterThan(damage.getMaxKeptExtentCount());
  }

  /** Affects new arrays too. */
  private void setMissingItems(Predicate<Label> condition) {
    for (var member : fixture.membership.listActiveNodes(getDirectory().getProviderOfTier(0))) {
      fixture.providers.getNode(member.id()).setMissingItems(condition);
    }
  }

  @Test
  void silenceIsNotDamage() {
    createStoredShard(PadFormat.SEED);
    for (var member : fixture.membership.listActiveNodes(0)) {
      fixture
          .providers
          .getNode(member.id())
          .setRejectedRequests(Request.GetSlots.class::isInstance);
    }

    assertThat(fixture.execute(createFetch(1)))
        .isInstanceOf(Outcome.Refused.class)
        .isNotEqualTo(UNREADABLE);
    assertThat(getDirectory().getDamage().listExtents()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void randomDamageUnderLoadAndChangesOfLeaderLosesNothing(PadFormat format) {
    createShard(format);
    var random = new SplittableRandom(1);
    int unreadableCount = 0;
    for (int cycle = 0; cycle < 8; cycle++) {
      forgeRandomSlots(random);
      fixture.storeRecords(random.nextInt(RECORD_COUNT - 100), 100, cycle);
      IntStream.range(0, 200)
          .forEach(_ -> fixture.submit(createFetch(random.nextInt(RECORD_COUNT))));
      fixture.scheduler.advanceTime(Duration.ofNanos(random.nextLong(100_000_000)));
      fixture.restartFromCheckpoint();
      unreadableCount += listUnreadableIds().size();
      if (cycle % 3 == 2) {
        forger.returnAllSlots();
      }
    }
    returnAllSlots();

    assertThat(unreadableCount).isGreaterThan(20);
    fixture.checkAllRecords();
    runRoundsUntil(() -> getDirectory().getDamage().listExtents().size() == 0);
    flushCache();
    fixture.checkAllRecords();
  }

  private void forgeRandomSlots(SplittableRandom random) {
    var arrays = new ArrayList<StoredArray>();
    getDirectory().forEachArray(arrays::add);
    for (int count = 0; count < 5; count++) {
      StoredArray array = arrays.get(random.nextInt(arrays.size()));
      random
          .ints(10, 0, array.slotCount())
          .forEach(rank -> forger.forgeSlot(SlotId.forArray(array, rank)));
    }
    for (RetainedLog log : getDirectory().listRetainedLogs()) {
      random
          .ints(10, 0, Arrays.stream(log.batchCellCounts()).sum())
          .mapToObj(cell -> new SlotId(log.extent().name().counter(), random.nextInt(4), cell))
          .forEach(forger::forgeSlot);
    }
  }
}
