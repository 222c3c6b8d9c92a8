package com.vadelma.vault.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteDeadline;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteDeadlineTest {
  private static final IdempotencyKey KEY = new IdempotencyKey(1, 2, 3);
  private static final WriteDeadline EXPIRED = () -> true;

  private final ShardFixture shard;

  WriteDeadlineTest() throws Exception {
    shard = new ShardFixture(1);
    shard.runFor(Duration.ofSeconds(2));
    shard.storeRecord(0, "current");
  }

  private Operation.Store createStore(int bodyBytes, WriteDeadline deadline) {
    return new Operation.Store(
        shard.toTag(0),
        Precondition.NONE,
        KEY,
        "id0".getBytes(UTF_8),
        new byte[bodyBytes],
        MediaType.NONE,
        deadline);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 5000})
  void expiredStoreIsRefused(int bodyBytes) {
    assertThat(shard.runOperation(createStore(bodyBytes, EXPIRED)))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(shard.fetchRecord(0)).isEqualTo("current");
  }

  @Test
  void expiredDeleteIsRefused() {
    var delete = new Operation.Delete(shard.toTag(0), Precondition.NONE, KEY, EXPIRED);

    assertThat(shard.runOperation(delete)).isInstanceOf(Outcome.Refused.class);
    assertThat(shard.fetchRecord(0)).isEqualTo("current");
  }

  @Test
  void expiredStoreThatAnotherSupersedesIsRefused() {
    var outcomes = new ArrayList<Outcome>();
    shard.replica.submit(createStore(10, EXPIRED), outcomes::add);
    shard.storeRecord(0, "next");
    shard.runFor(Duration.ofSeconds(2));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Refused.class);
    assertThat(shard.fetchRecord(0)).isEqualTo("next");
  }

  /** The repetition is sent just within 5 minutes, and is then delayed until its deadline. */
  @ParameterizedTest
  @ValueSource(ints = {10, 5000})
  void delayedRepetitionOfAStoreGetsTheFirstResult(int bodyBytes) throws Exception {
    Operation store = createStore(bodyBytes, WriteDeadline.NONE);
    assertDelayedRepetitionHasNoEffect(store);

    shard.runFor(Duration.ofSeconds(140));
    shard.runOperation(store);
    assertThat(shard.fetchRecord(0)).as("the record after the grace period").hasSize(bodyBytes);
  }

  @Test
  void delayedRepetitionOfADeleteGetsTheFirstResult() throws Exception {
    assertDelayedRepetitionHasNoEffect(
        new Operation.Delete(shard.toTag(0), Precondition.NONE, KEY));
  }

  private void assertDelayedRepetitionHasNoEffect(Operation write) throws Exception {
    Outcome firstOutcome = shard.runOperation(write);
    shard.storeRecord(0, "next");
    shard.runFor(Duration.ofMinutes(9));
    shard.startReplica(shard.replica.captureCheckpoint());
    shard.runFor(Duration.ofSeconds(2));

    assertThat(shard.runOperation(write)).isEqualTo(ShardFixture.toRepetition(firstOutcome));
    assertThat(shard.fetchRecord(0)).isEqualTo("next");
  }

  @Test
  void pauseAfterTheDeadlineCheckDoesNotExpireTheKey() {
    Outcome firstOutcome = shard.runOperation(createStore(10, WriteDeadline.NONE));
    shard.storeRecord(0, "next");
    WriteDeadline pausingDeadline =
        () -> {
          shard.skipTime(Duration.ofMinutes(15));
          return false;
        };
    shard.runOperation(createStore(10, pausingDeadline));
    shard.runFor(Duration.ofSeconds(5));

    assertThat(shard.fetchRecord(0)).isEqualTo("next");
    assertThat(shard.runOperation(createStore(10, WriteDeadline.NONE)))
        .isEqualTo(ShardFixture.toRepetition(firstOutcome));
  }
}
