package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.BackupFixture.createDelete;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.backup.ShardRecovery.RecoveredShard;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.storage.backup.BackupName.Kind;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryNode.Link;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries from the backup, and leaders whose directory is older than it. */
class RecoveryTest {
  private static final Outcome RECOVERY_REQUIRED =
      new Outcome.Refused(RefusalCause.RECOVERY_REQUIRED);

  private final BackupFixture backup = new BackupFixture();
  private final ShardFixture fixture = backup.fixture;

  private void deleteRecord(int id) {
    assertThat(fixture.execute(createDelete(id))).isInstanceOf(Outcome.Deleted.class);
    fixture.expectedBodies.remove(id);
  }

  @Test
  void membershipThatLacksANodeWithExtentsIsRefused() {
    fixture.storeRecords(0, 100, 1);
    var nodes = fixture.membership.nodes();
    fixture.membership = new Membership(1, List.of(), nodes.subList(0, nodes.size() - 2));

    assertThatThrownBy(backup::recover)
        .hasMessageContaining("on a node that membership.json (version 1) lacks");
  }

  @Test
  void recoveriesUnderLoadUndoNoDeleteAndLoseUnderASecondOfStores() {
    var random = new SplittableRandom(1);
    fixture.storeRecords(0, 2000, 1);
    for (int recovery = 0; recovery < 4; recovery++) {
      Map<Integer, Long> storeNanosById = new HashMap<>();
      Set<Integer> deletedIds = new HashSet<>();
      for (int count = 0; count < 1500 + 37 * recovery; count++) {
        int newId = 10_000 * (recovery + 1) + count;
        fixture.submit(
            createStore(newId, generateBody(newId, 1500)),
            outcome -> {
              if (outcome instanceof Outcome.Stored) {
                storeNanosById.put(newId, fixture.scheduler.nanoTime());
              }
            });
        int oldId = random.nextInt(2000);
        boolean isDelete = count % 10 == 0;
        if (isDelete) {
          fixture.expectedBodies.remove(oldId);
        }
        fixture.submit(
            isDelete ? createDelete(oldId) : createFetch(oldId),
            outcome -> deletedIds.add(outcome instanceof Outcome.Deleted ? oldId : -1));
        backup.advanceMillis(1);
      }
      long limitNanos = fixture.scheduler.nanoTime() - 100_000_000;
      backup.startRecoveredShard();

      ShardDirectory directory = fixture.shard.getDirectory();
      assertThat(deletedIds).hasSizeGreaterThan(100);
      assertThat(deletedIds).allMatch(id -> directory.findRecord(computeTag(id)) == null);
      storeNanosById.forEach(
          (id, nanos) -> {
            if (nanos < limitNanos || directory.findRecord(computeTag(id)) != null) {
              fixture.expectedBodies.put(id, generateBody(id, 1500));
            }
          });
      fixture.checkAllRecords();
    }
  }

  @Test
  void replayAcrossIdleTimesAndLeadersGivesTheSameClockAndRecords() {
    for (int leader = 0; leader < 3; leader++) {
      fixture.storeRecords(100 * leader, 150, leader);
      backup.delayFullBackups();
      backup.advanceMillis(100_000);
      fixture.restartFromCheckpoint();
    }
    fixture.storeRecords(0, 10, 9);
    backup.advanceMillis(10_500);
    ShardDirectory original = fixture.shard.getDirectory();

    ShardDirectory recovered = backup.recover().state().directory();
    assertThat(original.getClockMillis() - recovered.getClockMillis()).isBetween(0L, 1500L);
    assertThat(recovered.getStepCount()).isEqualTo(original.getStepCount());
    for (int id : fixture.expectedBodies.keySet()) {
      assertThat(recovered.findRecord(computeTag(id)))
          .usingRecursiveComparison()
          .isEqualTo(original.findRecord(computeTag(id)));
    }
  }

