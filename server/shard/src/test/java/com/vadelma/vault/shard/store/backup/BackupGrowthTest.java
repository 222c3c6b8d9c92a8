package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Provider 1 keeps failing one kind of backup extent, which the other providers store. */
class BackupGrowthTest {
  private ShardFixture shard;

  @BeforeEach
  void storeRecords() throws Exception {
    shard = new ShardFixture(1);
    for (int id = 0; id < 30; id++) {
      shard.storeRecord(id, "body");
    }
    shard.runFor(Duration.ofSeconds(10));
  }

  @Test
  void logStopsGrowingWhileFullBackupsFail() throws Exception {
    failExtents(Kind.FULL_BACKUP);
    fetchFor(Duration.ofSeconds(300));
    int pageCount = countPages(Kind.SEGMENT);

    fetchFor(Duration.ofSeconds(60));

    assertThat(countPages(Kind.SEGMENT)).isEqualTo(pageCount);
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Refused.class);
    assertOnlyWritesAreReportedAsRefused();

    shard.startReplica(shard.replica.captureCheckpoint());
    fetchFor(Duration.ofSeconds(60));
    assertThat(countPages(Kind.SEGMENT) - pageCount).as("pages of the next leader").isLessThan(512);
    assertOnlyWritesAreReportedAsRefused();

    assertShardRecovers();
    assertThat(getLeaderStatus().writeFaults().backupBlocked()).isFalse();
  }

  @Test
  @ExpectedFailure(issue = "N-backup-growth", message = "log pages after further changes of leader")
  void changesOfLeaderAddNoLogBeyondTheLimit() throws Exception {
    blockBackup();
    int pageCount = countPages(Kind.SEGMENT);

    for (int count = 0; count < 3; count++) {
      shard.startReplica(shard.replica.captureCheckpoint());
      fetchFor(Duration.ofSeconds(5));
    }

    assertThat(countPages(Kind.SEGMENT))
        .as("log pages after further changes of leader")
        .isLessThanOrEqualTo(pageCount);
  }

  /** {@code erased_before} needs every node to list no backup up to a sampled position. */
  @Test
  void blockedBackupThatHasADeletedTagIsListedAtOrBeforeTheReportedPosition() {
    failExtents(Kind.FULL_BACKUP);
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    long sampledPosition = getLeaderStatus().backupPosition();

    blockBackup();

    assertThat(getLeaderStatus().backupPosition()).isGreaterThanOrEqualTo(sampledPosition);
    for (var node : shard.members) {
      assertThat(shard.listBackups(node).keySet())
          .anyMatch(name -> name.isFullBackup() && name.position() <= sampledPosition);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockedBackupKeepsItsKeyGeneration(boolean isRotatedFirst) throws Exception {
    if (!isRotatedFirst) {
      blockBackup();
    }
    shard.keyring = shard.keyring.addGeneration(shard.random);
    blockBackup();
    fetchFor(Duration.ofSeconds(30));
    assertThat(getStatus().oldestKeyGeneration()).isOne();

    shard.startReplica(shard.replica.captureCheckpoint());
    blockBackup();
    assertThat(getStatus().oldestKeyGeneration()).as("generation at the next leader").isOne();

    assertShardRecovers();
    fetchFor(Duration.ofSeconds(30));
    assertThat(getStatus().oldestKeyGeneration()).as("generation after a full backup").isEqualTo(2);
  }

  private void blockBackup() {
    failExtents(Kind.FULL_BACKUP);
    int seconds = 0;
    do {
      assertThat(seconds++).as("seconds until the backup is blocked").isLessThan(600);
      fetchFor(Duration.ofSeconds(1));
    } while (!getLeaderStatus().writeFaults().backupBlocked());
  }

  private void assertOnlyWritesAreReportedAsRefused() {
    var outcome = new CompletableFuture<Outcome>();
    shard.replica.submit(
        new Operation.Fetch(shard.toTag(1), Precondition.NONE, false), outcome::complete);
    shard.runFor(Duration.ofSeconds(1));
    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Found.class);
    assertThat(getLeaderStatus().servesFetches()).as("servesFetches").isTrue();
    assertThat(getLeaderStatus().writeFaults().backupBlocked()).as("backupBlocked").isTrue();
    assertThat(getLeaderStatus().backupBacklogExtents()).isPositive();
  }

  private ShardStatus.LeaderStatus getLeaderStatus() {
    return getStatus().leader();
  }

  private ShardStatus getStatus() {
    var status = shard.replica.getStatus();
    shard.runFor(Duration.ofMillis(1));
    return status.join();
  }

  @ParameterizedTest
  @CsvSource({"FULL_BACKUP, 16", "FALLBACK_PADS, 8"})
  void earlierLeadersLeaveABoundedNumberOfExtents(Kind kind, int limit) throws Exception {
    failExtents(Kind.FULL_BACKUP);
    for (int count = 0; count < 30; count++) {
      shard.startReplica(shard.replica.captureCheckpoint());
      fetchFor(Duration.ofMillis(200));
    }
    fetchFor(Duration.ofSeconds(15));

    assertThat(listExtents(kind)).hasSizeLessThan(limit);
    assertThat(shard.restoreShard().damage()).isEmpty();
    assertShardRecovers();
  }

  @Test
  void failedSegmentsAreDeleted() throws Exception {
    failExtents(Kind.SEGMENT);
    fetchFor(Duration.ofSeconds(60));
    List<BackupName> segments = listExtents(Kind.SEGMENT);

    fetchFor(Duration.ofSeconds(60));

    assertThat(listExtents(Kind.SEGMENT)).filteredOn(segments::contains).hasSizeLessThan(4);
    assertShardRecovers();
  }

  private void failExtents(Kind kind) {
    var keys = new ShardKeys(0, () -> shard.keyring);
    shard.isReplyDropped =
        (node, put) -> {
          ItemId id = keys.decodeExtentLabel(node.provider(), put.extent());
          return node.provider() == 1
              && id.kind() == ItemId.KIND_BACKUP
              && BackupName.fromItemId(id).kind() == kind;
        };
  }

  private void fetchFor(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 50) {
      shard.replica.submit(new Operation.Fetch(shard.toTag(-1), Precondition.NONE, false), _ -> {});
      shard.runFor(Duration.ofMillis(50));
    }
  }

  private List<BackupName> listExtents(Kind kind) {
    return shard.listBackups(shard.members.getFirst()).keySet().stream()
        .filter(name -> name.kind() == kind)
        .toList();
  }

  private int countPages(Kind kind) {
    Map<BackupName, Map<Label, byte[]>> extents = shard.listBackups(shard.members.getFirst());
    return listExtents(kind).stream().mapToInt(name -> extents.get(name).size()).sum();
  }

  private void assertShardRecovers() throws Exception {
    shard.isReplyDropped = (_, _) -> false;
    fetchFor(Duration.ofSeconds(20));
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    assertThat(shard.restoreShard())
        .satisfies(restored -> assertThat(restored.damage()).isEmpty())
        .satisfies(restored -> assertThat(restored.recordCount()).isEqualTo(29));
  }
}
