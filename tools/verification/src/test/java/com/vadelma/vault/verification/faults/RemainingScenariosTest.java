package com.vadelma.vault.verification.faults;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs every scenario that {@link FaultSuiteTest} does not name, including any new one. */
@Tag("faults")
class RemainingScenariosTest {
  @Test
  void promisesHoldUnderFaults() {
    var scenarios = new ArrayList<>(List.of(Scenario.values()));
    scenarios.removeAll(FaultSuiteTest.BASIC_SCENARIOS);
    scenarios.removeAll(FaultSuiteTest.PARTITION_SCENARIOS);
    scenarios.removeAll(FaultSuiteTest.ZONE_SCENARIOS);
    scenarios.removeAll(LongScenariosTest.SCENARIOS);

    scenarios.removeAll(SlowGatewayScenariosTest.SCENARIOS);
    FaultSuiteTest.assertScenariosPass(scenarios);
  }
}
