package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway starts while provider 0 lacks the last batches of the backup. */
class BackupEndCheckerTest {
  private final Map<StorageMember, Map<Label, Map<Label, byte[]>>> providerSnapshot =
      new HashMap<>();
  private ShardFixture shard;

  @BeforeEach
  void captureProviderSnapshot() throws Exception {
    shard = new ShardFixture(1);
    assertThat(shard.storeRecord(0, "old")).isInstanceOf(Outcome.Stored.class);
    shard.runFor(Duration.ofSeconds(10));
    for (StorageMember node : shard.members.subList(0, 3)) {
      var extents = new HashMap<>(shard.disks.get(node));
      extents.replaceAll((_, shares) -> new HashMap<>(shares));
      providerSnapshot.put(node, extents);
    }
  }

  @Test
  void oldDirectoryIsRefusedAfterOneProviderRollsBack() throws Exception {
    Checkpoint oldDirectory = shard.replica.captureCheckpoint();
    for (int id = 0; id < 60; id++) {
      assertThat(shard.deleteRecord(id)).isInstanceOf(Outcome.Deleted.class);
    }

    restartWithProviderSnapshot(oldDirectory);

    assertThat(shard.deleteRecord(0))
        .as("outcome on the old directory")
        .isEqualTo(new Outcome.Refused(Outcome.RefusalCause.RECOVERY_REQUIRED));
  }

  @Test
  void currentDirectoryServesAfterATornBatchWhileOneNodeIsDown() throws Exception {
    restartAfterTornBatch(1);

    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
  }

  @Test
  void currentDirectoryServesAfterATornBatchWhileTwoNodesAreDown() throws Exception {
    restartAfterTornBatch(2);

    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
  }

  @Test
  void currentDirectoryServesWithoutATornBatchWhileTwoNodesAreDown() throws Exception {
    replaceNodesWithSpares(2);
    restartWithProviderSnapshot(shard.replica.captureCheckpoint());

    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
  }

  @Test
  void oldDirectoryIsRefusedAfterATornBatchWhileTwoNodesAreDown() throws Exception {
    Checkpoint oldDirectory = shard.replica.captureCheckpoint();
    writeTornBatch();
    replaceNodesWithSpares(2);
    restartWithProviderSnapshot(oldDirectory);

    assertThat(shard.deleteRecord(0))
        .isEqualTo(new Outcome.Refused(Outcome.RefusalCause.RECOVERY_REQUIRED));
  }

