package com.vadelma.vault.shard.store.extents;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test leaves only one of the {@link ExtentProofs} available. */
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
