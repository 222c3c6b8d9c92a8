package com.vadelma.vault.shard.store.extents;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.store.backup.BackupName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader starts on an empty or old directory. */
class RollbackDetectorTest {
  private ShardFixture shard;
  private Checkpoint oldDirectory;

  @BeforeEach
  void captureOldDirectory() throws Exception {
    shard = new ShardFixture(1);
    shard.storeRecord(0, "old");
    shard.runFor(Duration.ofSeconds(1));
    oldDirectory = shard.replica.captureCheckpoint();
  }

  @Test
  void oneNodeWithNewerSharesProvesTheRollback() throws Exception {
    storeUnderNewLeader();
    shard.members.stream().skip(1).forEach(node -> shard.disks.get(node).clear());

    assertOldDirectoryIsRefused();
  }

  @Test
  void twoProvidersProveTheRollbackToAnOldKeyring() throws Exception {
    Keyring oldKeyring = shard.keyring;
    shard.keyring = oldKeyring.addGeneration(shard.random);
    storeUnderNewLeader();
    shard.members.stream().skip(6).forEach(node -> shard.disks.get(node).clear());
    shard.keyring = oldKeyring;

    assertOldDirectoryIsRefused();
  }

  @Test
  void segmentThatContinuesPastTheDirectoryProvesTheRollback() throws Exception {
    deleteAfterCapture();

    assertOldDirectoryIsRefused();

    shard.runFor(Duration.ofSeconds(10));
    shard.startReplica(shard.restoreShard().checkpoint());
    assertThat(shard.fetchRecord(0)).isNull();
  }

  @Test
  void oldDirectoryIsStillRefusedAfterItsPositionHasPassedTheBackup() throws Exception {
    deleteAfterCapture();
    shard.startReplica(oldDirectory);
    shard.runFor(Duration.ofSeconds(100));
    oldDirectory = shard.replica.captureCheckpoint();

    assertOldDirectoryIsRefused();
  }

  @Test
  void fallbackBatchProvesTheRollbackAfterAStart() throws Exception {
    shard.runFor(Duration.ofSeconds(10));
    shard.hangingProvider = 0;
    oldDirectory = shard.replica.captureCheckpoint();
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    shard.hangingProvider = -1;
    shard.stoppedNodes.addAll(shard.members);
    restartOnOldDirectory();
    shard.runFor(Duration.ofSeconds(100));

    assertRefusalOnceAllNodesRun();
  }

  @Test
  void firstLeaderAfterAStartWaitsForNodesThatMayHoldTheLastBatch() throws Exception {
    shard.runFor(Duration.ofSeconds(10));
    oldDirectory = shard.replica.captureCheckpoint();
    // The first node of each provider misses the batch, and is later the only one that runs.
    shard.members.stream().filter(node -> node.id() % 3 == 1).forEach(shard.stoppedNodes::add);
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    shard.stoppedNodes.clear();
    shard.members.stream().filter(node -> node.id() % 3 != 1).forEach(shard.stoppedNodes::add);
    restartOnOldDirectory();

    assertRefusalOnceAllNodesRun();
  }

  @Test
  void emptyDirectoryWaitsForNodesThatMayHoldTheShard() throws Exception {
    for (StorageMember node : shard.members) {
      if (node.id() % 3 == 1) {
        shard.disks.get(node).clear();
      } else {
        shard.stoppedNodes.add(node);
      }
    }
    shard.startReplica(null);

    assertRefusalOnceAllNodesRun();
  }

  @Test
  void restoredDirectoryIsRefusedIfTheShardServedAfterItWasRead() throws Exception {
    shard.runFor(Duration.ofSeconds(10));
    oldDirectory = shard.restoreShard().checkpoint();
    storeUnderNewLeader();

    assertOldDirectoryIsRefused();

    shard.runFor(Duration.ofSeconds(10));
    shard.startReplica(shard.restoreShard().checkpoint());
    assertThat(shard.fetchRecord(0)).isEqualTo("new");
  }

  @Test
  void restoredDirectoryIsRefusedIfTheOldLeaderContinuedItsSegment() throws Exception {
    shard.runFor(Duration.ofSeconds(10));
    oldDirectory = shard.restoreShard().checkpoint();
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);

    assertOldDirectoryIsRefused();

    shard.startReplica(shard.restoreShard().checkpoint());
    assertThat(shard.fetchRecord(0)).isNull();
  }

  @Test
  void fallbackBatchProvesTheRollbackToALaterLeader() throws Exception {
    shard.runFor(Duration.ofSeconds(10));
    var oldLabels = new HashSet<Label>();
    forEachSegment(shares -> oldLabels.addAll(shares.keySet()));
    shard.hangingProvider = 0;
    oldDirectory = shard.replica.captureCheckpoint();
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
    shard.hangingProvider = -1;
    forEachSegment(shares -> shares.keySet().retainAll(oldLabels));
    shard.stoppedNodes.addAll(shard.members);
    shard.startReplica(oldDirectory);
    shard.runFor(Duration.ofSeconds(100));

    assertRefusalOnceAllNodesRun();
  }

  private void forEachSegment(Consumer<Map<Label, byte[]>> action) {
    shard.members.stream()
        .flatMap(node -> shard.listBackups(node).entrySet().stream())
        .filter(extent -> extent.getKey().kind() == BackupName.Kind.SEGMENT)
        .forEach(extent -> action.accept(extent.getValue()));
  }

  private void deleteAfterCapture() {
    shard.runFor(Duration.ofSeconds(10));
    oldDirectory = shard.replica.captureCheckpoint();
    assertThat(shard.deleteRecord(0)).isInstanceOf(Outcome.Deleted.class);
  }

  private void restartOnOldDirectory() throws Exception {
    shard.startTerm = Long.MAX_VALUE;
    shard.startReplica(oldDirectory);
  }

  private void assertRefusalOnceAllNodesRun() {
    var outcomes = new ArrayList<Outcome>();
    var fetch = new Operation.Fetch(shard.toTag(1), Precondition.NONE, false);
    shard.replica.submit(fetch, outcomes::add);
    shard.runFor(Duration.ofSeconds(5));
    shard.stoppedNodes.clear();
    shard.runFor(Duration.ofSeconds(5));
    shard.replica.submit(fetch, outcomes::add);
    shard.runFor(Duration.ofSeconds(5));

    assertThat(outcomes)
        .containsExactly(
            new Outcome.Refused(Outcome.RefusalCause.PROVIDER_UNAVAILABLE),
            new Outcome.Refused(Outcome.RefusalCause.RECOVERY_REQUIRED));
  }

  private void storeUnderNewLeader() throws Exception {
    shard.startReplica(shard.replica.captureCheckpoint());
    assertThat(shard.storeRecord(0, "new")).isInstanceOf(Outcome.Stored.class);
    shard.runFor(Duration.ofSeconds(1));
  }

  private void assertOldDirectoryIsRefused() throws Exception {
    shard.startReplica(oldDirectory);
    shard.runFor(Duration.ofMillis(100));
    assertThat(shard.deleteRecord(0))
        .isEqualTo(new Outcome.Refused(Outcome.RefusalCause.RECOVERY_REQUIRED));
  }
}