  @Test
  void currentDirectoryServesWhileDrainedNodesOfAllProvidersAreDown() throws Exception {
    for (int id = 13; id <= 20; id++) {
      int provider = id % 4;
      var node =
          new StorageMember(
              id, "n" + id, provider, "o" + provider, StorageKind.NATIVE, "m" + id, "", 0, true);
      shard.members.add(node);
      shard.stoppedNodes.add(node);
    }
    restartWithProviderSnapshot(shard.replica.captureCheckpoint());

    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchesWithoutTrailersAreRead(boolean isOld) throws Exception {
    Checkpoint oldDirectory = shard.replica.captureCheckpoint();
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    shard.members.forEach(this::removeTrailers);

    shard.startReplica(isOld ? oldDirectory : shard.replica.captureCheckpoint());
    shard.runFor(Duration.ofSeconds(1));

    assertThat(shard.deleteRecord(0))
        .isInstanceOf(isOld ? Outcome.Refused.class : Outcome.Deleted.class);
  }

  @Test
  void oldDirectoryIsRefusedAfterOneProviderRollsBackWithoutTrailers() throws Exception {
    Checkpoint oldDirectory = shard.replica.captureCheckpoint();
    for (int id = 0; id < 60; id++) {
      assertThat(shard.deleteRecord(id)).isInstanceOf(Outcome.Deleted.class);
    }
    shard.disks.putAll(providerSnapshot);
    shard.members.forEach(this::removeTrailers);

    restartWithProviderSnapshot(oldDirectory);

    assertThat(shard.deleteRecord(0))
        .isInstanceOfAny(Outcome.Refused.class, Outcome.Deleted.class)
        .as("a delete on the old directory")
        .isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void currentDirectoryServesAfterOneProviderRollsBackWithoutTrailers() throws Exception {
    deleteRecords(60);

    restartWithoutTrailers(shard.replica.captureCheckpoint());

    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
  }

  @Test
  @ExpectedFailure(issue = "N-backup-without-trailers", message = "a delete on the old directory")
  void oldDirectoryIsRefusedAfterOneProviderRollsBackFurtherWithoutTrailers() throws Exception {
    deleteRecords(150);
    Checkpoint oldDirectory = shard.replica.captureCheckpoint();
    deleteRecords(10);

    restartWithoutTrailers(oldDirectory);

    assertThat(shard.deleteRecord(0))
        .isInstanceOfAny(Outcome.Refused.class, Outcome.Deleted.class)
        .as("a delete on the old directory")
        .isInstanceOf(Outcome.Refused.class);
  }

  @Test
  @ExpectedFailure(issue = "N-backup-without-trailers", message = "a delete after a torn batch")
  void currentDirectoryServesAfterATornBatchWithoutTrailersWhileTwoNodesAreDown() throws Exception {
    writeTornBatch();
    shard.disks.putAll(providerSnapshot);
    shard.members.forEach(this::removeTrailers);
    replaceNodesWithSpares(2);

    restartWithProviderSnapshot(shard.replica.captureCheckpoint());

    assertThat(shard.deleteRecord(0))
        .isInstanceOfAny(Outcome.Refused.class, Outcome.Deleted.class)
        .as("a delete after a torn batch")
        .isInstanceOf(Outcome.Deleted.class);
  }

  private void deleteRecords(int recordCount) {
    for (int id = 0; id < recordCount; id++) {
      assertThat(shard.deleteRecord(id)).isInstanceOf(Outcome.Deleted.class);
    }
  }

  private void restartWithoutTrailers(Checkpoint directory) throws Exception {
    shard.disks.putAll(providerSnapshot);
    shard.members.forEach(this::removeTrailers);
    restartWithProviderSnapshot(directory);
  }

  /** Leaves the backup as release 0.3.0 wrote it. */
  private void removeTrailers(StorageMember node) {
    shard
        .listBackups(node)
        .forEach(
            (name, shares) -> {
              var format =
                  new BackupFormat(shard.keyring, name, 1, ShardFixture.SETTINGS.pageBytes());
              shares
                  .keySet()
                  .removeIf(
                      label ->
                          format.decodeSlotIds(node.provider(), List.of(label)).max().orElseThrow()
                              >= BatchTrailer.MIN_SLOT_ID);
            });
  }

  private void restartAfterTornBatch(int stoppedNodeCount) throws Exception {
    writeTornBatch();
    replaceNodesWithSpares(stoppedNodeCount);
    restartWithProviderSnapshot(shard.replica.captureCheckpoint());
  }

  private void writeTornBatch() {
    shard.logWriteNanos.clear();
    // The batch has many pages, so that at least one needs a new share of provider 0.
    for (int id = 1; id < 400; id++) {
      shard.replica.submit(new Operation.Delete(shard.toTag(id), Precondition.NONE, null), _ -> {});
    }
    for (int millis = 0; millis < 100 && shard.logWriteNanos.isEmpty(); millis++) {
      shard.runFor(Duration.ofMillis(1));
    }
    shard.runFor(Duration.ofMillis(2));
    assertThat(shard.logWriteNanos).isNotEmpty();
  }

  private void replaceNodesWithSpares(int nodeCount) {
    shard.stoppedNodes.addAll(shard.members.subList(0, nodeCount));
    for (int id = 13; id < 13 + nodeCount; id++) {
      var spare =
          new StorageMember(id, "n" + id, 0, "o0", StorageKind.NATIVE, "m" + id, "", 0, false);
      shard.members.add(spare);
      shard.disks.put(spare, new HashMap<>());
    }
  }

  private void restartWithProviderSnapshot(Checkpoint directory) throws Exception {
    shard.disks.putAll(providerSnapshot);
    shard.startTerm = Long.MAX_VALUE;
    shard.startReplica(directory);
    shard.runFor(Duration.ofSeconds(10));
  }
}