  @Test
  void recoveredShardReplacesEveryArrayAndDeletesTheOldBackupAndTheLaterArrays() {
    fixture.storeRecords(0, 300, 1);
    backup.advanceMillis(1000);
    backup.delayBackupPuts(600_000);
    backup.fetchFor(5000);
    long nextCounter = fixture.shard.getDirectory().getNextExtentCounter();
    Set<Label> oldExtents = new HashSet<>();
    backup.listNodes(0).forEach(node -> oldExtents.addAll(node.listExtents()));
    backup.delayBackupPuts(0);

    assertThat(backup.recover().state().directory().getNextExtentCounter())
        .isGreaterThan(nextCounter);
    backup.startRecoveredShard();
    backup.advanceMillis(60_000);
    backup
        .listNodes(0)
        .forEach(node -> assertThat(node.listExtents()).doesNotContainAnyElementsOf(oldExtents));
    fixture.checkAllRecords();
  }

  @Test
  void recoveryCountAndTermRiseWithEachRecoveredHistory() {
    fixture.restartFromCheckpoint();
    fixture.storeRecords(0, 1, 1);
    assertThat(backup.recover().backup().recoveryCount()).isZero();
    assertThat(backup.recover().backup().lastTerm()).isEqualTo(2);
    backup.startRecoveredShard();
    fixture.storeRecords(0, 1, 2);
    assertThat(backup.recover().backup().recoveryCount()).isEqualTo(1);
  }

  @Test
  void oneDeadAndOneForgingNodeOfEachProviderAreMasked() {
    fixture.storeRecords(0, 300, 1);
    deleteRecord(0);
    for (int provider = 0; provider < 4; provider++) {
      List<MemoryNode> holders = backup.listHolders(provider);
      holders.get(0).setForgedItems(_ -> true);
      holders.get(1).setLink(Link.REFUSING);
    }
    RecoveredShard recovered = backup.recover();
    assertThat(recovered.backup().damage()).isEmpty();
    assertThat(recovered.state().directory().getRecordCount()).isEqualTo(299);
  }

  @Test
  void silentQuorumIsReportedAndASilentProviderStopsTheRecovery() {
    fixture.storeRecords(0, 10, 1);
    backup.listHolders(3).subList(0, 2).forEach(node -> node.setLink(Link.REFUSING));
    assertThat(backup.recover().backup().damage())
        .singleElement()
        .asString()
        .contains("do not answer");
    backup.listNodes(3).forEach(node -> node.setLink(Link.REFUSING));
    assertThatThrownBy(backup::recover).hasMessageContaining("no node of provider 3 answers");
  }

  @ParameterizedTest(name = "provider {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void rollbackOfOneProviderNeverUndoesADeleteUnnoticed(int provider) {
    fixture.storeRecords(0, 8, 1);
    int reportCount = 0;
    for (int id = 0; id < 8; id++) {
      Set<Label> earlierItems = new HashSet<>();
      backup.listNodes(provider).forEach(node -> earlierItems.addAll(node.listItems()));
      deleteRecord(id);
      backup.listNodes(provider).forEach(n -> n.setMissingItems(l -> !earlierItems.contains(l)));

      RecoveredShard recovered = backup.recover();
      boolean isUndone = recovered.state().directory().findRecord(computeTag(id)) != null;
      assertThat(isUndone && recovered.backup().damage().isEmpty()).isFalse();
      reportCount += isUndone ? 1 : 0;
      backup.listNodes(provider).forEach(node -> node.setMissingItems(_ -> false));
      fixture.restartFromCheckpoint();
      fixture.execute(createFetch(0));
      backup.advanceMillis(200 + 50 * id);
    }
    assertThat(reportCount).isPositive();
  }

  @Test
  void lostFullBackupOfAnIdleShardIsReported() {
    fixture.storeRecords(0, 8, 1);
    backup.advanceMillis(12_000);
    fixture.restartFromCheckpoint();
    backup.advanceMillis(12_000);
    Set<Label> fullBackups = backup.listExtents(2, Kind.FULL_BACKUP);
    backup.listHolders(2).forEach(node -> backup.loseExtents(node, fullBackups));
    assertThat(backup.recover().backup().damage())
        .singleElement()
        .asString()
        .contains("unreadable");
  }

