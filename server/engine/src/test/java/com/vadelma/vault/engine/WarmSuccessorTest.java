package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.cache.CachedBlock;
import com.vadelma.vault.engine.failover.CacheReplicator;
import com.vadelma.vault.engine.failover.CopyMark;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WarmSuccessorTest {
  private static final int RECORD_COUNT = 2500;
  private static final int MAX_BLOCK_COUNT = 4 * RECORD_COUNT;

  private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);
  private final SuccessorFixture successor = new SuccessorFixture(fixture);
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void loadShard() {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    runMixedTraffic(300);
  }

  private void runMixedTraffic(int count) {
    fixture.storeRecords(random.nextInt(RECORD_COUNT - count), count / 4, random.nextLong());
    fixture.executeAll(
        random.ints(count, 0, RECORD_COUNT).mapToObj(ShardFixture::createFetch).toList());
  }

  /** Lets rounds end and jobs finish, so that a new leader reads only for its refill. */
  private void waitUntilIdle() {
    fixture.scheduler.advanceTime(Duration.ofSeconds(11));
  }

  private BlockCache getFollowerCache() {
    return successor.follower.getWarmState().getCache();
  }

  /** Returns the slots, log pads included, that {@code changeLeader} makes the new leader read. */
  private int countRefillReads(Runnable changeLeader) {
    int[] readCount = {0};
    fixture.providers.setRequestListener(
        (_, request) -> {
          if (request instanceof Request.GetSlots get) {
            readCount[0] += get.countSelectedBytes() / get.slotBytes();
          }
        });
    changeLeader.run();
    fixture.scheduler.advanceTime(Duration.ofSeconds(1));
    fixture.providers.setRequestListener((_, _) -> {});
    return readCount[0];
  }

  /** Checks that the follower holds only live blocks, with the leader's values and pins. */
  private void checkCopy() {
    ShardDirectory directory = successor.follower.getDirectory();
    BlockCache leaderCache = fixture.shard.getWarmState().getCache();
    var liveBlocks = new BitSet();
    for (int id : fixture.expectedBodies.keySet()) {
      RecordEntry entry = directory.findRecord(computeTag(id));
      Arrays.stream(entry == null ? new int[0] : entry.blocks()).forEach(liveBlocks::set);
    }
    for (int block = 0; block < MAX_BLOCK_COUNT; block++) {
      CachedBlock copy = getFollowerCache().findBlock(block);
      if (copy != null) {
        assertThat(liveBlocks.get(block)).as("block %d belongs to a record", block).isTrue();
        assertThat(copy.isPinned())
            .as("block %d is pinned", block)
            .isEqualTo(directory.isPinned(block));
        CachedBlock original = leaderCache.findBlock(block);
        assertThat(original).as("the leader's block %d", block).isNotNull();
        assertThat(Arrays.equals(copy.getValue(), original.getValue()))
            .as("block %d has the leader's value", block)
            .isTrue();
      }
    }
  }

  /** Checks all records, and again after jobs have stored what the leader has inherited. */
  private void checkAllRecordsDurably() {
    fixture.checkAllRecords();
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  @Test
  void currentSuccessorReadsNothingWhereAColdLeaderReadsTheWindow() {
    waitUntilIdle();
    successor.flushUpdates();

    assertThat(countRefillReads(successor::swapRoles)).isZero();
    assertThat(countRefillReads(fixture::restartFromCheckpoint)).isGreaterThan(10_000);
    fixture.checkAllRecords();
  }

  @Test
  void successorReadsExactlyTheRoundsAfterItsMark() {
    successor.flushUpdates();
    long markStep = successor.follower.getWarmState().getMark().step();
    fixture.executeAll(
        random.ints(20, 0, RECORD_COUNT).mapToObj(ShardFixture::createFetch).toList());
    fixture.runUntil(() -> fixture.shard.getDirectory().getJobs().isEmpty());
    int expectedCount = 0;
    for (TakenRound round : fixture.shard.getDirectory().listWindowRounds()) {
      for (int index = 0; index < round.getReadingStepCount() * Addresses.TIER_COUNT; index++) {
        int address = round.getAddress(index / Addresses.TIER_COUNT, index % Addresses.TIER_COUNT);
        expectedCount += round.getFirstStep() >= markStep && address != Addresses.NONE ? 1 : 0;
      }
    }

    assertThat(countRefillReads(successor::swapRoles)).isPositive().isEqualTo(expectedCount);
    checkAllRecordsDurably();
  }

  @Test
  void newEpochOnTheSameReplicaReadsNothing() {
    waitUntilIdle();

    assertThat(countRefillReads(() -> fixture.changeLeader(fixture.shard))).isZero();
    checkAllRecordsDurably();
  }

  @Test
  void updateThatArrivesAfterItsBlockNumbersWereReusedIsNotApplied() {
    successor.flushUpdates();
    fixture.storeRecords(0, 50, 2);
    WarmState.Update update = successor.takeUpdate();
    fixture.storeRecords(0, 50, 3);

    assertThat(successor.deliverUpdate(update)).isCompleted();

    checkCopy();
    successor.swapRoles();
    checkAllRecordsDurably();
  }

  @Test
  void updateThatArrivesBeforeItsLogEntriesWaitsForThem() {
    successor.flushUpdates();
    CopyMark mark = successor.follower.getWarmState().getMark();
    successor.isLagging = true;
    fixture.storeRecords(0, 50, 2);

    successor.flushUpdates();

    assertThat(successor.follower.getWarmState().getMark()).isEqualTo(mark);
    successor.applyLogEntries();
    assertThat(successor.follower.getWarmState().getMark().logOffset())
        .isEqualTo(fixture.shard.getDirectory().getLogEndOffset());
    checkCopy();
    successor.swapRoles();
    checkAllRecordsDurably();
  }

  @Test
  void updateAfterALostOneIsRefused() {
    successor.flushUpdates();
    fixture.storeRecords(0, 50, 2);
    successor.takeUpdate();

    assertThat(successor.deliverUpdate(successor.takeUpdate())).isCompletedExceptionally();
    successor.swapRoles();
    checkAllRecordsDurably();
  }

  @Test
  void updateOfAnEarlierEpochIsRefused() {
    successor.flushUpdates();
    fixture.storeRecords(0, 50, 2);
    WarmState.Update update = successor.takeUpdate();
    fixture.changeLeader(fixture.shard);
    fixture.storeRecords(0, 50, 3);

    assertThat(successor.deliverUpdate(update)).isCompletedExceptionally();
    checkCopy();
  }

  /** A deposed leader that applies the new leader's entries can stream under the new epoch. */
  @Test
  void formerLeaderRefusesAnUpdateFromBeforeItsOwnRemovals() {
    WarmState.Update update = successor.takeUpdate();
    fixture.storeRecords(0, 50, 3);
    fixture.shard.stopLeading();

    var acknowledgement = fixture.shard.getWarmState().receiveUpdate(update.encoder().get());
    fixture.scheduler.advanceTime(Duration.ZERO);

    assertThat(acknowledgement).isCompletedExceptionally();
  }

  @Test
  void incompleteCopyMakesTheSuccessorReadEverything() {
    WarmState.Update update = successor.takeUpdate();
    assertThat(update.hasBacklog()).isTrue();
    assertThat(successor.deliverUpdate(update)).isCompleted();

    assertThat(successor.follower.getWarmState().getMark()).isEqualTo(CopyMark.NONE);
    successor.swapRoles();
    checkAllRecordsDurably();
  }

  @Test
  void leaderWhoseRefillIsIncompletePromisesNothing() {
    setGetsRejected(true);
    fixture.restartFromCheckpoint();
    fixture.scheduler.advanceTime(Duration.ofMillis(200));
    successor.flushUpdates();
    setGetsRejected(false);

    assertThat(successor.follower.getWarmState().getMark()).isEqualTo(CopyMark.NONE);
    successor.swapRoles();
    checkAllRecordsDurably();
  }

  private void setGetsRejected(boolean isRejected) {
    for (var member : fixture.membership.listActiveNodes(0)) {
      fixture
          .providers
          .getNode(member.id())
          .setRejectedRequests(request -> isRejected && request instanceof Request.GetSlots);
    }
  }

  @Test
  void blocksOfARoundThatNeverCommittedAreReadByTheNextEpoch() {
    int id = findUncachedRecord();
    fixture.commitsEntries = false;
    fixture.submit(createFetch(id));
    fixture.scheduler.advanceTime(Duration.ofMillis(20));
    fixture.commitsEntries = true;

    fixture.changeLeader(fixture.shard);

    checkBody(fixture.execute(createFetch(id)), fixture.expectedBodies.get(id));
  }

  @Test
  void updateThatArrivesAfterItsBlocksLeftTheWindowIsNotApplied() {
    WarmState.Update update = successor.takeUpdate();
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));

    assertThat(successor.deliverUpdate(update)).isCompleted();

    checkCopy();
  }

  private void fetchFirstRecords(int count) {
    List<Outcome> outcomes =
        fixture.executeAll(IntStream.range(0, count).mapToObj(ShardFixture::createFetch).toList());
    IntStream.range(0, count)
        .forEach(id -> checkBody(outcomes.get(id), fixture.expectedBodies.get(id)));
  }

  /** Leaves the first {@code count} records cached, and no block pinned. */
  private void cacheFirstRecords(int count) {
    fetchFirstRecords(count);
    fetchFirstRecords(count);
    waitUntilIdle();
    assertThat(fixture.shard.getWarmState().getCache().getPinnedCount()).isZero();
    assertThat(countMissesOfFirstRecords(count)).as("the leader's misses").isZero();
  }

  private long countMissesOfFirstRecords(int count) {
    long missCount = fixture.getCount(Counter.CACHE_MISSES);
    fetchFirstRecords(count);
    return fixture.getCount(Counter.CACHE_MISSES) - missCount;
  }

  @Test
  void newSuccessorHitsTheUsedRecordsThatHaveLeftTheWindow() {
    cacheFirstRecords(300);
    successor.flushUpdates();

    successor.swapRoles();

    assertThat(countMissesOfFirstRecords(300)).isZero();
  }

  @Test
  void successorKeepsTheRecordsThatStayInUseDuringAScan() {
    for (int firstId = 100; firstId < RECORD_COUNT; firstId += 100) {
      var scan =
          IntStream.range(firstId, firstId + 100).mapToObj(ShardFixture::createFetch).toList();
      fixture.executeAll(scan);
      fixture.executeAll(scan);
      fetchFirstRecords(100);
      successor.flushUpdates();
    }

    successor.swapRoles();

    assertThat(countMissesOfFirstRecords(100)).isZero();
  }

  @Test
  void valueOfAnUnpinnedBlockIsSentOnce() {
    cacheFirstRecords(100);
    successor.flushUpdates();

    fetchFirstRecords(100);

    assertThat(successor.takeUpdate().encoder().get().length).isBetween(800, 4000);
  }

  @Test
  void useThatArrivesAfterItsBlockNumberWasReusedIsNotApplied() {
    cacheFirstRecords(100);
    var updates = new ArrayList<>(List.of(successor.takeUpdate()));
    while (updates.getLast().hasBacklog()) {
      updates.add(successor.takeUpdate());
    }
    fixture.storeRecords(0, 100, 3);
    waitUntilIdle();
    assertThat(fixture.shard.getWarmState().getCache().getPinnedCount()).isZero();

    updates.forEach(update -> assertThat(successor.deliverUpdate(update)).isCompleted());

    checkCopy();
    successor.swapRoles();
    checkAllRecordsDurably();
  }

  @Test
  void followerDropsTheUnpinnedBlocksOfADeletedRecord() {
    cacheFirstRecords(10);
    int block = fixture.shard.getDirectory().findRecord(computeTag(0)).blocks()[0];
    successor.flushUpdates();
    assertThat(getFollowerCache().findBlock(block).isPinned()).isFalse();

    fixture.execute(new Operation.Delete(computeTag(0), Precondition.NONE, null));

    assertThat(getFollowerCache().findBlock(block)).isNull();
  }

  @Test
  void malformedUpdatesAreRefused() {
    byte[] bytes = successor.takeUpdate().encoder().get();
    WarmState state = successor.follower.getWarmState();

    for (int length : new int[] {0, 20, bytes.length - 1, bytes.length + 1}) {
      assertThat(state.receiveUpdate(Arrays.copyOf(bytes, length))).isCompletedExceptionally();
    }
  }

  @Test
  void followerDropsDeletedBlocksAndThoseThatLeaveTheWindow() {
    fixture.storeRecords(0, 2, 2);
    int block = fixture.shard.getDirectory().findRecord(computeTag(0)).blocks()[0];
    int unusedBlock = fixture.shard.getDirectory().findRecord(computeTag(1)).blocks()[0];
    successor.flushUpdates();
    assertThat(getFollowerCache().findBlock(block)).isNotNull();

    fixture.execute(new Operation.Delete(computeTag(0), Precondition.NONE, null));
    assertThat(getFollowerCache().findBlock(block)).isNull();
    assertThat(getFollowerCache().findBlock(unusedBlock)).isNotNull();
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));
    successor.flushUpdates();

    assertThat(getFollowerCache().getPinnedCount()).isZero();
    assertThat(getFollowerCache().findBlock(unusedBlock)).isNull();
    checkCopy();
  }

  @Test
  void followerDropsItsCopyAfterSilenceAndAtACheckpoint() throws IOException {
    waitUntilIdle();
    fixture.storeRecords(0, 10, 2);
    successor.flushUpdates();
    successor.isLagging = true;
    assertThat(getFollowerCache().getPinnedCount()).isPositive();

    fixture.scheduler.advanceTime(Duration.ofNanos(CacheReplicator.SILENCE_TIMEOUT_NANOS + 1));
    assertThat(getFollowerCache().getPinnedCount()).isZero();

    successor.isLagging = false;
    fixture.storeRecords(0, 10, 3);
    successor.flushUpdates();
    assertThat(getFollowerCache().getPinnedCount()).isPositive();
    successor.follower.readCheckpoint(new ByteArrayInputStream(fixture.captureCheckpoint())).run();
    assertThat(getFollowerCache().getPinnedCount()).isZero();
    assertThat(successor.follower.getWarmState().getMark()).isEqualTo(CopyMark.NONE);
  }

  @Test
  void roundsWithoutARealBlockStillMakeAnUpdateNonEmpty() {
    fixture.scheduler.advanceTime(Duration.ofSeconds(3));
    successor.flushUpdates();
    fixture.scheduler.advanceTime(Duration.ofMillis(20));
    assertThat(successor.takeUpdate().isEmpty()).isFalse();

    waitUntilIdle();
    successor.takeUpdate();
    assertThat(successor.takeUpdate().isEmpty()).isTrue();
  }

  @Test
  void streamedBlockCarriesItsMissingSlots() {
    var forger = new SlotForger(fixture);
    ShardDirectory directory = fixture.shard.getDirectory();
    int id = findUncachedRecord();
    int block = directory.findRecord(computeTag(id)).blocks()[0];
    List<Outcome> outcomes = fixture.submit(createFetch(id));
    fixture.runUntil(() -> directory.isPinned(block));
    TakenRound round = directory.listWindowRounds().getLast();
    int index = (int) (directory.getStepOfBlock(block) - round.getFirstStep());
    forger.forgeSlot(directory.getSlotId(round.getAddress(index, Addresses.TIER_COUNT - 1)));
    fixture.runUntil(() -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly(new Outcome.Refused(RefusalCause.PAGE_UNREADABLE));
    successor.flushUpdates();

    successor.swapRoles();
    fixture.submit(createFetch(-1));
    fixture.runUntil(() -> fixture.shard.getDirectory().getDamage().getIncompleteBlockCount() == 1);
    forger.returnAllSlots();
    fixture.scheduler.advanceTime(Duration.ofSeconds(17));

    checkBody(fixture.execute(createFetch(id)), fixture.expectedBodies.get(id));
  }

  private int findUncachedRecord() {
    BlockCache cache = fixture.shard.getWarmState().getCache();
    int id = 0;
    while (cache.findBlock(fixture.shard.getDirectory().findRecord(computeTag(id)).blocks()[0])
        != null) {
      id++;
    }
    return id;
  }

  @Test
  void transferSendsASlowStoreToTheNextLeaderAndLetsQuickOnesFinish() {
    List<Outcome> slow = fixture.submit(createStore(-1, generateBody(1, 16 << 20)));
    List<Outcome> quick = fixture.submit(createFetch(0));
    fixture.scheduler.advanceTime(Duration.ZERO);

    var _ = fixture.shard.prepareTransfer();
    fixture.scheduler.advanceTime(Duration.ofMillis(41));

    assertThat(slow).containsExactly(new Outcome.Refused(RefusalCause.NOT_LEADER));
    checkBody(quick.getFirst(), fixture.expectedBodies.get(0));
  }

  @Test
  void randomDelaysLossesAndChangesOfLeaderLoseNothing() {
    var delayedUpdates = new ArrayDeque<WarmState.Update>();
    var markedChanges = new ArrayList<Boolean>();
    for (int cycle = 0; cycle < 150; cycle++) {
      successor.isLagging = random.nextInt(4) == 0;
      fixture.storeRecords(random.nextInt(100), 1 + random.nextInt(60), random.nextLong());
      random.ints(30, 0, RECORD_COUNT).forEach(id -> fixture.submit(createFetch(id)));
      fixture.scheduler.advanceTime(Duration.ofNanos(random.nextLong(12_000_000)));
      delayedUpdates.add(successor.takeUpdate());
      while (!delayedUpdates.isEmpty() && random.nextInt(4) > 0) {
        WarmState.Update update = delayedUpdates.remove();
        if (random.nextInt(40) > 0 && successor.deliverUpdate(update).isCompletedExceptionally()) {
          delayedUpdates.clear();
        }
      }
      if (random.nextInt(8) == 0) {
        markedChanges.add(
            successor.follower.getWarmState().getMark().step()
                > fixture.shard.getDirectory().getWindowStart());
        delayedUpdates.clear();
        successor.swapRoles();
      }
    }

    assertThat(markedChanges).filteredOn(isMarked -> isMarked).hasSizeGreaterThan(5);
    checkAllRecordsDurably();
  }
}
