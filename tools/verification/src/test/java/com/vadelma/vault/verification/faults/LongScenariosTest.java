package com.vadelma.vault.verification.faults;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the scenarios that take longest, in a JVM and on a cluster of their own. */
@Tag("faults")
class LongScenariosTest {
  static final List<Scenario> SCENARIOS = List.of(Scenario.EVERY_DISK_IN_TURN, Scenario.MIXED);

  @Test
  void promisesHoldUnderFaults() {
    FaultSuiteTest.assertScenariosPass(SCENARIOS);
  }
}
