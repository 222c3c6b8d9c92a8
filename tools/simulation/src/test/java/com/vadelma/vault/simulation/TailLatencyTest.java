package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.simulation.LatencyFixture.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Latency limits under provider faults, in virtual time, with 4+2 and 8+2 stripes. */
@ParameterizedClass
@ValueSource(ints = {8, 48})
class TailLatencyTest {
  private static final int OPERATIONS_PER_SECOND = 6560;
  private static final int LOAD_SECONDS = 5;

  private final int nodesPerProvider;
  private final LatencyFixture fixture;

  TailLatencyTest(int nodesPerProvider) {
    this.nodesPerProvider = nodesPerProvider;
    fixture = new LatencyFixture(5000, nodesPerProvider);
  }

  @Test
  void pausedNodesKeepP999Under100Millis() {
    assertLatency(fixture.createPauses(), 0.999, 100);
  }

  @Test
  void lateRequestsKeepP999Under100Millis() {
    assertLatency(fixture.createLateRequests(), 0.999, 100);
  }

  @Test
  void packetLossKeepsP99Under100Millis() {
    assertLatency(fixture.createPacketLoss(0.002), 0.99, 100);
  }

  /** The p99 is 20 ms without the 30 ms of distance. The limit is half a round trip above both. */
  @Test
  void distantProvidersAddOneRoundTripToP99() {
    assertLatency((_, _) -> MILLISECONDS.toNanos(30), 0.99, 20 + 30 + 15);
  }

  @Test
  void silentNodesAndUnansweredPutsKeepP99Under50Millis() {
    assertLatency(
        (node, request) ->
            node.id() % nodesPerProvider == 2 || (node.id() == 3 && request instanceof Request.Put)
                ? LatencyFixture.NO_REPLY_NANOS
                : 0,
        0.99,
        50);
  }

  private void assertLatency(Fault fault, double quantile, double maxMillis) {
    fixture.setFault(fault);
    fixture.shard.runHospitalLoad(OPERATIONS_PER_SECOND, LOAD_SECONDS);
    // Includes the operations that are still pending, which are the slowest.
    fixture.shard.events.runFor(MILLISECONDS.toNanos(3000));

    assertThat(fixture.failureCount).isZero();
    assertThat(fixture.fetches.computeQuantileMillis(quantile)).isLessThan(maxMillis);
    assertThat(fixture.stores.computeQuantileMillis(quantile)).isLessThan(maxMillis);
  }
}
