package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.store.backup.BackupRestorer.RestoredShard;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTimeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeOfAPartialBatchPrecedesTheFirstLostStore(boolean isLeaderReplaced) throws Exception {
    Instant startTime = Instant.ofEpochMilli(System.currentTimeMillis());
    var shard = new ShardFixture(0);
    assertThat(shard.storeRecord(0, "restored")).isInstanceOf(Outcome.Stored.class);
    shard.runFor(Duration.ofSeconds(5));
    // Returns just after a log batch, so the next writes precede the next one.
    shard.deleteRecord(2);
    submitMoreThanOneBatch(shard);
    assertThat(shard.storeRecord(1, "lost")).isInstanceOf(Outcome.Stored.class);
    Instant acknowledgementTime = Instant.now();
    // The backup time has a resolution of 1 ms, and is not the virtual time of the fixture.
    Thread.sleep(2);

    // Log batches are stored but never confirmed, so the leader repeats only the first one.
    shard.isWriteDropped = BackupName::isFullBackup;
    shard.isReplyDropped = (_, put) -> put.labels().size() > 500;
    if (isLeaderReplaced) {
      shard.startReplica(shard.replica.captureCheckpoint());
    }
    shard.runFor(Duration.ofMillis(500));

    RestoredShard restored = shard.restoreShard();
    assertThat(restored.damage()).isEmpty();
    assertThat(restored.recordCount()).isOne();
    assertThat(restored.backupTime()).isBetween(startTime, acknowledgementTime);
  }

  private static void submitMoreThanOneBatch(ShardFixture shard) {
    var random = new Random(1);
    for (int count = 0; count < 700; count++) {
      var precondition =
          new Precondition(
              random.longs(Precondition.MAX_VERSIONS).toArray(),
              random.longs(Precondition.MAX_VERSIONS).toArray());
      shard.replica.submit(new Operation.Delete(shard.toTag(0), precondition, null), _ -> {});
    }
    shard.runFor(Duration.ofMillis(5));
  }
}
