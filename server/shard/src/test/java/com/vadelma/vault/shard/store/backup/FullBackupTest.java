package com.vadelma.vault.shard.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.store.backup.BackupRestorer.RestoredShard;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults recur faster than a full backup is written at its initial rate. */
class FullBackupTest {
  private static final int RECORD_COUNT = 30_000;
  private static final int STORES_PER_STEP = 1000;
  private static final int FAULT_COUNT = 4;
  private static final Duration FAULT_INTERVAL = Duration.ofMillis(900);

  private ShardFixture shard;
  private Set<BackupName> oldBackups;

  @BeforeEach
  void loadShard() throws Exception {
    shard = new ShardFixture(0);
    for (int id = 1; id <= RECORD_COUNT; id++) {
      byte[] idBytes = ("id" + id).getBytes(UTF_8);
      shard.replica.submit(
          new Operation.Store(shard.toTag(id), Precondition.NONE, null, idBytes, idBytes), _ -> {});
      if (id % STORES_PER_STEP == 0) {
        shard.runFor(Duration.ofMillis(100));
      }
    }
    shard.runFor(Duration.ofSeconds(10));
    oldBackups = shard.listBackups(shard.members.getFirst()).keySet();
  }

  @Test
  void fullBackupCompletesDespiteRepeatedChangesOfLeader() throws IOException {
    for (int count = 0; count < FAULT_COUNT; count++) {
      shard.startReplica(shard.replica.captureCheckpoint());
      shard.runFor(FAULT_INTERVAL);
    }

    assertOldBackupsAreUnneeded();
  }

  @Test
  void fullBackupCompletesDespiteRepeatedWriteFailures() throws IOException {
    shard.startReplica(shard.replica.captureCheckpoint());
    for (int count = 0; count < FAULT_COUNT; count++) {
      shard.isWriteDropped = _ -> false;
      shard.runFor(FAULT_INTERVAL);
      shard.isWriteDropped = BackupName::isFullBackup;
      shard.runFor(Duration.ofMillis(50));
    }

    assertOldBackupsAreUnneeded();
  }

  private void assertOldBackupsAreUnneeded() throws IOException {
    for (StorageMember node : shard.members) {
      shard
          .listBackups(node)
          .forEach((name, shares) -> shares.keySet().removeIf(_ -> oldBackups.contains(name)));
    }
    RestoredShard restored = shard.restoreShard();
    assertThat(restored.damage()).isEmpty();
    assertThat(restored.recordCount()).isEqualTo(RECORD_COUNT);
  }
}