  @Test
  void outdatedOrForeignKeyringIsReported() {
    Keyring outdated = fixture.keyring;
    fixture.keyring = outdated.addGeneration(new SecureRandom());
    fixture.storeRecords(0, 8, 1);
    deleteRecord(0);
    fixture.shard.stopLeading();
    fixture.keyring = outdated;
    assertThat(backup.recover().backup().damage())
        .anyMatch(text -> text.contains("generations [2]"));

    fixture.keyring = Keyring.generate(new SecureRandom());
    assertThat(backup.recover().backup().backupTime()).isNull();
    assertThat(backup.recover().backup().damage()).singleElement().asString().contains("no backup");
  }

  @Test
  void shardWhoseBackupIsGivenUpStartsEmpty() {
    fixture.storeRecords(0, 8, 1);
    fixture.shard.stopLeading();
    for (Kind kind : List.of(Kind.FULL_BACKUP, Kind.PADS)) {
      Set<Label> extents = backup.listExtents(2, kind);
      backup.listHolders(2).forEach(node -> backup.loseExtents(node, extents));
    }
    RecoveredShard recovered = backup.recover();
    assertThat(recovered.backup().backupTime()).isNull();
    fixture.restoreCheckpoint(BackupFixture.serialize(recovered));
    backup.advanceMillis(10_000);
    fixture.expectedBodies.clear();
    fixture.storeRecords(20, 3, 1);
    fixture.checkAllRecords();
  }

  @Test
  void inventedExtentsChangeNeitherARecoveryNorALeadersCheck() {
    fixture.storeRecords(0, 8, 1);
    backup.advanceMillis(200);
    long[] words = {
      1L << 50,
      ArrayLabels.packIndex(7, ArrayLabels.BACKUP_INDEX),
      1L << 50,
      ArrayLabels.packIndex(1L << 38, ArrayLabels.BACKUP_INDEX),
      7,
      ArrayLabels.packIndex(1L << 39, ArrayLabels.EXTENT_INDEX)
    };
    new ArrayLabels(fixture.keyring, 0, 0).encodeIds(words);
    for (MemoryNode node : backup.listNodes(0)) {
      node.setResponseFilter(
          (_, response) -> {
            if (!(response instanceof Response.Extents listing)) {
              return response;
            }
            var summaries = new ArrayList<>(listing.extents());
            for (int index = 0; index < words.length; index += 2) {
              summaries.add(
                  new Response.ExtentSummary(new Label(words[index], words[index + 1]), 9, 0));
            }
            return new Response.Extents(listing.state(), summaries);
          });
    }
    backup.startRecoveredShard();
    assertThat(fixture.shard.getDirectory().getNextExtentCounter()).isLessThan(10_000);
    fixture.checkAllRecords();
  }

  /** Returns a checkpoint that lacks one delete, and no extent. */
  private byte[] captureCheckpointBeforeADelete() {
    fixture.storeRecords(0, 8, 1);
    backup.advanceMillis(200);
    long nextCounter = fixture.shard.getDirectory().getNextExtentCounter();
    byte[] checkpoint = fixture.captureCheckpoint();
    deleteRecord(0);
    fixture.shard.stopLeading();
    assertThat(fixture.shard.getDirectory().getNextExtentCounter()).isEqualTo(nextCounter);
    return checkpoint;
  }

  @Test
  void directoryThatLacksOnlyADeleteIsRefusedEvenOnceItsPositionIsHigher() {
    byte[] outdated = captureCheckpointBeforeADelete();
    fixture.providers.setLatency((_, _) -> 1_000_000_000);
    fixture.restoreCheckpoint(outdated);
    for (int leader = 0; leader < 100; leader++) {
      backup.advanceMillis(5);
      fixture.restartFromCheckpoint();
    }
    fixture.providers.setLatency((_, _) -> 1_000_000);
    fixture.restartFromCheckpoint();
    assertThat(backup.countPutsWithin(10_000)).isZero();
    assertThat(fixture.execute(createFetch(0))).isEqualTo(RECOVERY_REQUIRED);

    backup.startRecoveredShard();
    assertThat(fixture.execute(createFetch(0))).isInstanceOf(Outcome.NotFound.class);
  }

