package com.vadelma.vault.verification.faults;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the scenarios of slow gateways, in a JVM and on a cluster of their own. */
@Tag("faults")
class SlowGatewayScenariosTest {
  static final List<Scenario> SCENARIOS =
      List.of(
          Scenario.SLOW_GATEWAY_DISK,
          Scenario.THROTTLED_GATEWAY,
          Scenario.LOSSY_PROVIDER_PATH,
          Scenario.DROPPED_LARGE_PUTS);

  @Test
  void promisesHoldUnderFaults() {
    FaultSuiteTest.assertScenariosPass(SCENARIOS);
  }
}
