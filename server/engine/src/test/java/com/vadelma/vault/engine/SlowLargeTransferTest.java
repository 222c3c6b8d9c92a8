package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Providers that answer probes at once and transfers late, as on a busy machine. */
class SlowLargeTransferTest {
  private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);
  private long pauseEndNanos;
  private long latencyNanos;

  SlowLargeTransferTest() {
    fixture.storeRecords(1, 1, 1);
    fixture.providers.setLatency(
        (_, request) ->
            MemoryProviders.getDefaultLatencyNanos(request) + computeDelayNanos(request));
  }

  private long computeDelayNanos(Request request) {
    return request instanceof Request.Probe
        ? 0
        : Math.max(latencyNanos, pauseEndNanos - fixture.scheduler.nanoTime());
  }

  private Outcome executeWithPause(Operation operation, int pauseSeconds) {
    List<Outcome> outcomes = fixture.submit(operation);
    fixture.scheduler.advanceTime(Duration.ofMillis(20));
    assertThat(outcomes).isEmpty();
    pauseEndNanos = fixture.scheduler.nanoTime() + SECONDS.toNanos(pauseSeconds);
    assertThat(fixture.scheduler.runUntil(() -> !outcomes.isEmpty(), Duration.ofMinutes(10)))
        .isTrue();
    return outcomes.getFirst();
  }

  @Test
  void largeStoreOutlastsAPause() {
    assertThat(executeWithPause(createStore(0, new byte[8 << 20]), 2))
        .isInstanceOf(Outcome.Stored.class);
  }

  @Test
  void largeFetchOutlastsAPause() {
    byte[] body = generateBody(1, 8 << 20);
    fixture.execute(createStore(0, body));

    checkBody(executeWithPause(createFetch(0), 2), body);
  }

  @Test
  void largestStoreSucceedsIfEachTransferTakes600Millis() {
    latencyNanos = MILLISECONDS.toNanos(600);

    assertThat(executeWithPause(createStore(0, new byte[Operation.MAX_BODY_BYTES]), 0))
        .isInstanceOf(Outcome.Stored.class);
  }
}
