package com.vadelma.vault.engine.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.api.Requester;
import org.junit.jupiter.api.Test;

/** A machine on which bulk work of 20 MB/s doubles the interactive latency of 5 ms. */
class BulkPacerTest {
  private static final Requester CLIENT = new Requester(10, Requester.Priority.INTERACTIVE);
  private static final long TICK_NANOS = 5_000_000;

  private long nowNanos;
  private final BulkPacer pacer = new BulkPacer(() -> nowNanos);

  /** Returns the mean rate of the bulk work. */
  private double runSeconds(int seconds, boolean hasBulkWork) {
    long totalBytes = 0;
    for (int tick = 0; tick < 200 * seconds; tick++) {
      nowNanos += TICK_NANOS;
      long byteCount = hasBulkWork ? Math.max(0, pacer.getCreditBytes()) : 0;
      if (byteCount > 0) {
        pacer.chargeBytes(Requester.SPLIT, byteCount);
      }
      totalBytes += byteCount;
      pacer.recordRequest(CLIENT);
      double latencyNanos = 5e6 * (1 + 200.0 * (double) byteCount / 20e6);
      pacer.recordLatency(CLIENT, BulkPacer.Signal.BARRIER, (long) latencyNanos);
    }
    return (double) totalBytes / seconds;
  }

  @Test
  void rateSettlesBelowTheOneThatDoublesTheLatencyAndStaysThere() {
    runSeconds(5, false);
    runSeconds(3, true);
    assertThat(runSeconds(20, true)).isBetween(10e6, 20e6);
    runSeconds(300, true);
    assertThat(runSeconds(60, true)).as("after ten new baselines").isBetween(10e6, 20e6);
  }

  @Test
  void onlyOtherRequestersRecentRequestsAreContention() {
    pacer.recordRequest(CLIENT);
    assertThat(pacer.isContended(CLIENT)).isFalse();
    assertThat(pacer.isContended(CLIENT.toBulk())).isTrue();

    nowNanos += 10_000_000_000L;
    assertThat(pacer.isContended(CLIENT.toBulk())).isFalse();
  }
}
