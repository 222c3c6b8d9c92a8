package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.formatId;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteDeadline;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that are delayed on their way into the log. */
class DelayedWriteTest {
  private static final IdempotencyKey KEY = new IdempotencyKey(1, 2, 3);
  private static final byte[] FIRST_BODY = {1};
  private static final byte[] SECOND_BODY = {2};

  private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);

  private static Operation.Store createKeyedStore(WriteDeadline deadline) {
    return new Operation.Store(
        computeTag(0), Precondition.NONE, KEY, formatId(0), FIRST_BODY, MediaType.NONE, deadline);
  }

  @ParameterizedTest(name = "delete: {0}")
  @ValueSource(booleans = {false, true})
  void writeWhoseDeadlinePassesAfterItsAdmissionIsNotProposed(boolean isDelete) {
    fixture.execute(createStore(0, SECOND_BODY));
    long deadlineNanos = fixture.scheduler.nanoTime() + Duration.ofMillis(50).toNanos();
    WriteDeadline deadline = () -> fixture.scheduler.nanoTime() > deadlineNanos;
    fixture.providers.setLatency((_, _) -> Duration.ofMillis(100).toNanos());

    Outcome outcome =
        fixture.execute(
            isDelete
                ? new Operation.Delete(computeTag(0), Precondition.NONE, KEY, deadline)
                : createKeyedStore(deadline));

    assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    checkBody(fixture.execute(createFetch(0)), SECOND_BODY);
  }

  @Test
  void timeWithoutCommitsExpiresNoKey() {
    fixture.execute(createKeyedStore(WriteDeadline.NONE));
    fixture.execute(createStore(0, SECOND_BODY));
    Duration pause = Duration.ofMillis(3 * IdempotencyKey.RETENTION_MILLIS);
    long endNanos = fixture.scheduler.nanoTime() + pause.toNanos();
    fixture.entrySizeListener =
        _ ->
            fixture.commitNanos =
                Math.max(ShardFixture.COMMIT_NANOS, endNanos - fixture.scheduler.nanoTime());
    fixture.scheduler.advanceTime(pause.plusSeconds(5));

    assertThat(fixture.execute(createKeyedStore(WriteDeadline.NONE)))
        .isInstanceOf(Outcome.Stored.class);

    checkBody(fixture.execute(createFetch(0)), SECOND_BODY);
  }

  @Test
  void repetitionThatArrivesAfterItsKeyHasExpiredTakesNoEffect() {
    var first = (Outcome.Stored) fixture.execute(createKeyedStore(WriteDeadline.NONE));
    fixture.execute(createStore(0, SECOND_BODY));
    while (fixture.shard.getDirectory().hasResultFor(KEY)) {
      fixture.scheduler.advanceTime(Duration.ofSeconds(10));
    }

    var repeated = (Outcome.Stored) fixture.execute(createKeyedStore(WriteDeadline.NONE));

    assertThat(repeated.version()).isEqualTo(first.version());
    checkBody(fixture.execute(createFetch(0)), SECOND_BODY);
  }
}
