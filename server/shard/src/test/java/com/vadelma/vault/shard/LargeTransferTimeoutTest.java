package com.vadelma.vault.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.records.OperationTracker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeTransferTimeoutTest {
  private static final int RECORD_BYTES = 2 << 20;

  private final ShardFixture shard = new ShardFixture(1);
  private final List<Outcome> outcomes = new ArrayList<>();

  LargeTransferTimeoutTest() throws Exception {}

  private Operation createStore(int size) {
    return new Operation.Store(
        shard.toTag(0), Precondition.NONE, null, "id0".getBytes(UTF_8), new byte[size]);
  }

  @Test
  void timeoutGrowsWithTheRecordUnlessAProviderIsUnavailable() {
    assertThat(measureTimeoutMillis(RECORD_BYTES - 1, RefusalCause.OVERLOADED)).isEqualTo(1600);
    assertThat(measureTimeoutMillis(16 << 20, RefusalCause.OVERLOADED)).isEqualTo(13_600);
    assertThat(measureTimeoutMillis(16 << 20, RefusalCause.PROVIDER_UNAVAILABLE)).isEqualTo(1600);
  }

  private int measureTimeoutMillis(int size, RefusalCause cause) {
    var tracker = new OperationTracker(shard.createContext());
    tracker.trackOperation(createStore(size), outcomes::add, shard.nanoTime());
    int elapsedMillis = 0;
    for (; tracker.size() > 0 && elapsedMillis < 60_000; elapsedMillis += 100) {
      shard.skipTime(Duration.ofMillis(100));
      tracker.abandonStalled(cause);
    }
    return elapsedMillis;
  }
}
