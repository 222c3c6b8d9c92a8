package com.vadelma.vault.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbsenceVersionTest {
  private final ShardFixture shard;
  private final long absenceVersion;

  AbsenceVersionTest() throws Exception {
    shard = new ShardFixture(1);
    shard.runFor(Duration.ofSeconds(2));
    var fetch =
        new Operation.Fetch(
            shard.toTag(0), Precondition.NONE, true, Operation.MAX_BODY_BYTES, true);
    absenceVersion = ((Outcome.NotFound) shard.runOperation(fetch)).absenceVersion();
  }

  private Operation.Store createStore(int id, int bodyBytes) {
    return new Operation.Store(
        shard.toTag(id),
        new Precondition(new long[] {absenceVersion}, null),
        new IdempotencyKey(id, 2, 3),
        ("id" + id).getBytes(UTF_8),
        new byte[bodyBytes]);
  }

  private void assertStoreFails(int id) {
    assertThat(shard.runOperation(createStore(id, 10))).isEqualTo(new Outcome.PreconditionFailed());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 5000})
  void storeSucceedsAfterWritesOfOtherRecordsAndRepeatsItsResult(int bodyBytes) {
    shard.deleteRecord(1);
    shard.storeRecord(2, "other");

    Outcome outcome = shard.runOperation(createStore(0, bodyBytes));

    assertThat(shard.fetchRecord(0)).hasSize(bodyBytes);
    assertThat(shard.runOperation(createStore(0, bodyBytes)))
        .isEqualTo(ShardFixture.toRepetition(outcome));
  }

  @Test
  void storeFailsAfterADeleteOfTheAbsentRecord() {
    shard.deleteRecord(0);
    assertStoreFails(0);
  }

  @Test
  void storeFailsAfterAnotherStore() {
    shard.storeRecord(0, "other");
    assertStoreFails(0);
  }

  @Test
  void storeOfAnotherRecordFails() {
    assertStoreFails(1);
  }

  @Test
  void storeFailsAtTheNextLeader() throws Exception {
    shard.deleteRecord(0);
    shard.startReplica(shard.replica.captureCheckpoint());
    shard.runFor(Duration.ofSeconds(2));
    assertStoreFails(0);
  }

  /** The delete overtakes the store, or is still unapplied when the store is proposed. */
  @ParameterizedTest
  @ValueSource(ints = {10, 5000})
  void concurrentDeleteLeavesTheRecordAbsent(int bodyBytes) {
    shard.commitLatencyNanos = Duration.ofMillis(20).toNanos();
    for (int delayMillis = -60; delayMillis <= 60; delayMillis += 3) {
      int id = 100 + delayMillis;
      var fetch =
          new Operation.Fetch(
              shard.toTag(id), Precondition.NONE, true, Operation.MAX_BODY_BYTES, true);
      long version = ((Outcome.NotFound) shard.runOperation(fetch)).absenceVersion();
      var store =
          new Operation.Store(
              shard.toTag(id),
              new Precondition(new long[] {version}, null),
              null,
              ("id" + id).getBytes(UTF_8),
              new byte[bodyBytes]);
      var delete = new Operation.Delete(shard.toTag(id), Precondition.NONE, null);
      var outcomes = new ArrayList<Outcome>();
      shard.replica.submit(delayMillis < 0 ? delete : store, outcomes::add);
      shard.runFor(Duration.ofMillis(Math.abs(delayMillis)));
      shard.replica.submit(delayMillis < 0 ? store : delete, outcomes::add);
      shard.runFor(Duration.ofSeconds(1));

      assertThat(outcomes).hasSize(2).hasAtLeastOneElementOfType(Outcome.Deleted.class);
      assertThat(shard.runOperation(fetch))
          .as("delay %d ms", delayMillis)
          .isInstanceOf(Outcome.NotFound.class);
    }
  }
}
