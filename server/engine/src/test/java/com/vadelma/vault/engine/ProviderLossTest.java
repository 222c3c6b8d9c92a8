package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.DamageView;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.testing.ExpectedFailure;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A provider loses all its data. Provider 0 has the closing shares, and the others have pads. */
class ProviderLossTest {
  /** Fills the cache, so that the overwrites need jobs. */
  private static final int RECORD_COUNT = 2000;

  private static final Outcome UNREADABLE =
      new Outcome.Refused(Outcome.RefusalCause.PAGE_UNREADABLE);

  private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);

  private DamageView getDamage() {
    return fixture.shard.getDirectory().getDamage();
  }

  private List<MemoryNode> listNodes(int provider) {
    return fixture.membership.listActiveNodes(provider).stream()
        .map(member -> fixture.providers.getNode(member.id()))
        .toList();
  }

  private void loadShardAndWipeProvider(int provider) {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    listNodes(provider).forEach(node -> node.restart(false));
    fixture.restartFromCheckpoint();
  }

  /** Keeps rounds going, without a miss, until {@code condition} holds. */
  private void runRoundsUntil(BooleanSupplier condition) {
    runRoundsUntil(condition, 180);
  }

  private void runRoundsUntil(BooleanSupplier condition, int timeoutSeconds) {
    for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
      assertThat(seconds).as("seconds until the condition holds").isLessThan(timeoutSeconds);
      fixture.submit(createFetch(-1));
      fixture.scheduler.advanceTime(Duration.ofSeconds(1));
    }
  }

  /** Moves the window past all blocks, and starts a cold leader. */
  private void flushCache() {
    runRoundsUntil(() -> fixture.shard.getDirectory().getDirtyBlockCount() == 0);
    long stepCount = fixture.shard.getDirectory().getStepCount();
    runRoundsUntil(() -> fixture.shard.getDirectory().getWindowStart() >= stepCount);
    fixture.restartFromCheckpoint();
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lostRecordsAreUnreadableUntilTheyAreOverwrittenOrDeleted(int provider) {
    loadShardAndWipeProvider(provider);
    assertThat(listUnreadableIds()).hasSize(RECORD_COUNT);
    assertThat(fixture.getStatus().quarantinedPages()).isGreaterThan(RECORD_COUNT);

    fixture.expectedBodies.remove(0);
    assertThat(fixture.execute(new Operation.Delete(computeTag(0), Precondition.NONE, null)))
        .isInstanceOf(Outcome.Deleted.class);
    fixture.storeRecords(1, RECORD_COUNT - 1, 2);
    assertThat(fixture.getStatus().quarantinedPages()).isZero();
    runRoundsUntil(() -> fixture.getStatus().leader().repairBacklogExtents() == 0);

    flushCache();
    fixture.checkAllRecords();
    assertThat(getDamage().countKeptExtents()).as("extents that await an operator").isPositive();
  }

  @Test
  void listingsMarkEveryLostPadArrayBeforeTheNextStoreIsProposed() {
    fixture.storeRecords(0, 10, 1);
    fixture.scheduler.advanceTime(Duration.ofSeconds(12));
    var unmarkedCounters = new HashSet<Long>();
    getDamage().listBindableArrays().stream()
        .filter(array -> array.provider() == 1)
        .forEach(array -> unmarkedCounters.add(array.name().counter()));
    assertThat(unmarkedCounters).hasSizeGreaterThan(1);
    listNodes(1).forEach(node -> node.restart(false));
    // No round can meet the loss.
    listNodes(1).forEach(node -> node.setRejectedRequests(Request.GetSlots.class::isInstance));
    checkMarksBeforeTheNextStore(unmarkedCounters);
  }

  private void checkMarksBeforeTheNextStore(Set<Long> unmarkedCounters) {
    fixture.proposalListener =
        command -> {
          if (command instanceof Command.SetDamage damage) {
            unmarkedCounters.remove(damage.counter());
          } else if (command instanceof Command.AppendLog) {
            assertThat(unmarkedCounters).isEmpty();
          }
        };

    fixture.storeRecords(10, 1, 2);
  }

  @Test
  void providerThatListsNothingCannotKeepAnIdleShardWriting() {
    fixture.storeRecords(0, 10, 1);
    fixture.scheduler.advanceTime(Duration.ofSeconds(12));
    for (MemoryNode node : listNodes(1)) {
      node.setResponseFilter(
          (_, response) ->
              response instanceof Response.Extents listing
                  ? new Response.Extents(listing.state(), List.of())
                  : response);
      node.restart(true);
    }
    int arrayCount = getDamage().listBindableArrays().size() / 3;

    fixture.scheduler.advanceTime(Duration.ofMinutes(5));

    assertThat(getDamage().countKeptExtents()).isBetween(0, 2 * arrayCount);
    var unmarkedCounters = new HashSet<Long>();
    getDamage().listBindableArrays().stream()
        .filter(array -> array.provider() == 1)
        .forEach(array -> unmarkedCounters.add(array.name().counter()));
    checkMarksBeforeTheNextStore(unmarkedCounters);
  }

  /** Without their replacement, the lost pad arrays would take many of these records with them. */
  @Test
  void recordsThatAreStoredAfterTheLossAreSafe() {
    fixture.storeRecords(0, 10, 1);
    // The listings stay complete, so rounds must meet the loss.
    listNodes(1).forEach(node -> node.setMissingItems(Set.copyOf(node.listItems())::contains));
    fixture.restartFromCheckpoint();
    runRoundsUntil(() -> getDamage().countKeptExtents() > 0);
    fixture.expectedBodies.clear();

    fixture.storeRecords(RECORD_COUNT, RECORD_COUNT, 2);

    flushCache();
    fixture.checkAllRecords();
  }

  /** Rounds read an array's last dummy slots, and evictions bind its first ones. */
  @Test
  @ExpectedFailure(issue = "N-pads-in-unnoticed-loss", message = "records stored after the loss")
  void recordsThatAreStoredAfterAnUnnoticedLossAreSafe() {
    fixture.storeRecords(0, 10, 1);
    var forger = new SlotForger(fixture);
    for (StoredArray array : getDamage().listBindableArrays()) {
      for (int rank = 0; array.provider() == 1 && rank < array.slotCount() / 4; rank++) {
        forger.forgeSlot(SlotId.forArray(array, rank));
      }
    }
    fixture.expectedBodies.clear();

    fixture.storeRecords(RECORD_COUNT, 100, 2);

    flushCache();
    assertThat(listUnreadableIds()).as("unreadable records stored after the loss").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void allRecordsAreReadableAgainWhenTheProviderRestoresItsData(int provider) {
    fixture.storeRecords(0, 4 * RECORD_COUNT, 1);
    for (MemoryNode node : listNodes(provider)) {
      node.setMissingItems(Set.copyOf(node.listItems())::contains);
    }
    fixture.restartFromCheckpoint();
    assertThat(listUnreadableIds()).hasSize(4 * RECORD_COUNT);
    long missingCount = getDamage().countSlots(SlotState.MISSING);

    listNodes(provider).forEach(node -> node.setMissingItems(_ -> false));
    runRoundsUntil(() -> getDamage().countSlots(SlotState.RETURNED) >= computeBatchSlotCount());
    assertThat(getDamage().countSlots(SlotState.RETURNED)).isLessThan(missingCount);
    assertThat(abandonMissingSlots()).isCompletedExceptionally();
    attemptAbandonmentPeriodically();
    fixture.restartFromCheckpoint();
    runRoundsUntil(() -> getDamage().listExtents().isEmpty());

    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
    assertThat(fixture.getStatus().quarantinedPages()).isZero();
  }

  /** At a quiet shard's own rate, the steps of one batch take over 30 s. */
  @Test
  void quietShardRestoresAllBatchesWithin30Seconds() {
    fixture.storeRecords(0, 3 * RECORD_COUNT, 1);
    listNodes(0).forEach(node -> node.setMissingItems(Set.copyOf(node.listItems())::contains));
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    for (int second = 0; second < 70; second++) {
      fixture.submit(createFetch(-1));
      fixture.scheduler.advanceTime(Duration.ofSeconds(1));
    }
    assertThat(getDamage().countSlots(SlotState.MISSING)).isGreaterThan(computeBatchSlotCount());
    listNodes(0).forEach(node -> node.setMissingItems(_ -> false));
    runRoundsUntil(() -> getDamage().countSlots(SlotState.RETURNED) > 0);
    long startNanos = fixture.scheduler.nanoTime();

    runRoundsUntil(() -> getDamage().countSlots(SlotState.MISSING) == 0);

    assertThat(Duration.ofNanos(fixture.scheduler.nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(30));
    fixture.checkAllRecords();
  }

  /** A refresh always has an unfinished job, which must not prevent the steps that end a batch. */
  @Test
  void refreshDoesNotPreventTheStepsThatEndABatch() {
    withholdClosingSharesFromARefresh();
    startRefresh();
    listNodes(0).forEach(node -> node.setMissingItems(_ -> false));
    // A new leader retries the missing slots at once.
    fixture.restartFromCheckpoint();
    fixture.submit(createFetch(-1));
    fixture.runUntil(() -> getDamage().countSlots(SlotState.RETURNED) >= computeBatchSlotCount());
    long startStep = fixture.shard.getDirectory().getStepCount();

    fixture.scheduler.advanceTime(Duration.ofMillis(500));

    assertThat(fixture.shard.getDirectory().isRefreshing()).isTrue();
    assertThat(fixture.shard.getDirectory().getStepCount() - startStep)
        .isGreaterThan(fixture.shard.getDirectory().getEvictionPeriod());
  }

  /** A few slots of each array are far less than a batch, but keep all of them. */
  @Test
  void quietShardSoonReleasesManyArraysAfterTheirSlotsReturn() {
    fixture.storeRecords(0, 3 * RECORD_COUNT, 1);
    var forger = new SlotForger(fixture);
    for (StoredArray array : getDamage().listBindableArrays()) {
      for (int rank = 0; rank < array.slotCount(); rank += 100) {
        forger.forgeSlot(SlotId.forArray(array, rank));
      }
    }
    startRefresh();
    runRoundsUntil(() -> !fixture.shard.getDirectory().isRefreshing());
    assertThat(getDamage().countSlots(SlotState.MISSING)).isBetween(100L, 2000L);
    forger.returnAllSlots();
    runRoundsUntil(() -> getDamage().countSlots(SlotState.MISSING) == 0);

    runRoundsUntil(() -> getDamage().listExtents().isEmpty(), 8);

    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  @Test
  void replacementsOfManyDamagedPadArraysAreSmaller() {
    fixture.storeRecords(0, 3 * RECORD_COUNT, 1);
    // A refresh sizes each array for the rest of its cycle, as a replacement is.
    startRefresh();
    runRoundsUntil(() -> !fixture.shard.getDirectory().isRefreshing());
    long usualSlotCount = countBindableSlots();
    var forger = new SlotForger(fixture);
    for (StoredArray array : getDamage().listBindableArrays()) {
      for (int rank = 0; rank < array.slotCount(); rank += 100) {
        forger.forgeSlot(SlotId.forArray(array, rank));
      }
    }

    startRefresh();
    runRoundsUntil(() -> !fixture.shard.getDirectory().isRefreshing());

    assertThat(countBindableSlots()).isLessThan(usualSlotCount * 9 / 10);
    forger.returnAllSlots();
    runRoundsUntil(() -> getDamage().listExtents().isEmpty());
    assertThat(fixture.shard.getDirectory().getOverflowCount()).isZero();
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  private long countBindableSlots() {
    return getDamage().listBindableArrays().stream().mapToLong(StoredArray::slotCount).sum();
  }

  @Test
  void idleShardCorrectsEveryBatchAndReleasesTheOldKey() {
    withholdClosingSharesFromARefresh();
    fixture.scheduler.advanceTime(Duration.ofSeconds(12));
    assertThat(getDamage().countSlots(SlotState.MISSING))
        .isBetween(computeBatchSlotCount() + 1, 2 * computeBatchSlotCount());

    listNodes(0).forEach(node -> node.setMissingItems(_ -> false));
    fixture.scheduler.advanceTime(Duration.ofMinutes(2));

    assertThat(getDamage().listExtents()).isEmpty();
    assertThat(fixture.shard.getDirectory().getOldestKeyGeneration())
        .isEqualTo(fixture.keyring.getCurrentGeneration());
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void idleShardKeepsNoExtentAfterReadErrorsDuringARepair(int provider) {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    fixture.scheduler.advanceTime(Duration.ofSeconds(12));
    listNodes(provider).getFirst().restart(false);
    listNodes(provider)
        .forEach(node -> node.setMissingItems(Set.copyOf(node.listItems())::contains));
    fixture.runUntil(() -> getDamage().countKeptExtents() > 4);

    listNodes(provider).forEach(node -> node.setMissingItems(_ -> false));
    fixture.scheduler.advanceTime(Duration.ofMinutes(1));

    assertThat(getDamage().listExtents()).isEmpty();
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  /** The blocks that lack these slots are all in one partition, so one job has all corrections. */
  @Test
  void oneRefreshCorrectsAllSlotsOfOneClosingArray() {
    fixture.storeRecords(0, RECORD_COUNT, 1);
    startRefresh();
    runRoundsUntil(() -> !fixture.shard.getDirectory().isRefreshing());
    fixture.scheduler.advanceTime(Duration.ofSeconds(12));
    var arrays = new ArrayList<StoredArray>();
    fixture.shard.getDirectory().forEachArray(arrays::add);
    arrays.removeIf(array -> array.provider() != 0);
    StoredArray largest = Collections.max(arrays, Comparator.comparing(StoredArray::slotCount));
    var forger = new SlotForger(fixture);
    for (int rank = 0; rank < largest.slotCount(); rank++) {
      forger.forgeSlot(SlotId.forArray(largest, rank));
    }
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    fixture.scheduler.advanceTime(Duration.ofSeconds(30));
    assertThat(getDamage().getIncompleteBlockCount()).isGreaterThan(RECORD_COUNT / 4);

    forger.returnAllSlots();
    fixture.runUntil(() -> fixture.shard.getDirectory().isRefreshing());
    fixture.runUntil(() -> !fixture.shard.getDirectory().isRefreshing());

    assertThat(getDamage().listExtents()).isEmpty();
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  private void withholdClosingSharesFromARefresh() {
    fixture.storeRecords(0, 3 * RECORD_COUNT, 1);
    listNodes(0).forEach(node -> node.setMissingItems(Set.copyOf(node.listItems())::contains));
    startRefresh();
    runRoundsUntil(() -> !fixture.shard.getDirectory().isRefreshing());
  }

  private void startRefresh() {
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    runRoundsUntil(() -> fixture.shard.getDirectory().isRefreshing());
  }

  private long computeBatchSlotCount() {
    return 2L * fixture.shard.getDirectory().getPublicBlockCount();
  }

  /** The attempts also fall between two batches, and into the start of a new leader. */
  private void attemptAbandonmentPeriodically() {
    var _ = fixture.shard.abandonMissingSlots();
    fixture.scheduler.schedule(5_000_000, this::attemptAbandonmentPeriodically);
  }

  @Test
  void slotsOfSilentNodesCanBeAbandoned() {
    loadShardAndWipeProvider(1);
    listUnreadableIds();
    listNodes(1).forEach(node -> node.setRejectedRequests(Request.GetSlots.class::isInstance));
    fixture.restartFromCheckpoint();
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));
    assertThat(abandonMissingSlots()).isCompletedExceptionally();

    fixture.scheduler.advanceTime(Duration.ofSeconds(20));

    assertThat(abandonMissingSlots()).isCompleted();
  }

  private CompletableFuture<Long> abandonMissingSlots() {
    CompletableFuture<Long> slotCount = fixture.shard.abandonMissingSlots();
    fixture.runUntil(slotCount::isDone);
    return slotCount;
  }

  @Test
  void abandonedSlotsNoLongerKeepAKeyAndTheirRecordsStayUnreadable() {
    loadShardAndWipeProvider(1);
    listUnreadableIds();
    fixture.storeRecords(100, RECORD_COUNT - 100, 2);
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    fixture.scheduler.advanceTime(Duration.ofSeconds(60));
    assertThat(fixture.getStatus().oldestKeyGeneration()).isEqualTo(1);

    long missingCount = getDamage().countSlots(SlotState.MISSING);
    assertThat(abandonMissingSlots()).isCompletedWithValue(missingCount);
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));

    assertThat(fixture.getStatus().oldestKeyGeneration()).isEqualTo(2);
    assertThat(getDamage().listExtents()).isEmpty();
    fixture.restartFromCheckpoint();
    assertThat(listUnreadableIds()).hasSize(100);
    assertThat(fixture.getStatus().quarantinedPages()).isGreaterThanOrEqualTo(100);
  }

  /** A few log cells hold hundreds of small records, which one job then evicts. */
  @Test
  void everyFinishIsPaddedBeyondItsReferences() {
    var stores = new ArrayList<Operation>();
    for (int id = 0; id < 1000; id++) {
      stores.add(ShardFixture.createStore(id, new byte[1]));
    }
    fixture.executeAll(stores);
    var log = fixture.shard.getDirectory().listWrittenLogs().getLast();
    for (MemoryNode node : listNodes(log.extent().closingProvider())) {
      node.setMissingItems(new HashSet<>(node.listItems())::contains);
    }
    var referenceCounts = new ArrayList<Integer>();
    fixture.proposalListener =
        command -> {
          if (command instanceof Command.Finish finish) {
            referenceCounts.add(finish.damage().added().size());
            assertThat(finish.damage().added())
                .hasSizeLessThanOrEqualTo(finish.damage().paddedCount());
          }
        };
    fixture.restartFromCheckpoint();

    runRoundsUntil(() -> getDamage().getIncompleteBlockCount() == stores.size());

    assertThat(referenceCounts).anyMatch(count -> count > 128);
  }

  @Test
  void supersededLogExtentAndOneSilentNodeDoNotBlockARefill() {
    loadShardAndWipeProvider(1);
    listUnreadableIds();
    fixture.storeRecords(0, RECORD_COUNT, 2);
    runRoundsUntil(() -> fixture.getStatus().leader().repairBacklogExtents() == 0);
    flushCache();
    LogExtent superseded =
        fixture.shard.getDirectory().listLogExtents().stream()
            .filter(extent -> getDamage().isSuperseded(extent.name().counter()))
            .findFirst()
            .orElseThrow();
    int nodeId = superseded.layouts().get(1).nodeIds().getFirst();
    fixture.providers.getNode(nodeId).setLink(MemoryNode.Link.REFUSING);
    fixture.restartFromCheckpoint();
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));

    fixture.storeRecords(0, RECORD_COUNT, 3);
    fixture.checkAllRecords();
  }
}
