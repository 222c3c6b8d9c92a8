package com.vadelma.vault.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.testing.ExpectedFailure;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Erasure and key rotation, in virtual time. */
class RefreshTest {
  private static final Duration DEADLINE = Duration.ofSeconds(60);

  private final ShardFixture fixture = new ShardFixture(createSettings(), 6, 1);
  private final List<Command> refreshes = new ArrayList<>();

  RefreshTest() {
    fixture.proposalListener =
        command -> {
          if (command instanceof Command.StartRefresh) {
            refreshes.add(command);
          }
        };
  }

  private static ShardSettings createSettings() {
    return new ShardSettings(6000, DEADLINE.toSeconds(), 60).withPads(PadFormat.SEED);
  }

  private Set<Label> listStoredExtents() {
    return fixture.membership.nodes().stream()
        .flatMap(node -> fixture.providers.getNode(node.id()).listExtents().stream())
        .collect(Collectors.toSet());
  }

  private void deleteRecord(int id) {
    fixture.execute(new Operation.Delete(ShardFixture.computeTag(id), Precondition.NONE, null));
    fixture.expectedBodies.remove(id);
  }

  @Test
  void everyExtentOfADeletesTimeIsGoneByTheDeadlineAndThenNothingIsWritten() {
    fixture.storeRecords(0, 1500, 1);
    deleteRecord(0);
    Set<Label> earlierExtents = listStoredExtents();
    ShardStatus.ExtentRange range = fixture.getStatus().extentRange();
    assertThat(range.oldestNumber()).isLessThan(range.nextNumber());
    fixture.scheduler.advanceTime(DEADLINE);

    assertThat(listStoredExtents()).doesNotContainAnyElementsOf(earlierExtents);
    range = fixture.getStatus().extentRange();
    assertThat(range.oldestNumber()).isGreaterThanOrEqualTo(range.nextNumber());
    Set<Label> laterExtents = listStoredExtents();
    fixture.scheduler.advanceTime(DEADLINE.multipliedBy(3));
    assertThat(listStoredExtents()).isEqualTo(laterExtents);
    assertThat(refreshes).hasSize(1);

    deleteRecord(1);
    fixture.restartFromCheckpoint();
    fixture.scheduler.advanceTime(DEADLINE);
    assertThat(listStoredExtents()).doesNotContainAnyElementsOf(laterExtents);
    fixture.checkAllRecords();
  }

  @Test
  void refreshDoesNotHoldTheScheduleToItsOwnRate() {
    fixture.storeRecords(0, 10_000, 1);
    // Several scheduled jobs then run at once.
    fixture.jobNanos = Duration.ofMillis(100).toNanos();
    long usualStepCount = countStepsUnderLoad();
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    fixture.runUntil(
        () ->
            fixture.shard.getDirectory().isRefreshing()
                && !fixture.shard.getDirectory().hasDirtyBlockBeforeRefresh());

    assertThat(countStepsUnderLoad()).isGreaterThan(usualStepCount * 7 / 10);
    assertThat(fixture.shard.getDirectory().isRefreshing()).isTrue();
  }

  /** Returns the steps of one second in which more fetches miss than the jobs allow. */
  private long countStepsUnderLoad() {
    long firstStep = fixture.shard.getDirectory().getStepCount();
    var random = new SplittableRandom(firstStep);
    for (int count = 0; count < 10_000; count++) {
      fixture.submit(ShardFixture.createFetch(random.nextInt(10_000)));
      fixture.scheduler.advanceTime(Duration.ofNanos(100_000));
    }
    return fixture.shard.getDirectory().getStepCount() - firstStep;
  }

  @Test
  void shardWithoutAnyClientNeedsNoRefresh() {
    fixture.scheduler.advanceTime(DEADLINE.multipliedBy(2));
    assertThat(refreshes).isEmpty();
  }

