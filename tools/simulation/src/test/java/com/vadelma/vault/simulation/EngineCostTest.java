package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Compares a small run with counts that follow from the workload and the formats. */
class EngineCostTest {
  @Test
  void uniformWorkloadTakesOneStepPerBlock() {
    CommandLine commandLine = EngineCostCommand.createCommandLine();
    commandLine.parseArgs(
        "--workload uniform --pad-format seed --records 10000 --rate 2000".split(" "));

    Map<String, Double> costs = new EngineCostRun(commandLine.getCommand()).measureCosts();

    assertThat(costs.get("failed_operations")).isZero();
    assertThat(costs.get("operations_per_second")).isCloseTo(2000, withinPercentage(5));
    // A record has 2.57 blocks, and 76% of the operations are fetches.
    assertThat(costs.get("steps.missed_blocks"))
        .isCloseTo(0.76 * (1 - costs.get("hit_rate")) * 2.57, withinPercentage(10));
    // A reading step selects three pads, and a slot of each level that has an array.
    assertThat(costs.get("random_reads") / costs.get("steps.reading"))
        .isCloseTo(5.42, withinPercentage(5));
    // A log cell has 1,024 bytes and three copies.
    assertThat(costs.get("disk_write_kb.log"))
        .isCloseTo(3.072 * costs.get("log_cells"), withinPercentage(1));
    assertThat(costs.get("disk_write_kb")).isGreaterThan(costs.get("bulk_read_kb"));
  }
}
