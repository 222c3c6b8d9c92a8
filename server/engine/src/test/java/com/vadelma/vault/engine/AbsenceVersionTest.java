package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.formatId;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteEffect;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store under the version with which a fetch has reported the record's absence. */
class AbsenceVersionTest {
  private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);
  private final long absenceVersion = fetchAbsenceVersion(0);

  private long fetchAbsenceVersion(int id) {
    var fetch =
        new Operation.Fetch(
            computeTag(id), Precondition.NONE, true, Operation.MAX_BODY_BYTES, true);
    return ((Outcome.NotFound) fixture.execute(fetch)).absenceVersion();
  }

  private static Operation.Store createConditionalStore(int id, long version, int bodyBytes) {
    return new Operation.Store(
        computeTag(id),
        new Precondition(new long[] {version}, null),
        new IdempotencyKey(id, 2, 3),
        formatId(id),
        new byte[bodyBytes]);
  }

  private void assertStoreFails(int id) {
    assertThat(fixture.execute(createConditionalStore(id, absenceVersion, 10)))
        .isEqualTo(new Outcome.PreconditionFailed());
  }

  /** The larger record is an upload of several batches. */
  @ParameterizedTest
  @ValueSource(ints = {10, 300_000})
  void storeSucceedsAfterWritesOfOtherRecordsAndRepeatsItsResult(int bodyBytes) {
    fixture.execute(BackupFixture.createDelete(1));
    fixture.storeRecords(2, 1, 1);
    Operation.Store store = createConditionalStore(0, absenceVersion, bodyBytes);

    var first = (Outcome.Stored) fixture.execute(store);

    checkBody(fixture.execute(createFetch(0)), new byte[bodyBytes]);
    assertThat(fixture.execute(store))
        .isEqualTo(new Outcome.Stored(first.version(), true, WriteEffect.REPEATED));
  }

  @Test
  void storeFailsAfterAnotherStore() {
    fixture.storeRecords(0, 1, 1);

    assertStoreFails(0);
  }

  @Test
  void storeOfAnotherRecordFails() {
    assertStoreFails(1);
  }

  @Test
  void storeFailsAtTheNextLeader() {
    fixture.execute(BackupFixture.createDelete(0));
    fixture.restartFromCheckpoint();

    assertStoreFails(0);
  }

  /** The delete overtakes the store, or is still unapplied when the store is proposed. */
  @ParameterizedTest
  @ValueSource(ints = {10, 5000, 300_000})
  void concurrentDeleteLeavesTheRecordAbsent(int bodyBytes) {
    fixture.commitNanos = MILLISECONDS.toNanos(20);
    for (int delayMillis = -60; delayMillis <= 60; delayMillis += 3) {
      int id = 100 + delayMillis;
      Operation store = createConditionalStore(id, fetchAbsenceVersion(id), bodyBytes);
      Operation delete = BackupFixture.createDelete(id);
      var outcomes = new ArrayList<Outcome>();

      fixture.submit(delayMillis < 0 ? delete : store, outcomes::add);
      fixture.scheduler.advanceTime(Duration.ofMillis(Math.abs(delayMillis)));
      fixture.submit(delayMillis < 0 ? store : delete, outcomes::add);
      fixture.runUntil(() -> outcomes.size() == 2);

      assertThat(outcomes).hasAtLeastOneElementOfType(Outcome.Deleted.class);
      assertThat(fixture.execute(createFetch(id)))
          .as("delay %d ms", delayMillis)
          .isInstanceOf(Outcome.NotFound.class);
    }
  }
}