  @Test
  void idleShardLeavesEachPartitionOfAPostgresqlServerBeforeItsNextTurn() {
    var nodes = new ArrayList<>(fixture.membership.nodes());
    nodes.replaceAll(
        node ->
            node.provider() != 2
                ? node
                : new StorageMember(
                    node.id(),
                    node.name(),
                    2,
                    node.operator(),
                    node.kind(),
                    node.machine(),
                    node.host(),
                    node.port(),
                    true));
    nodes.add(new StorageMember(99, "pg", 2, "pg", StorageKind.POSTGRESQL, "pg", "pg", 1, false));
    fixture.membership = new Membership(2, List.of(), nodes);
    fixture.storeRecords(0, 100, 1);
    fixture.scheduler.advanceTime(DEADLINE);
    refreshes.clear();

    for (int period = 0; period < 2; period++) {
      List<Label> extents = fixture.providers.getNode(99).listExtents();
      fixture.scheduler.advanceTime(DEADLINE.multipliedBy(7).dividedBy(8));
      assertThat(fixture.providers.getNode(99).listExtents())
          .isNotEmpty()
          .doesNotContainAnyElementsOf(extents);
    }

    assertThat(refreshes).hasSizeBetween(2, 4);
    fixture.checkAllRecords();
  }

  @Test
  void oldKeyCanBeRetiredAfterARefreshThatChangesItsLeader() {
    fixture.storeRecords(0, 1500, 1);
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    assertThat(fixture.getStatus().oldestKeyGeneration()).isEqualTo(1);
    fixture.runUntil(() -> !refreshes.isEmpty());
    long finishedCount = fixture.getCount(Counter.FINISHED_JOBS);
    fixture.runUntil(() -> fixture.getCount(Counter.FINISHED_JOBS) > finishedCount + 20);
    assertThat(fixture.shard.getDirectory().isRefreshing()).isTrue();
    fixture.restartFromCheckpoint();
    fixture.scheduler.advanceTime(Duration.ofSeconds(15));

    assertThat(fixture.getStatus().oldestKeyGeneration()).isEqualTo(2);
    assertThat(refreshes).hasSize(1);
    fixture.keyring = fixture.keyring.retireGenerationsBefore(2);
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  @Test
  void withheldSlotKeepsItsKeyWithoutFurtherRefreshesUntilItReturns() {
    fixture.storeRecords(0, 300, 1);
    fixture.scheduler.advanceTime(DEADLINE);
    var arrays = new ArrayList<StoredArray>();
    fixture.shard.getDirectory().forEachArray(arrays::add);
    arrays.removeIf(array -> array.provider() != 1);
    var forger = new SlotForger(fixture);
    forger.forgeSlot(SlotId.forArray(arrays.getFirst(), 0));
    refreshes.clear();
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    fixture.scheduler.advanceTime(DEADLINE.multipliedBy(3));
    assertThat(fixture.getStatus().oldestKeyGeneration()).isEqualTo(1);
    assertThat(refreshes).hasSize(1);

    forger.returnAllSlots();
    fixture.scheduler.advanceTime(DEADLINE);
    assertThat(fixture.getStatus().oldestKeyGeneration()).isEqualTo(2);
    assertThat(refreshes).hasSize(2);
    fixture.checkAllRecords();
  }

  @Test
  @ExpectedFailure(issue = "H11", message = "extents from before the delete")
  void erasureMeetsItsDeadlineWithoutAnOperatorDespiteAMissingSlot() {
    fixture.storeRecords(0, 300, 1);
    fixture.scheduler.advanceTime(DEADLINE);
    var arrays = new ArrayList<StoredArray>();
    fixture.shard.getDirectory().forEachArray(arrays::add);
    new SlotForger(fixture).forgeSlot(SlotId.forArray(arrays.getFirst(), 0));
    deleteRecord(0);
    Set<Label> earlierExtents = listStoredExtents();

    fixture.scheduler.advanceTime(DEADLINE);

    assertThat(listStoredExtents())
        .as("extents from before the delete")
        .doesNotContainAnyElementsOf(earlierExtents);
  }

  @Test
  void storesGoOnWhileRefreshesCloseTheirLogExtents() {
    for (int rotation = 1; rotation <= 4; rotation++) {
      fixture.runUntil(() -> !fixture.shard.getDirectory().isRefreshing());
      fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
      for (int batch = 0; refreshes.size() < rotation; batch++) {
        // At a higher rate, scheduled jobs would replace every extent before a refresh is due.
        assertThat(batch).isLessThan(500);
        fixture.storeRecords(batch * 2, 2, 1000L * rotation + batch);
      }
      fixture.storeRecords(1000, 20, rotation);
    }
    assertThat(fixture.getCount(Counter.FAILED_ROUNDS)).as("interrupted batches").isPositive();
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }
}
