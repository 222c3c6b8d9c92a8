package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.ShardFixture;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyRetirementTest {
  private static final int RECORD_COUNT = 200;

  @ParameterizedTest
  @ValueSource(ints = {500, 1000})
  void reportedGenerationSufficesForABackupThatLags(int millisAfterRotation) throws Exception {
    var shard = new ShardFixture(0);
    IntStream.range(0, RECORD_COUNT).forEach(id -> shard.storeRecord(id, createBody(id)));
    shard.runFor(Duration.ofSeconds(5));
    shard.keyring = shard.keyring.addGeneration(shard.random);
    shard.runFor(Duration.ofMillis(millisAfterRotation));
    shard.isWriteDropped = _ -> true;
    shard.runFor(Duration.ofSeconds(60));
    var status = shard.replica.getStatus();
    shard.runFor(Duration.ofMillis(1));
    shard.keyring = shard.keyring.retireGenerationsBefore(status.join().oldestKeyGeneration());

    var restored = shard.restoreShard();
    shard.isWriteDropped = _ -> false;
    shard.startReplica(restored.checkpoint());

    IntStream.range(0, RECORD_COUNT)
        .forEach(id -> assertThat(shard.fetchRecord(id)).isEqualTo(createBody(id)));
  }

  @Test
  void markerJustBeforeARotationIsNoDamageAfterTheRetirement() throws Exception {
    var shard = new ShardFixture(0);
    shard.runFor(Duration.ofSeconds(5));
    // The first batch is confirmed, so no log entry follows the second.
    shard.fetchRecord(0);
    shard.runFor(Duration.ofMillis(200));
    shard.fetchRecord(0);
    shard.runUntil(() -> shard.logWriteNanos.getLast() == shard.nanoTime());
    shard.runFor(Duration.ofMillis(10));
    // The empty batch fails, so a marker follows.
    shard.isWriteDropped = name -> name.kind() == BackupName.Kind.SEGMENT;
    shard.runUntil(
        () ->
            shard.listBackups(shard.members.getLast()).keySet().stream()
                .anyMatch(name -> name.kind() == BackupName.Kind.FALLBACK_BATCH));
    shard.isWriteDropped = _ -> false;
    shard.keyring = shard.keyring.addGeneration(shard.random);
    shard.runFor(Duration.ofSeconds(30));
    shard.keyring = shard.keyring.retireGenerationsBefore(2);

    assertThat(shard.restoreShard().damage()).isEmpty();
  }

  private static String createBody(int id) {
    return id + "x".repeat(300);
  }
}
