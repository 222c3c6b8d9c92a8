package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardStatus.LeaderStatus;
import com.vadelma.vault.shard.api.ShardStatus.NodeStatus;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.backup.BackupRestorer.RestoredShard;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  private static final int RECORD_COUNT = 60;

  private record Write(String body, long acknowledgedNanos) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void recoveryKeepsEveryDeleteAndEveryStoreOlderThanASecond(long seed) throws Exception {
    var random = new Random(seed);
    var shard = new ShardFixture(seed);
    // For each record, the values that a recovery may give: the last old or deleted one, and later.
    Map<Integer, List<Write>> histories = new HashMap<>();
    for (int recovery = 0; recovery < 4; recovery++) {
      shard.runFor(Duration.ofMillis(500));
      for (int step = random.nextInt(600); step >= 0; step--) {
        int id = random.nextInt(RECORD_COUNT);
        int choice = random.nextInt(200);
        if (choice == 0) {
          shard.startReplica(shard.replica.captureCheckpoint());
        } else if (choice < 20) {
          assertThat(shard.deleteRecord(id)).isInstanceOf(Outcome.Deleted.class);
          histories.remove(id);
        } else {
          String body = recovery + "/" + step + " ".repeat(random.nextInt(900));
          assertThat(shard.storeRecord(id, body)).isInstanceOf(Outcome.Stored.class);
          histories
              .computeIfAbsent(id, _ -> new ArrayList<>(List.of(new Write(null, 0))))
              .add(new Write(body, shard.nanoTime()));
        }
      }
      long limitNanos = shard.nanoTime() - Duration.ofSeconds(1).toNanos();

      recoverShard(shard);

      for (int id = 0; id < RECORD_COUNT; id++) {
        List<Write> history = histories.getOrDefault(id, List.of(new Write(null, 0)));
        int oldCount =
            (int)
                history.stream()
                    .filter(write -> write.acknowledgedNanos() <= Math.max(0, limitNanos))
                    .count();
        String body = shard.fetchRecord(id);
        assertThat(history.subList(oldCount - 1, history.size()))
            .extracting(Write::body)
            .contains(body);
        histories.put(id, new ArrayList<>(List.of(new Write(body, 0))));
      }
    }
  }

  @Test
  void backupShowsTheNumberOfEarlierRecoveries() throws Exception {
    ShardFixture shard = createLoadedShard();
    for (int recoveryCount = 0; recoveryCount < 3; recoveryCount++) {
      assertThat(shard.restoreShard().recoveryCount()).isEqualTo(recoveryCount);
      recoverShard(shard);
      shard.runFor(Duration.ofSeconds(1));
    }
  }

  /** A recovery prefetches 33 batches of the largest size that it has seen. */
  @Test
  void segmentWithAFullBatchIsRecovered() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.startReplica(shard.replica.captureCheckpoint());
    shard.deleteRecord(RECORD_COUNT);
    var random = new Random(1);
    for (int count = 0; count < 500; count++) {
      var precondition =
          new Precondition(
              random.longs(Precondition.MAX_VERSIONS).toArray(),
              random.longs(Precondition.MAX_VERSIONS).toArray());
      shard.replica.submit(new Operation.Delete(shard.toTag(0), precondition, null), _ -> {});
    }
    for (int count = 0; count < 33; count++) {
      shard.deleteRecord(RECORD_COUNT);
    }

    assertAllRecordsRecover(shard);
  }

  @Test
  void emptyDirectoryRefusesAndLeavesTheBackupAlone() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.startReplica(null);
    shard.runFor(Duration.ofSeconds(10));
    assertThat(shard.storeRecord(0, "new"))
        .isEqualTo(new Outcome.Refused(Outcome.RefusalCause.RECOVERY_REQUIRED));

    assertAllRecordsRecover(shard);
  }

  @Test
  void deletesAndLateStoresAreNotAcknowledgedWithoutABackup() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.isWriteDropped = _ -> true;

    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Unknown.class);
    assertThat(shard.storeRecord(1, "late")).isNotInstanceOf(Outcome.Stored.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void deletesUseFallbackBatchesWhilePadsLastAndAreThenRefused(int provider) throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.hangingProvider = provider;
    var outcomes = new ArrayList<Outcome>();
    for (int id = 0; id < RECORD_COUNT; id++) {
      outcomes.add(shard.deleteRecord(id));
      shard.runFor(Duration.ofMillis(200));
    }
    assertThat(outcomes)
        .extracting(Object::getClass)
        .map(Class::getSimpleName)
        .containsOnly("Deleted", "Refused");

    shard.hangingProvider = -1;
    recoverShard(shard);
    for (int id = 0; id < RECORD_COUNT; id++) {
      assertThat(shard.fetchRecord(id))
          .isEqualTo(outcomes.get(id) instanceof Outcome.Deleted ? null : "body " + id);
    }
  }

  @Test
  void deleteIsAcknowledgedIfAProviderStopsDuringItsSlowCommit() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.commitLatencyNanos = Duration.ofMillis(500).toNanos();
    var outcomes = new ArrayList<Outcome>();
    shard.replica.submit(
        new Operation.Delete(shard.toTag(0), Precondition.NONE, null), outcomes::add);
    // The delete is proposed after its barrier, which takes one commit.
    shard.runFor(Duration.ofMillis(540));
    shard.stoppedNodes.addAll(shard.members.subList(0, 3));
    shard.runFor(Duration.ofSeconds(5));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Deleted.class);
    shard.stoppedNodes.clear();
    assertThat(shard.restoreShard().recordCount()).isEqualTo(RECORD_COUNT - 1);
  }

  @Test
  void lostFallbackBatchBeforeAnotherIsReported() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.hangingProvider = 0;
    for (int id = 0; id < 10; id++) {
      shard.deleteRecord(id);
      shard.runFor(Duration.ofMillis(200));
    }
    assertThat(shard.restoreShard().damage()).isEmpty();

    for (StorageMember node : shard.members.subList(3, 6)) {
      shard
          .listBackups(node)
          .forEach(
              (name, shares) -> shares.keySet().removeIf(_ -> name.kind() == Kind.FALLBACK_BATCH));
    }
    assertThat(shard.restoreShard().damage()).singleElement().asString().contains("unreadable");
  }

  @ParameterizedTest
  @CsvSource({"0, -1", "1, -1", "2, -1", "3, -1", "1, 0", "2, 0", "3, 0"})
  void providerRollbackKeepsTheLastDeleteOrIsReported(int provider, int hangingProvider)
      throws Exception {
    ShardFixture shard = createLoadedShard();
    Map<StorageMember, Map<Label, Map<Label, byte[]>>> oldDisks = new HashMap<>();
    for (StorageMember node : shard.members.subList(3 * provider, 3 * provider + 3)) {
      oldDisks.put(node, new HashMap<>(shard.disks.get(node)));
      oldDisks.get(node).replaceAll((_, shares) -> new HashMap<>(shares));
    }
    shard.hangingProvider = hangingProvider;
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    assertThat(shard.restoreShard().damage()).isEmpty();

    shard.disks.putAll(oldDisks);

    RestoredShard restored = shard.restoreShard();
    assertThat(restored.damage().isEmpty()).isEqualTo(restored.recordCount() == RECORD_COUNT - 1);
  }

  @Test
  void tornFallbackBatchIsNotDamageWhileAnotherNodeIsSilent() throws Exception {
    ShardFixture shard = createLoadedShard();
    addFallbackShare(shard, shard.keyring, 1);
    shard.stoppedNodes.add(shard.members.get(1));

    assertThat(shard.restoreShard().damage()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void fallbackBatchUnderAnUnknownKeyIsDamageWhileAnotherNodeIsSilent(int pageIndex)
      throws Exception {
    ShardFixture shard = createLoadedShard();
    addFallbackShare(shard, shard.keyring.addGeneration(shard.random), pageIndex);
    shard.stoppedNodes.add(shard.members.get(1));

    assertThat(shard.restoreShard().damage()).singleElement().asString().contains("under a key");
  }

  /** Gives the first node a fallback batch that has only the share of {@code pageIndex}. */
  private static void addFallbackShare(ShardFixture shard, Keyring keyring, int pageIndex) {
    StorageMember node = shard.members.getFirst();
    long position =
        shard.listBackups(node).keySet().stream()
            .mapToLong(BackupName::position)
            .max()
            .orElseThrow();
    var name = new BackupName(0, 1, position, Kind.FALLBACK_BATCH);
    int pageBytes = ShardFixture.SETTINGS.pageBytes();
    Label shareLabel =
        new BackupFormat(keyring, name, keyring.getNewestGeneration(), pageBytes)
            .computeLabel(node.provider(), BackupFormat.toPageId(0, pageIndex));
    Label extentLabel =
        new ShardKeys(0, () -> keyring).computeExtentLabel(node.provider(), name.toItemId());
    shard.disks.get(node).put(extentLabel, Map.of(shareLabel, new byte[pageBytes]));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedFullBackupsAreDeletedBeforeAnotherCompletes(boolean isNewLeader) throws Exception {
    ShardFixture shard = createLoadedShard();
    var keys = new ShardKeys(0, () -> shard.keyring);
    var failedBackups = new ArrayList<ItemId>();
    shard.isReplyDropped =
        (node, put) -> {
          ItemId id = keys.decodeExtentLabel(node.provider(), put.extent());
          return node.provider() == 1
              && id.kind() == ItemId.KIND_BACKUP
              && BackupName.fromItemId(id).isFullBackup()
              && failedBackups.add(id);
        };
    if (isNewLeader) {
      shard.startReplica(shard.replica.captureCheckpoint());
    }
    for (int count = 0; count < 400; count++) {
      shard.storeRecord(0, "body 0");
      shard.runFor(Duration.ofMillis(100));
    }
    BackupName firstFailure = BackupName.fromItemId(failedBackups.getFirst());
    shard.runFor(Duration.ofSeconds(60));

    assertThat(shard.listBackups(shard.members.getFirst()).keySet()).doesNotContain(firstFailure);
    shard.isReplyDropped = (_, _) -> false;
    assertAllRecordsRecover(shard);
  }

  @Test
  void newLeaderAcknowledgesDeletesBeforeItsFullBackupExists() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.storeRecord(RECORD_COUNT, "not backed up by the old leader");
    shard.isWriteDropped = BackupName::isFullBackup;
    shard.startReplica(shard.replica.captureCheckpoint());

    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);

    shard.isWriteDropped = _ -> false;
    recoverShard(shard);
    assertThat(shard.fetchRecord(0)).isNull();
    assertThat(shard.fetchRecord(RECORD_COUNT)).isNotNull();
  }

  @Test
  void deletesAndFetchesCauseTheSameBackupWrites() throws Exception {
    List<Long> afterDeletes =
        recordBackupPeriods(tag -> new Operation.Delete(tag, Precondition.NONE, null));
    List<Long> afterFetches =
        recordBackupPeriods(tag -> new Operation.Fetch(tag, Precondition.NONE, true));

    // Each operation causes a batch, and the empty batch that proves it.
    assertThat(afterDeletes).hasSize(20).isEqualTo(afterFetches);
  }

  @Test
  void oldBackupsLeaveAnIdleShardWithinTheErasureDeadline() throws Exception {
    ShardFixture shard = createLoadedShard();
    StorageMember node = shard.members.getFirst();
    Set<BackupName> old = shard.listBackups(node).keySet();

    shard.runFor(Duration.ofSeconds(ShardFixture.SETTINGS.erasureDeadlineSeconds() / 3));

    assertThat(shard.listBackups(node).keySet())
        .doesNotContainAnyElementsOf(old)
        .extracting(BackupName::kind)
        .containsExactlyInAnyOrder(
            Kind.FULL_BACKUP, Kind.SEGMENT, Kind.FALLBACK_PADS, Kind.FALLBACK_PADS);
    assertAllRecordsRecover(shard);
  }

  @Test
  void backupFollowsAKeyRotation() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.keyring = shard.keyring.addGeneration(shard.random);
    shard.runFor(Duration.ofSeconds(60));
    var status = shard.replica.getStatus();
    shard.runFor(Duration.ofMillis(1));
    assertThat(status.join().oldestKeyGeneration()).isEqualTo(2);
    shard.keyring = shard.keyring.retireGenerationsBefore(2);

    assertAllRecordsRecover(shard);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 100, 300, 600, 1000, 2000, 4000, 8000, 60_000})
  void outdatedKeyringRestoresADeleteOrReportsDamage(int millisAfterRotation) throws Exception {
    ShardFixture shard = createLoadedShard();
    Keyring saved = shard.keyring;
    shard.keyring = saved.addGeneration(shard.random);
    shard.runFor(Duration.ofMillis(millisAfterRotation));
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    shard.keyring = saved;

    RestoredShard restored = shard.restoreShard();

    shard.startReplica(restored.checkpoint());
    if (restored.damage().isEmpty()) {
      assertThat(shard.fetchRecord(0)).isNull();
      assertThat(shard.fetchRecord(1)).isEqualTo("body 1");
    } else {
      assertThat(restored.damage()).anyMatch(damage -> damage.contains("the keyring"));
      shard.runFor(Duration.ofSeconds(1));
      assertThat(shard.storeRecord(0, "accepted damage")).isInstanceOf(Outcome.Stored.class);
    }
  }

  @Test
  void membershipThatLacksANodeWithExtentsIsRefused() throws Exception {
    ShardFixture shard = createLoadedShard();
    var outdated = new Membership(1, List.of(), shard.members.subList(0, shard.members.size() - 1));
    assertThatIOException()
        .isThrownBy(() -> shard.restoreShard(outdated))
        .withMessageContaining("node of provider 3 that membership.json (version 1) lacks");
  }

  @Test
  void keyringOfAnotherClusterIsReported() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.keyring = Keyring.generate(shard.random);
    // The fixture ignores owners. A real node lists nothing for the owners of another keyring.
    shard.disks.values().forEach(Map::clear);

    assertThat(shard.restoreShard().damage()).singleElement().asString().contains("the keyring");
  }

  @Test
  void garbageUnderARetiredKeyIsNoDamage() throws Exception {
    ShardFixture shard = createLoadedShard();
    StorageMember node = shard.members.getFirst();
    var oldExtents = new HashMap<>(shard.disks.get(node));
    shard.keyring = shard.keyring.addGeneration(shard.random);
    shard.runFor(Duration.ofSeconds(60));
    shard.keyring = shard.keyring.retireGenerationsBefore(2);
    shard.disks.get(node).putAll(oldExtents);

    assertAllRecordsRecover(shard);
  }

  @Test
  void lostCopyIsRewritten() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.listBackups(shard.members.get(0)).values().forEach(Map::clear);
    shard.runFor(Duration.ofSeconds(10));
    shard.listBackups(shard.members.get(1)).values().forEach(Map::clear);
    shard.listBackups(shard.members.get(2)).values().forEach(Map::clear);

    assertAllRecordsRecover(shard);
  }

  @Test
  void oneStoppedNodeAndForgedSharesAreMasked() throws Exception {
    ShardFixture shard = createLoadedShard();
    shard.stoppedNodes.add(shard.members.get(0));
    shard
        .listBackups(shard.members.get(3))
        .values()
        .forEach(shares -> shares.values().forEach(share -> share[7] ^= 1));

    assertAllRecordsRecover(shard);
  }

  @Test
  void lostAndRepairedNodeDoesNotCountAsDown() throws Exception {
    ShardFixture shard = createLoadedShard();
    var spare = new StorageMember(13, "n12", 0, "o0", StorageKind.NATIVE, "m12", "", 0, false);
    shard.members.add(spare);
    shard.disks.put(spare, new HashMap<>());
    shard.stoppedNodes.add(shard.members.get(0));
    shard.startReplica(shard.replica.captureCheckpoint());
    shard.runFor(Duration.ofSeconds(5));
    // The fixture's nodes cannot repair, so a key rotation moves the extents.
    shard.keyring = shard.keyring.addGeneration(shard.random);
    shard.runFor(Duration.ofSeconds(120));

    shard.stoppedNodes.add(shard.members.get(1));

    assertAllRecordsRecover(shard);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 30", "60, 400"})
  void secondHistoryOfAnEmptyDirectoryIsReportedAndSkipped(int recordCount, int deleteCount)
      throws Exception {
    var shard = new ShardFixture(0);
    for (int id = 0; id < recordCount; id++) {
      shard.storeRecord(id, "body");
    }
    shard.runFor(Duration.ofSeconds(5));
    var originalDisks = new HashMap<>(shard.disks);
    shard.disks.replaceAll((_, _) -> new HashMap<>());
    shard.startReplica(null);
    for (int count = 0; count < deleteCount; count++) {
      shard.deleteRecord(RECORD_COUNT);
    }
    originalDisks.forEach((node, extents) -> shard.disks.get(node).putAll(extents));

    RestoredShard restored = shard.restoreShard();

    assertThat(restored.damage()).anyMatch(damage -> damage.contains("second history"));
    shard.startReplica(restored.checkpoint());
    shard.runFor(Duration.ofSeconds(20));
    recoverShard(shard);
    for (int id = 0; id < recordCount; id++) {
      assertThat(shard.fetchRecord(id)).isEqualTo("body");
    }
  }

  @Test
  void unreadableOrUnreachableBackupIsReported() throws Exception {
    ShardFixture shard = createLoadedShard();
    List<StorageMember> provider = shard.members.subList(0, 3);
    shard.stoppedNodes.addAll(provider);
    assertThatIOException().isThrownBy(shard::restoreShard).withMessageContaining("provider 0");
    shard.stoppedNodes.remove(provider.getFirst());
    assertThat(shard.restoreShard().damage()).singleElement().asString().contains("[n1, n2]");
    shard.stoppedNodes.clear();

    provider.forEach(
        node ->
            shard
                .listBackups(node)
                .forEach((name, shares) -> shares.keySet().removeIf(_ -> !name.isFullBackup())));
    assertThat(shard.restoreShard().damage()).singleElement().asString().contains("but continues");

    provider.forEach(node -> shard.listBackups(node).values().forEach(Map::clear));
    assertThat(shard.restoreShard().damage()).isNotEmpty();
  }

  /** Returns the 50 ms periods in which the backup is written, with an operation every 200 ms. */
  private static List<Long> recordBackupPeriods(Function<RecordTag, Operation> operations)
      throws Exception {
    ShardFixture shard = createLoadedShard();
    long startNanos = shard.nanoTime();
    shard.logWriteNanos.clear();
    for (int id = 0; id < 10; id++) {
      Operation operation = operations.apply(shard.toTag(id));
      shard.schedule(
          Duration.ofMillis(20 + 200L * id).toNanos(),
          () -> shard.replica.submit(operation, _ -> {}));
    }
    shard.runFor(Duration.ofSeconds(3));
    return shard.logWriteNanos.stream()
        .map(nanos -> Math.round((nanos - startNanos) / 50e6))
        .toList();
  }

  /**
   * With seed 79, a put has just been dropped when the second count is due. With seed 44, 20 s of
   * failed full backups without a request would spend the {@code IdleWriteBudget}.
   */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "79, false", "44, true"})
  void statusCountsALostBackupCopyUntilTheNextFullBackup(long seed, boolean replacesLeader)
      throws Exception {
    ShardFixture shard = createLoadedShard(seed);
    shard.isWriteDropped = BackupName::isFullBackup;
    if (replacesLeader) {
      shard.startReplica(shard.replica.captureCheckpoint());
    }
    assertThat(countSettledBacklog(shard)).isZero();
    // Restores the budget. No request follows, so the idle shard must find and replace the copy.
    shard.replica.submit(new Operation.Fetch(shard.toTag(0), Precondition.NONE, false), _ -> {});
    shard.runFor(Duration.ofSeconds(2));

    shard.listBackups(shard.members.getFirst()).entrySet().stream()
        .filter(extent -> extent.getKey().isFullBackup())
        .forEach(extent -> extent.getValue().clear());
    assertThat(countSettledBacklog(shard)).isOne();

    shard.isWriteDropped = _ -> false;
    assertThat(countSettledBacklog(shard)).isZero();
  }

  /** A dropped put makes its node unreachable until it replies, and its copies do not count. */
  private static int countSettledBacklog(ShardFixture shard) {
    shard.runFor(Duration.ofSeconds(10));
    long deadlineNanos = shard.nanoTime() + Duration.ofSeconds(1).toNanos();
    while (shard.nanoTime() < deadlineNanos) {
      var status = shard.replica.getStatus();
      shard.runFor(Duration.ofMillis(1));
      LeaderStatus leader = status.join().leader();
      if (leader.nodes().stream().allMatch(NodeStatus::reachable)) {
        return leader.backupBacklogExtents();
      }
    }
    throw new AssertionError("no status within 1 s showed every node as reachable");
  }

  private static ShardFixture createLoadedShard() throws Exception {
    return createLoadedShard(0);
  }

  private static ShardFixture createLoadedShard(long seed) throws Exception {
    var shard = new ShardFixture(seed);
    for (int id = 0; id < RECORD_COUNT; id++) {
      assertThat(shard.storeRecord(id, "body " + id)).isInstanceOf(Outcome.Stored.class);
    }
    shard.runFor(Duration.ofSeconds(5));
    return shard;
  }

  private static void recoverShard(ShardFixture shard) throws Exception {
    RestoredShard restored = shard.restoreShard();
    assertThat(restored.damage()).isEmpty();
    shard.startReplica(restored.checkpoint());
  }

  private static void assertAllRecordsRecover(ShardFixture shard) throws Exception {
    recoverShard(shard);
    for (int id = 0; id < RECORD_COUNT; id++) {
      assertThat(shard.fetchRecord(id)).isEqualTo("body " + id);
    }
  }
}
