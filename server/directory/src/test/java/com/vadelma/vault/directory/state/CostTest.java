package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class CostTest {
  /** The expected values are the counts of the design's executable model, for the same shard. */
  @Test
  void slotsPerStepAreWithin10PercentOfTheDesign() {
    CostRun.Costs costs = new CostRun(100_000).measureCosts();
    assertThat(costs.closingWrites()).isCloseTo(9.47, withinPercentage(10));
    assertThat(costs.padWrites()).isCloseTo(1.81, withinPercentage(10));
    assertThat(costs.closingReads()).isCloseTo(7.09, withinPercentage(10));
    assertThat(costs.padReads()).isCloseTo(0.82, withinPercentage(10));
    assertThat(costs.roundReads()).isCloseTo(5.41, withinPercentage(10));
    assertThat(costs.overflowCount()).isZero();
  }
}
