package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.Outcome;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that a key rotation needs no request, also while reports of low space come and go. */
class IdleRotationTest {
  private static final int RECORD_COUNT = 300;

  /** Less than the 450 s after which the idle write budget is restored without a request. */
  private static final Duration ROTATION_TIMEOUT = Duration.ofSeconds(20);

  /** The leader looks for outdated extents every 500 ms. The last interval is the control. */
  @ParameterizedTest
  @ValueSource(ints = {60, 260, 700, 20_000})
  void rotationFinishesWhileSpaceAlternates(int intervalMillis) throws Exception {
    var shard = new ShardFixture(intervalMillis);
    for (int id = 0; id < RECORD_COUNT; id++) {
      assertThat(shard.storeRecord(id, createBody(id))).isInstanceOf(Outcome.Stored.class);
    }
    shard.runFor(Duration.ofSeconds(5));

    shard.keyring = shard.keyring.addGeneration(shard.random);
    long endNanos = shard.nanoTime() + ROTATION_TIMEOUT.toNanos();
    while (shard.nanoTime() < endNanos) {
      shard.runFor(Duration.ofMillis(intervalMillis));
      shard.isSpaceLow = !shard.isSpaceLow;
    }

    var status = shard.replica.getStatus();
    shard.runFor(Duration.ofMillis(1));
    assertThat(status.join().oldestKeyGeneration()).isEqualTo(2);
    shard.isSpaceLow = false;
    shard.keyring = shard.keyring.retireGenerationsBefore(2);
    shard.startReplica(shard.restoreShard().checkpoint());
    for (int id = 0; id < RECORD_COUNT; id++) {
      assertThat(shard.fetchRecord(id)).isEqualTo(createBody(id));
    }
  }

  private static String createBody(int id) {
    return id + " ".repeat(400);
  }
}