  /**
   * A full backup that ends before the first pads has its marker in a segment that starts later.
   */
  @Test
  void directoryThatLacksOnlyADeleteIsRefusedAlthoughSegmentsWereOpenedOutOfOrder() {
    fixture.storeRecords(0, 8, 1);
    backup.advanceMillis(12_000);
    fixture.providers.setLatency(
        (node, request) ->
            MemoryProviders.getDefaultLatencyNanos(request)
                + (backup.findKind(node.provider(), request) == Kind.PADS ? 20_000_000 : 0)
                + (BackupFixture.isMarker(request) ? 100_000_000 : 0));
    fixture.restartFromCheckpoint();
    backup.advanceMillis(300);
    fixture.providers.setLatency((_, request) -> MemoryProviders.getDefaultLatencyNanos(request));
    fixture.execute(createFetch(0));
    backup.advanceMillis(300);
    byte[] outdated = fixture.captureCheckpoint();
    deleteRecord(0);
    fixture.restoreCheckpoint(outdated);
    backup.advanceMillis(1000);

    assertThat(fixture.execute(createFetch(0))).isEqualTo(RECOVERY_REQUIRED);
  }

  @Test
  void oneNodeShowsThatTheDirectoryIsOutdated() {
    byte[] outdated = captureCheckpointBeforeADelete();
    MemoryNode witness = backup.listHolders(1).getFirst();
    for (int provider = 0; provider < 4; provider++) {
      backup.listNodes(provider).stream()
          .filter(node -> !node.equals(witness))
          .forEach(node -> node.setMissingItems(_ -> true));
    }
    fixture.restoreCheckpoint(outdated);
    backup.advanceMillis(1000);
    assertThat(fixture.execute(createFetch(0))).isEqualTo(RECOVERY_REQUIRED);
  }

  @Test
  void restartedGroupWaitsWhileTheHoldersAtTwoProvidersAreSilent() {
    byte[] outdated = captureCheckpointBeforeADelete();
    for (int provider = 0; provider < 4; provider++) {
      for (MemoryNode node : backup.listHolders(provider)) {
        node.setLink(provider < 2 ? Link.SILENT : Link.UP);
        node.setMissingItems(_ -> true);
      }
    }
    fixture.startTerm = Long.MAX_VALUE;
    fixture.restoreCheckpoint(outdated);
    backup.advanceMillis(10_000);
    assertThat(fixture.execute(createFetch(99)))
        .isEqualTo(new Outcome.Refused(RefusalCause.PROVIDER_UNAVAILABLE));
  }

  @Test
  void plainChangeOfLeaderDoesNotWaitForSilentHolders() {
    fixture.storeRecords(0, 8, 1);
    backup.advanceMillis(1000);
    for (int provider = 0; provider < 4; provider++) {
      backup.listHolders(provider).subList(0, 2).forEach(node -> node.setLink(Link.SILENT));
    }
    fixture.restartFromCheckpoint();
    assertThat(fixture.execute(createFetch(99))).isInstanceOf(Outcome.NotFound.class);
  }

  @Test
  void restoredStateIsRefusedIfTheOldGroupHasServedSince() {
    fixture.storeRecords(0, 8, 1);
    backup.advanceMillis(1000);
    byte[] abandoned = BackupFixture.serialize(backup.recover());
    fixture.restartFromCheckpoint();
    deleteRecord(0);

    fixture.restoreCheckpoint(abandoned);
    backup.advanceMillis(1000);
    assertThat(fixture.execute(createFetch(0))).isEqualTo(RECOVERY_REQUIRED);
  }

  @Test
  void restoredStateIsRefusedIfItHasServedBefore() {
    fixture.storeRecords(0, 8, 1);
    backup.advanceMillis(1000);
    byte[] restored = BackupFixture.serialize(backup.recover());
    fixture.restoreCheckpoint(restored);
    deleteRecord(0);

    fixture.restoreCheckpoint(restored);
    backup.advanceMillis(1000);
    assertThat(fixture.execute(createFetch(0))).isEqualTo(RECOVERY_REQUIRED);
  }
}
